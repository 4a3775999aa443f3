package dev.stillframe.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClientKey;
import dev.stillframe.cluster.ClientKeys;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.cluster.RevocationsFile;
import dev.stillframe.cluster.UserTerms;
import dev.stillframe.core.base.keys.KeyFile;
import dev.stillframe.core.base.keys.KeyTable;
import dev.stillframe.core.base.keys.Keyring;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyWatcherTest {
    private List<ClientKey> keys = List.of();
    private boolean needed;

    @Test
    void noOlderFileBringsARevokedKeyBack(@TempDir Path dir) throws IOException {
        ClusterFolder folder = ClusterPlan.loopback(1, 1, 7000).create(dir);
        Path file = dir.resolve(ClusterFile.NAME);
        addUsers(folder);
        ClientKeys.rotate(folder, "admin", _ -> {});
        String old = Files.readString(file);
        KeyWatcher watcher = start(dir);
        ClientKeys.revoke(folder, "client");
        ClientKeys.revoke(folder, "web");
        ClientKeys.finishRotation(folder, "admin");
        watcher.run();
        String newest = Files.readString(file);

        Files.writeString(file, old);
        watcher.run();
        assertThat(keys).map(ClientKey::name).containsExactly("admin");
        watcher = start(dir);
        assertThat(keys).map(ClientKey::name).containsExactly("admin");
        assertThat(watcher.problem()).isEmpty();

        Files.writeString(file, newest);
        addUsers(folder);
        ClientKeys.add(folder, "client", false, false, false, List.of());
        watcher.run();
        assertThat(keys).map(ClientKey::name).containsExactly("admin", "web", "client");
        assertThat(watcher.problem()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNameThatEndsInOneCopyEndsTheSecretThatAnotherCopyGaveIt(boolean revokes, @TempDir Path dir)
            throws IOException {
        ClusterFolder folder = ClusterPlan.loopback(1, 1, 7000).create(dir);
        Path file = dir.resolve(ClusterFile.NAME);
        String common = Files.readString(file);
        ClientKeys.rotate(folder, "client", _ -> {});
        ClientKeys.finishRotation(folder, "client");
        String other = Files.readString(file);
        KeyWatcher watcher = start(dir);

        Files.writeString(file, common);
        if (revokes) {
            ClientKeys.revoke(folder, "client");
        } else {
            ClientKeys.rotate(folder, "client", _ -> {});
            ClientKeys.finishRotation(folder, "client");
        }
        watcher.run();
        Files.writeString(file, other);
        watcher.run();

        assertThat(keys).map(ClientKey::name).containsExactly("admin");
    }

    @Test
    void aPeersWordOfAFinishedRotationEndsOnlyTheOldSecret(@TempDir Path dir) {
        ClusterFolder folder = ClusterPlan.loopback(1, 1, 7000).create(dir);
        ClientKeys.rotate(folder, "client", _ -> {});
        KeyWatcher watcher = start(dir);
        ClientKeys.finishRotation(folder, "client");
        ClusterConfig finished = ClusterFolder.open(dir).config();

        watcher.hear(finished.keyFile().keyring());

        assertThat(keys).usingRecursiveComparison().isEqualTo(finished.clientKeys());
    }

    @Test
    void aPeersWordIsEnforcedWithoutTheDiskAndRecordedByTheNextRun(@TempDir Path dir) throws IOException {
        ClusterFolder folder = ClusterPlan.loopback(1, 1, 7000).create(dir);
        NodeFolder node = folder.node(0);
        KeyWatcher watcher = start(dir);
        ClientKeys.revoke(folder, "client");
        Keyring heard = ClusterFolder.open(dir).config().keyFile().keyring();
        Files.delete(dir.resolve(ClusterFile.NAME));

        watcher.hear(heard);
        assertThat(keys).map(ClientKey::name).containsExactly("admin");
        assertThat(RevocationsFile.read(node).keyring().revocations().keys()).isEmpty();
        assertThat(watcher.hasRecorded()).isFalse();

        Path record = node.data().resolve(RevocationsFile.NAME);
        Files.delete(record);
        Files.createDirectory(record);
        watcher.run();
        assertThat(watcher.hasRecorded()).isFalse();
        assertThat(watcher.problem()).startsWith("cannot record");

        Files.delete(record);
        watcher.run();
        assertThat(RevocationsFile.read(node).keyring()).isEqualTo(heard);
        assertThat(watcher.hasRecorded()).isTrue();
    }

    @Test
    void aClusterThatHasHadUsersNeverOpensAgain(@TempDir Path dir) throws IOException {
        ClusterFolder folder = ClusterPlan.loopback(1, 1, 7000).create(dir);
        String open = Files.readString(dir.resolve(ClusterFile.NAME));
        KeyWatcher watcher = start(dir);
        assertThat(needed).isFalse();

        addUsers(folder);
        ClientKeys.revoke(folder, "web");
        watcher.run();
        assertThat(needed).isTrue();

        Files.writeString(dir.resolve(ClusterFile.NAME), open);
        start(dir).run();
        assertThat(needed).isTrue();
    }

    @Test
    void aRevocationIsSeenThoughItsCopyWasReadHalfWayAndKeptTheOldTime(@TempDir Path dir) throws IOException {
        ClusterFolder folder = ClusterPlan.loopback(1, 1, 7000).create(dir);
        Path file = dir.resolve(ClusterFile.NAME);
        FileTime time = Files.getLastModifiedTime(file);
        var watcher = start(dir);
        watcher.run();
        ClientKeys.revoke(folder, "client");
        String revoked = Files.readString(file);

        Files.setLastModifiedTime(Files.writeString(file, revoked.substring(0, revoked.length() / 2)), time);
        watcher.run();
        assertThat(keys).map(ClientKey::name).containsExactly("admin", "client");

        Files.setLastModifiedTime(Files.writeString(file, revoked), time);
        watcher.run();
        assertThat(keys).map(ClientKey::name).containsExactly("admin");
    }

    @Test
    void aTableThatIsDeletedByHandStaysGoneButNotOneThatACopyLacksForAMoment(@TempDir Path dir) throws IOException {
        ClusterPlan.loopback(1, 1, 7000).create(dir);
        Path file = dir.resolve(ClusterFile.NAME);
        String whole = Files.readString(file);
        String without = whole.replaceFirst("(?s)\\[\\[client_keys]]\nname = \"client\".*?\n\n", "");
        KeyWatcher watcher = start(dir);
        watcher.run();

        for (String text : List.of(without, whole, whole)) {
            Files.writeString(file, text);
            watcher.run();
        }
        assertThat(keys).map(ClientKey::name).containsExactly("admin", "client");

        for (String text : List.of(without, without, whole)) {
            Files.writeString(file, text);
            watcher.run();
        }
        start(dir);
        assertThat(keys).map(ClientKey::name).containsExactly("admin");
    }

    @Test
    void aTableThatIsAddedAtTheEndCountsOnlyOnceNoCutCanEndIt(@TempDir Path dir) throws IOException {
        ClusterPlan.loopback(1, 1, 7000).create(dir);
        Path file = dir.resolve(ClusterFile.NAME);
        String cut = Files.readString(file);
        String table = "\n[[client_keys]]\nname = \"shop\"\nsha256 = \"" + "ab".repeat(32)
                + "\"\nreads_only = false\nservices = []\n";
        String moved = cut.replace("\n[[nodes]]", table + "\n[[nodes]]");
        Files.writeString(file, cut + table);
        KeyWatcher watcher = start(dir);

        for (String text : List.of(cut + table, cut, cut, cut + table, cut + table)) {
            Files.writeString(file, text);
            watcher.run();
            assertThat(keys).map(ClientKey::name).containsExactly("admin", "client");
        }
        assertThat(watcher.problem()).contains("[shop]", "ahead of the [[nodes]]");

        for (String text : List.of(moved, moved, cut, moved, moved)) {
            Files.writeString(file, text);
            watcher.run();
        }
        assertThat(keys).map(ClientKey::name).containsExactly("admin", "client", "shop");
        assertThat(watcher.problem()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTableThatStaysAtTheEndIsNotTakenForDeleted(boolean renamed, @TempDir Path dir) throws IOException {
        ClusterPlan.loopback(1, 1, 7000).create(dir);
        Path file = dir.resolve(ClusterFile.NAME);
        String plain = Files.readString(file);
        String table = "\n[[client_keys]]\nname = \"shop\"\nsha256 = \"" + "ab".repeat(32)
                + "\"\nreads_only = false\nservices = []\n";
        String ahead = plain.replace("\n[[nodes]]", table + "\n[[nodes]]");
        Files.writeString(file, ahead);
        start(dir);
        Files.writeString(file, plain + table);
        KeyWatcher watcher = start(dir);
        String later =
                renamed ? ahead.replace("\"shop\"", "\"front\"") : ahead.replace("ab".repeat(32), "cd".repeat(32));
        KeyFile without = ClusterFile.parse(ahead)
                .keyFile()
                .with(ClusterFile.parse(plain).keyFile().tables());
        KeyFile changed = (renamed ? ClusterFile.parse(ahead).keyFile() : without)
                .with(ClusterFile.parse(later).keyFile().tables());

        watcher.run();
        watcher.hear((renamed ? changed : without).keyring());
        watcher.run();
        var vouched = new AtomicBoolean();
        watcher = new KeyWatcher(ClusterFolder.open(dir).node(0), vouched::get, (_, _, _) -> {});
        watcher.run();
        watcher.hear(changed.keyring());
        vouched.set(true);
        watcher.run();

        assertThat(watcher.hear(Keyring.EMPTY).tables()).isEqualTo(changed.tables());
    }

    @Test
    void eachNewSecretInAFileCountsAndNoEarlierOneReturns(@TempDir Path dir) throws IOException {
        ClusterPlan.loopback(1, 1, 7000).create(dir);
        Path file = dir.resolve(ClusterFile.NAME);
        String first = Files.readString(file);
        KeyWatcher watcher = start(dir);
        List<String> texts = Stream.of("ab", "cd", "ef")
                .map(digits ->
                        first.replaceFirst("(?s)(name = \"client\".*?sha256 = \")[0-9a-f]+", "$1" + digits.repeat(32)))
                .toList();

        for (String text : texts) {
            Files.writeString(file, text);
            watcher.run();
            watcher.run();
            assertThat(keys)
                    .usingRecursiveComparison()
                    .isEqualTo(ClusterFile.parse(text).clientKeys());
        }
        for (String text : List.of(texts.get(1), texts.getFirst(), first)) {
            Files.writeString(file, text);
            start(dir);
            assertThat(keys).map(ClientKey::name).containsExactly("admin");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"sha256", "old_sha256"})
    void duringARotationTheOtherSecretOutlivesEachNewOne(String edited, @TempDir Path dir) throws IOException {
        ClientKeys.rotate(ClusterPlan.loopback(1, 1, 7000).create(dir), "client", _ -> {});
        Path file = dir.resolve(ClusterFile.NAME);
        String first = Files.readString(file);
        KeyWatcher watcher = start(dir);

        for (String digits : List.of("ab", "cd", "ef")) {
            String text = first.replaceFirst(
                    "(?s)(name = \"client\".*?\n" + edited + " = \")[0-9a-f]+", "$1" + digits.repeat(32));
            assertThat(text).isNotEqualTo(first);
            Files.writeString(file, text);
            watcher.run();
            watcher.run();
            assertThat(keys)
                    .usingRecursiveComparison()
                    .isEqualTo(ClusterFile.parse(text).clientKeys());
        }
    }

    @Test
    void anEditThatIsReadAtTheStartReachesPeersOnlyOnceTheNodeIsVouchedFor(@TempDir Path dir) throws IOException {
        ClusterPlan.loopback(1, 3, 7000).create(dir);
        Path file = dir.resolve(ClusterFile.NAME);
        Files.writeString(file, Files.readString(file).replace("name = \"client\"", "name = \"shop\""));
        var vouched = new AtomicBoolean();
        var watcher = new KeyWatcher(ClusterFolder.open(dir).node(0), vouched::get, (read, _, _) -> keys = read);

        watcher.run();
        assertThat(keys).map(ClientKey::name).containsExactly("admin", "shop");
        assertThat(watcher.hear(Keyring.EMPTY).tables()).map(KeyTable::name).containsExactly("admin");

        vouched.set(true);
        watcher.run();
        assertThat(watcher.hear(Keyring.EMPTY).tables()).map(KeyTable::name).containsExactly("admin", "shop");
    }

    @Test
    void anEditThatIsUndoneByHandGivesNothingBackAndSaysSo(@TempDir Path dir) throws IOException {
        ClusterPlan.loopback(1, 1, 7000).create(dir);
        Path file = dir.resolve(ClusterFile.NAME);
        String old = Files.readString(file);
        String narrowed = old.replaceFirst("(?s)(name = \"client\".*?reads_only = )false", "$1true");
        KeyWatcher watcher = start(dir);

        for (String text : List.of(narrowed, narrowed, old, old)) {
            Files.writeString(file, text);
            watcher.run();
        }
        assertThat(keys.getLast().readsOnly()).isTrue();
        assertThat(watcher.problem()).contains("[client]", "stillframe apply");

        Files.writeString(file, narrowed);
        Keyring mended = ClusterFolder.open(dir)
                .config()
                .keyFile()
                .with(ClusterFile.parse(old).keyFile().tables())
                .keyring();
        watcher.hear(mended);
        assertThat(watcher.problem()).isEmpty();
    }

    @Test
    void anEditOfAnOldFileOnlyTakesAwayAndSaysSo(@TempDir Path dir) throws IOException {
        ClusterPlan.loopback(1, 1, 7000).create(dir);
        Path file = dir.resolve(ClusterFile.NAME);
        String old = Files.readString(file);
        Files.writeString(file, old.replaceFirst("(?s)(name = \"client\".*?reads_only = )false", "$1true"));
        Keyring narrowed = ClusterFolder.open(dir).config().keyFile().keyring();
        Files.writeString(file, old.replaceFirst("(?s)(name = \"client\".*?services = )\\[]", "$1[\"kv\"]"));
        KeyWatcher watcher = start(dir);

        watcher.hear(narrowed);

        assertThat(keys.getLast().readsOnly()).isTrue();
        assertThat(keys.getLast().services()).containsExactly("kv");
        assertThat(watcher.problem()).contains("[client]", "stillframe apply");
    }

    @Test
    void anotherClustersFileGivesNoKey(@TempDir Path dir, @TempDir Path other) throws IOException {
        List<ClientKey> own =
                ClusterPlan.loopback(1, 1, 7000).create(dir).config().clientKeys();
        ClusterPlan.loopback(1, 1, 7000).create(other);
        KeyWatcher watcher = start(dir);

        Files.writeString(dir.resolve(ClusterFile.NAME), Files.readString(other.resolve(ClusterFile.NAME)));
        watcher.run();

        assertThat(keys).usingRecursiveComparison().isEqualTo(own);
        assertThat(watcher.problem()).contains("another cluster's");
    }

    private KeyWatcher start(Path dir) {
        return new KeyWatcher(ClusterFolder.open(dir).node(0), () -> true, (read, mustBear, _) -> {
            keys = read;
            needed = mustBear;
        });
    }

    private static void addUsers(ClusterFolder folder) {
        ClientKeys.addForUsers(
                folder, "web", false, List.of(), new UserTerms("id", "shop", "/jwks", List.of(), 1, 1), false);
    }
}
