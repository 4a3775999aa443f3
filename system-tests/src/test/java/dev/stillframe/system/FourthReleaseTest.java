package dev.stillframe.system;

import static dev.stillframe.system.ConversionTest.assertHoldsEverything;
import static dev.stillframe.system.ConversionTest.oldFiles;
import static dev.stillframe.system.ConversionTest.startAndAwaitPrepared;
import static dev.stillframe.system.Recording.FOURTH_RELEASE;
import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.Backup;
import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.core.base.cluster.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The upgrade from 0.4.0, whose files need no conversion. */
class FourthReleaseTest {
    @TempDir
    Path dir;

    private ClusterFolder folder;

    @BeforeEach
    void copy() throws IOException {
        folder = FOURTH_RELEASE.copyTo(dir.resolve("cluster"));
    }

    @Test
    void noIdThatItGaveOutIsGivenAgainAfterTheUpgrade() {
        try (TestCluster cluster = TestCluster.upgrade(folder)) {
            assertNoOrderIsOverwritten(cluster);
        }
    }

    @Test
    void norAfterARestore() {
        Backup backup = Backup.open(FOURTH_RELEASE.resolve("backup"));
        try (TestCluster cluster = TestCluster.start(backup.restore(TestCluster.plan(2, 1), dir.resolve("restored")))) {
            assertNoOrderIsOverwritten(cluster);
        }
    }

    @Test
    void aNodeThatWaitsHasChangedAndCopiedNothing() throws IOException {
        Map<String, String> before = oldFiles(folder);

        try (TestCluster cluster = TestCluster.of(folder)) {
            startAndAwaitPrepared(cluster, 0);
        }

        assertThat(oldFiles(folder)).isEqualTo(before);
        assertThat(folder.node(0).data().resolve("prepared")).doesNotExist();
    }

    @Test
    void anEmptyFolderThatItsOwnUpgradeLeftReplacesNothing() throws IOException {
        Files.createDirectory(folder.node(0).data().resolve("prepared"));

        try (TestCluster cluster = TestCluster.upgrade(folder)) {
            assertHoldsEverything(cluster, FOURTH_RELEASE);
        }
    }

    @Test
    void filesThatItsOwnUpgradeLeftAreNeitherUsedNorDeleted() throws IOException {
        Path left = Files.createDirectory(folder.node(0).data().resolve("prepared"));
        Path vote = Files.copy(folder.node(0).data().resolve("vote"), left.resolve("vote"));

        assertThat(Starts.refusalOf(folder.node(0).path())).contains("is left from the upgrade to 0.4.0");

        assertThat(vote).exists();
    }

    @Test
    void aRepeatedUpgradeDoesNotSucceedWhileNodesAreDown() throws IOException {
        decide();

        assertThat(Cli.run("upgrade", "--wait-s", 0, "--cluster", folder.path()).complaint())
                .contains("g0-r0 (down), g1-r0 (down)");
    }

    @Test
    void aNodeThatWaitsGoesOnOnceItsHostHasTheNewFile() throws IOException {
        try (TestCluster cluster = TestCluster.of(folder)) {
            startAndAwaitPrepared(cluster, 0);

            decide();

            eventually(
                    "it waits for its witness", () -> cluster.admin().status(0).awaitsWitnesses());
            cluster.nodes.start(1);
            eventually("it leads", () -> cluster.admin().status(0).isLeader());
        }
    }

    private void decide() throws IOException {
        Starts.edit(
                folder.path().resolve(ClusterFile.NAME),
                text -> text.replace("version = 4", "version = " + Version.OLDEST));
    }

    /** The recording has 200 orders in g1, whose ids came from the count of g0. */
    private static void assertNoOrderIsOverwritten(TestCluster cluster) {
        assertThat(cluster.succeed(1, "update/orders/place", "200", "Idempotency-Key", "more")
                        .body()
                        .path("result")
                        .asInt())
                .isEqualTo(400);
    }
}
