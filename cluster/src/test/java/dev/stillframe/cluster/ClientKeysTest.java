package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.base.keys.KeyFile;
import dev.stillframe.core.base.keys.Keyring;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientKeysTest {
    @Test
    void theUsersOfARevokedKeyGetAnotherNameOnlyByConsent(@TempDir Path dir) {
        ClusterFolder folder = ClusterPlan.loopback(1, 1, 7000).create(dir);
        for (int round = 0; round < 2; round++) {
            add(folder, "web", "shop", false);
            ClientKeys.revoke(folder, "web");
        }
        assertThatThrownBy(() -> add(folder, "site", "shop", false)).hasMessageContainingAll("[web]", "--new-users");

        add(folder, "staff", "office", false);
        add(folder, "site", "shop", true);
        assertThat(ClusterFolder.open(dir).config().clientKeys())
                .map(ClientKey::name)
                .endsWith("staff", "site");
    }

    @Test
    void aSettingThatWouldNotBeObeyedIsRefused(@TempDir Path dir) throws IOException {
        List<ClientKey> keys =
                ClusterPlan.loopback(1, 1, 7000).create(dir).config().clientKeys();
        String text = Files.readString(dir.resolve(ClusterFile.NAME));
        for (String edited : List.of(
                text.replace("reads_only = false", "reads_only = true"),
                text.replace("services = []", "services = [\"kv\"]"))) {
            assertThatThrownBy(() -> ClusterFile.parse(edited)).hasMessageContaining("'admin' is an admin key");
        }
        String shared = text.replace(
                HexFormat.of().formatHex(keys.getLast().sha256()),
                HexFormat.of().formatHex(keys.getFirst().sha256()));
        assertThatThrownBy(() -> ClusterFile.parse(shared)).hasMessageContaining("the same sha256");
    }

    @Test
    void aKeyFileWorksAsEditorsAndShellsSaveIt(@TempDir Path dir) throws IOException {
        ClusterFolder folder = ClusterPlan.loopback(1, 1, 7000).create(dir);
        String key = folder.adminKey();
        for (Charset charset : List.of(UTF_8, UTF_16LE, UTF_16BE)) {
            Files.writeString(dir.resolve("admin.key"), "\uFEFF" + key + " \r\n\r\n", charset);
            assertThat(folder.adminKey()).isEqualTo(key);
        }
    }

    @Test
    void noMessageQuotesAKey(@TempDir Path dir) throws IOException {
        ClusterFolder folder = ClusterPlan.loopback(1, 1, 7000).create(dir);
        String key = folder.adminKey();
        String text = Files.readString(dir.resolve(ClusterFile.NAME));
        for (ThrowingCallable mistake : List.<ThrowingCallable>of(
                () -> new AdminClient(folder, "# for the shop\n" + key).close(),
                () -> ClientKeys.revoke(folder, key),
                () -> PrivateFile.read(Path.of(key)),
                () -> ClusterFile.parse(text + key),
                () -> ClusterFile.parse(text.replaceFirst("sha256 = .*", "sha256 = \"" + key + "\"")))) {
            assertThatThrownBy(mistake).isInstanceOf(ClusterException.class).hasMessageNotContaining(key);
        }
    }

    @Test
    void aSecondKeyForTheSameTokensIsRefusedAndTheFirstStays(@TempDir Path dir) throws Exception {
        ClusterFolder folder = ClusterPlan.loopback(1, 1, 7000).create(dir);
        add(folder, "web", "shop", false);
        String text = Files.readString(dir.resolve(ClusterFile.NAME));

        for (boolean newUsers : List.of(false, true)) {
            assertThatThrownBy(() -> add(folder, "twin", "shop", newUsers))
                    .hasMessageContaining("same issuer and audience");
        }
        assertThat(dir.resolve(ClusterFile.NAME)).hasContent(text);
    }

    @Test
    void anEditedFileGivesNoUsersAnotherName(@TempDir Path dir) throws IOException {
        ClusterFolder folder = ClusterPlan.loopback(1, 1, 7000).create(dir);
        Path file = dir.resolve(ClusterFile.NAME);
        String older = Files.readString(file);
        Keyring atFirst = ClusterFile.parse(older).keyFile().keyring();
        add(folder, "web", "shop", false);
        String present = Files.readString(file);
        Keyring running = ClusterFile.parse(present).keyFile().keyring();
        Files.writeString(file, older);
        add(ClusterFolder.open(dir), "app", "shop", false);
        KeyFile unaware = ClusterFile.read(file).keyFile();
        KeyFile renamed = ClusterFile.parse(present.replace("name = \"web\"", "name = \"app\""))
                .keyFile();

        assertThatThrownBy(new KeyEdit(renamed, running)::differences).hasMessageContainingAll("[web]", "--new-users");
        assertThatThrownBy(new KeyEdit(unaware, running)::differences)
                .hasMessageContainingAll("nothing was changed", "[app, web]");
        assertThat(KeyCheck.whyRefused(unaware, running)).get().asString().contains("[app]");
        assertThat(new KeyEdit(unaware, atFirst).differences()).containsExactly("The key 'app' is added");
    }

    private static void add(ClusterFolder folder, String name, String audience, boolean newUsers) {
        ClientKeys.addForUsers(
                folder, name, false, List.of(), new UserTerms("id", audience, "/jwks", List.of(), 1, 1), newUsers);
    }
}
