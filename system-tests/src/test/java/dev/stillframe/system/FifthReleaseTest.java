package dev.stillframe.system;

import static dev.stillframe.system.ConversionTest.oldFiles;
import static dev.stillframe.system.ConversionTest.startAndAwaitPrepared;
import static dev.stillframe.system.Recording.FIFTH_RELEASE;
import static dev.stillframe.system.Recording.THIRD_RELEASE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.Roster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The upgrade from 0.5.0, whose files need no conversion. */
class FifthReleaseTest {
    @TempDir
    Path dir;

    @Test
    void aNodeThatWaitsHasChangedAndCopiedNothing() throws IOException {
        ClusterFolder folder = FIFTH_RELEASE.copyTo(dir.resolve("cluster"));
        Map<String, String> before = oldFiles(folder);

        try (TestCluster cluster = TestCluster.of(folder)) {
            startAndAwaitPrepared(cluster, 0);
        }

        assertThat(oldFiles(folder)).isEqualTo(before);
        assertThat(folder.node(0).data().resolve("prepared")).doesNotExist();
    }

    @Test
    void anotherCopyIsNotUpgradedWithLimitsThatTheNodesLack() throws IOException {
        ClusterFolder folder = FIFTH_RELEASE.copyTo(dir.resolve("cluster"));
        Path other = OtherCopiesTest.keysOf(folder.path(), dir.resolve("other"));
        Starts.edit(
                folder.path().resolve(ClusterFile.NAME),
                text -> text.replaceFirst("value_bytes = [0-9]+", "value_bytes = 4194304"));

        try (TestCluster _ = TestCluster.upgrade(ClusterFolder.open(folder.path()))) {
            assertThat(Cli.run("upgrade", "--cluster", other).complaint())
                    .contains("nothing was changed", "value_bytes = 4194304");
        }
    }

    @Test
    void aDiskWhoseFilesItHadBegunToSwapIsLeftForItToFinish() throws IOException {
        ClusterFolder folder = THIRD_RELEASE.copyTo(dir.resolve("cluster"));
        Path data = folder.node(0).data();
        Path vote = Files.move(
                data.resolve("vote"),
                Files.createDirectory(data.resolve("prepared")).resolve("vote"));
        Files.createFile(data.resolve("converting"));
        Starts.edit(data.resolve(Roster.FILE), text -> text.replace("version = 3", "version = 5"));

        assertThat(Starts.refusalOf(folder.node(0).path())).contains("Start the node once on 0.5.0");

        assertThat(vote).exists();
        assertThat(data.resolve("converting")).exists();
    }
}
