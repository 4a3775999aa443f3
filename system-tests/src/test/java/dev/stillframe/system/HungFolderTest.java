package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterConfig;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A named pipe in place of a file makes whoever opens it wait, as a disk that hangs does. */
class HungFolderTest {
    private static final String VALUE = "{\"key\": \"a\", \"value\": \"kept\"}";

    @Test
    void aSharedNodeStartsWithoutAFolderThatHangsAndItsReplicaFollowsWithAllItsData(@TempDir Path dir)
            throws Exception {
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(2, 1).withSharedNodes(1), dir)) {
            ClusterConfig config = cluster.folder().config();
            int node = config.processes().getFirst().node();
            assertThat(cluster.succeed(node, "update/cell-1/put", VALUE)
                            .body()
                            .get("heights")
                            .has("g1"))
                    .isTrue();
            cluster.nodes.kill(node);
            Path lock = cluster.folder().node(node).data().resolve("g1-r0/LOCK");
            Files.delete(lock);
            assertThat(new ProcessBuilder("mkfifo", lock.toString()).start().waitFor())
                    .isZero();

            cluster.nodes.start(node);

            eventually("the node serves", () -> !cluster.admin().status(node).isDown());
            cluster.succeed(node, "update/cell-0/put", VALUE);

            release(lock);
            cluster.nodes.awaitReady(TestCluster.PATIENCE);
            assertThat(cluster.succeed(node, "update/cell-1/append", VALUE, "Idempotency-Key", "once")
                            .body()
                            .get("result")
                            .asText())
                    .isEqualTo("keptkept");
        }
    }

    private static void release(Path pipe) throws IOException {
        try (var _ = new RandomAccessFile(pipe.toFile(), "rw")) {
            Files.delete(pipe);
        }
    }
}
