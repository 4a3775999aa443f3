package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnfinishedShrinkTest {
    @Test
    void runAgainItTakesNoVoteWhileAReplicaThatKeepsOneIsDown(@TempDir Path dir) throws IOException {
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(1, 3), dir)) {
            // As a command leaves the file if it ends before it has told any node.
            Starts.edit(
                    dir.resolve(ClusterFile.NAME),
                    text -> text.replace("voting = 3", "voting = 2")
                            .replace("epoch = 0", "epoch = 1\nunfinished = \"replicas 2\""));
            cluster.nodes.kill(1);

            for (int size = 2; size <= 3; size++) {
                assertThat(Cli.run("replicas", size, "--wait-s", 1, "--cluster", dir)
                                .complaint())
                        .contains("the replicas that will vote to be ready", "g0-r1");
            }
            cluster.succeed(0, "update/cell-0/put", "{\"key\": \"a\", \"value\": \"1\"}");

            cluster.nodes.start(1);
            Cli.run("replicas", 2, "--cluster", dir).output();
            assertThat(cluster.admin().status(0).epoch()).isEqualTo(2);
        }
    }
}
