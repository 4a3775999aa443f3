package dev.stillframe.system;

import static dev.stillframe.system.Starts.copyOver;
import static dev.stillframe.system.Starts.edit;
import static dev.stillframe.system.Starts.refusalOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.Backup;
import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node starts only from files that belong together, and says how to get there. */
class MixedFilesTest {
    private static final Path RELEASED = Path.of("src/test/released");
    private static final String PUT = "update/cell-0/put";

    @TempDir
    Path dir;

    @Test
    void aRestoreThatIsCopiedOverOldDataIsRefusedUntilThatIsMovedAway() throws IOException {
        Path hosts = dir.resolve("hosts");
        try (TestCluster old = TestCluster.start(TestCluster.plan(1, 1), hosts)) {
            old.succeed(0, PUT, "{\"key\": \"a\", \"value\": \"saved\"}");
            Cli.run("backup", dir.resolve("backup"), "--cluster", hosts).output();
            old.succeed(0, PUT, "{\"key\": \"a\", \"value\": \"later\"}");
        }
        Path restored = dir.resolve("restored");
        Cli.run("restore", dir.resolve("backup"), "--dir", restored, "--port", FreePorts.find(2))
                .output();

        copyOver(restored, hosts);
        assertThat(refusalOf(hosts.resolve("g0-r0"))).contains("written by another cluster", "Move data/ away");

        Files.move(hosts.resolve("g0-r0/data"), dir.resolve("old-data"));
        copyOver(restored, hosts);
        assertThat(valueIn(ClusterFolder.open(hosts))).isEqualTo("saved");

        // Having run, the new cluster's folder holds every name that the old data does.
        Path tried = ReplaceTest.copy(hosts, dir.resolve("tried"));
        Files.move(hosts.resolve("g0-r0/data"), dir.resolve("new-data"));
        Files.move(dir.resolve("old-data"), hosts.resolve("g0-r0/data"));
        copyOver(tried, hosts);
        assertThat(refusalOf(hosts.resolve("g0-r0"))).contains("written by another cluster");
    }

    @Test
    void aNewClusterThatIsCopiedOverTheDataOfEitherReleaseIsRefused() throws IOException {
        Path fresh = TestCluster.plan(2, 1).create(dir.resolve("fresh")).path();
        for (String release : List.of("e6bc0b3", "798790a")) {
            Path hosts = copyOf(release);
            copyOver(fresh, hosts);

            assertThat(refusalOf(hosts.resolve("g0-r0"))).contains("another cluster", "Move data/ away");
        }
    }

    @Test
    void soIsTheRestoreOfTheirBackup() throws IOException {
        for (String release : List.of("e6bc0b3", "798790a")) {
            Path hosts = copyOf(release);
            Backup backup = Backup.open(RELEASED.resolve(release + "/backup"));
            copyOver(
                    backup.restore(TestCluster.plan(2, 1), dir.resolve(release + "-restored"))
                            .path(),
                    hosts);

            assertThat(refusalOf(hosts.resolve("g0-r0"))).contains("another cluster", "Move data/ away");
        }
    }

    /** Of 0.1.0, either the log or the checkpoint may have the highest number, and so be what a start goes on from. */
    @ParameterizedTest
    @CsvSource({"798790a, none", "e6bc0b3, none", "e6bc0b3, log-", "e6bc0b3, checkpoint-"})
    void soIsOneThatHasAlreadyRun(String release, String outnumbered) throws IOException {
        Path tried = dir.resolve("tried");
        LocalCluster.start(TestCluster.plan(2, 1).create(tried), TestCluster.OPTIONS)
                .close();
        Path hosts = copyOf(release);
        try (Stream<Path> files = Files.list(hosts.resolve("g0-r0/data"))) {
            for (Path file : files.toList()) {
                if (file.getFileName().toString().startsWith(outnumbered)) {
                    Files.delete(file);
                }
            }
        }

        copyOver(tried, hosts);

        assertThat(refusalOf(hosts.resolve("g0-r0"))).contains("another cluster", "Move data/ away");
    }

    @Test
    void aHandEditOfTheVotesIsRefused() throws IOException {
        Path folder = TestCluster.plan(1, 3).create(dir.resolve("cluster")).path();
        Path file = folder.resolve(ClusterFile.NAME);
        String right = Files.readString(file);

        Files.writeString(file, right.replace("voting = 3", "voting = 1"));
        assertThat(Cli.run("status", "--cluster", folder).complaint()).contains("voting must be 3");
    }

    @Test
    void anotherSigningKeyIsRefused() throws IOException {
        Path folder = TestCluster.plan(1, 3).create(dir.resolve("cluster")).path();
        Files.copy(
                folder.resolve("g0-r1/signing.key"),
                folder.resolve("g0-r0/signing.key"),
                StandardCopyOption.REPLACE_EXISTING);

        assertThat(refusalOf(folder.resolve("g0-r0"))).contains("signing.key", "does not match the public_key");
    }

    @Test
    void newerDataThatDoesNotSayWhoseItIsTakesAnOperatorsWord() throws IOException {
        Path folder = copyOf("798790a");
        Files.delete(folder.resolve("g0-r0/data/identity.toml"));
        assertThat(refusalOf(folder.resolve("g0-r0"))).contains("has lost its identity.toml", "data/adopt");

        Files.createFile(folder.resolve("g0-r0/data/adopt"));
        TestCluster.upgrade(ClusterFolder.open(folder)).close();
        assertThat(folder.resolve("g0-r0/data/identity.toml")).exists();
    }

    @Test
    void theFirstReleasesDataIsRefusedWithAGroupStruckOutWhoseFolderLiesElsewhere() throws IOException {
        Path folder = copyOf("e6bc0b3");
        Files.move(folder.resolve("g1-r0"), dir.resolve("elsewhere"));
        Path file = folder.resolve(ClusterFile.NAME);
        String right = Files.readString(file);
        edit(file, text -> text.substring(0, text.lastIndexOf("[[nodes]]")).replace("groups = 2\n", "groups = 1\n"));

        try (TestCluster struck = TestCluster.of(ClusterFolder.open(folder))) {
            struck.nodes.start(0);
            assertThat(Cli.run("upgrade", "--cluster", folder).complaint())
                    .contains("have no rows", "bell", "struck from the file", "--empty");
        }

        Files.writeString(file, right);
        Files.move(dir.resolve("elsewhere"), folder.resolve("g1-r0"));
        TestCluster.upgrade(ClusterFolder.open(folder)).close();
        assertThat(folder.resolve("g0-r0/data/identity.toml")).content().contains("groups = 2");
    }

    private Path copyOf(String release) throws IOException {
        return new Recording(release).copyTo(dir.resolve(release)).path();
    }

    private static String valueIn(ClusterFolder folder) {
        try (TestCluster cluster = TestCluster.start(folder)) {
            return cluster.succeed(0, "read/cell-0/walk", "{\"keys\": [\"a\"]}")
                    .body()
                    .at("/result/values/a")
                    .asText();
        }
    }
}
