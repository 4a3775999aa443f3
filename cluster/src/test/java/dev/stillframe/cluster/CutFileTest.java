package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.keys.Keyring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CutFileTest {
    @Test
    void noCutGivesTheLastKeyMoreRights(@TempDir Path dir) throws IOException {
        String before =
                ClusterFileText.of(ClusterPlan.loopback(1, 1, 7000).create(dir).config());
        var key = new ClientKey("auditor", ClientKey.hash("secret"), false, false, true, List.of("reports"));
        String whole = before + ClusterFileText.of(List.of(key));

        for (int length = before.length(); length <= whole.length(); length++) {
            assertThat(keysOf(whole.substring(0, length)))
                    .filteredOn(each -> each.name().equals("auditor"))
                    .allMatch(each -> each.readsOnly() && each.services().equals(key.services()));
        }
        assertThat(ClusterFile.parse(whole).clientKeys().getLast().name()).isEqualTo("auditor");
    }

    @Test
    void noCutSeemsToRevokeAKeyThatACommandAdded(@TempDir Path dir) throws IOException {
        ClientKeys.add(ClusterPlan.loopback(1, 1, 7000).create(dir), "auditor", false, false, true, List.of());
        String whole = Files.readString(dir.resolve(ClusterFile.NAME));

        for (int length = whole.indexOf("[[client_keys]]"); length <= whole.length(); length++) {
            assertThat(keysOf(whole.substring(0, length)).size()).isIn(0, 3);
        }
    }

    @Test
    void norOneThatTheUpgradeFoundAfterTheNodes(@TempDir Path dir) throws IOException {
        ClusterPlan.loopback(1, 3, 7000).create(dir);
        Path file = dir.resolve(ClusterFile.NAME);
        var key = new ClientKey("auditor", ClientKey.hash("secret"), false, false, true, List.of());
        String table = "\n# Ask Ann about this one." + ClusterFileText.of(List.of(key));
        Files.writeString(
                file,
                Files.readString(file).replace("version = 6", "version = 5").replaceFirst("granted_keys.*\n", "")
                        + table);
        ClusterFolder old = ClusterFolder.open(dir);

        ClusterFileText.upgrade(old, old.config().hearing(Keyring.EMPTY));

        String whole = Files.readString(file);
        assertThat(whole).containsOnlyOnce(table);
        assertThat(keysOf(whole)).hasSize(3);
        for (int length = whole.indexOf("[[client_keys]]"); length <= whole.length(); length++) {
            assertThat(keysOf(whole.substring(0, length)).size()).isIn(0, 3);
        }
    }

    private static List<ClientKey> keysOf(String text) {
        try {
            return ClusterFile.parse(text).clientKeys();
        } catch (IOException | ClusterException _) {
            return List.of();
        }
    }
}
