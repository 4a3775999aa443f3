package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.cluster.Faults;
import dev.stillframe.cluster.Faults.DiskFaults;
import dev.stillframe.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How a node's process ends, and how its group carries on. */
class NodeLifeTest {
    private static final String PUT = "update/cell-0/put";
    private static final String VALUE = "{\"key\": \"a\", \"value\": \"1\"}";

    private static TestCluster cluster;

    @BeforeAll
    static void start(@TempDir Path dir) {
        cluster = TestCluster.start(TestCluster.plan(1, 3), dir);
    }

    @AfterEach
    void bringEveryNodeBack() {
        for (int node = 0; node < 3; node++) {
            if (!cluster.nodes.isRunning(node)) {
                cluster.nodes.start(node);
            }
        }
        cluster.nodes.awaitReady(TestCluster.PATIENCE);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aLeaderThatIsAskedToStopExitsCleanly() {
        eventually("there is a leader", () -> cluster.admin().leader(0).isPresent());
        int leader = cluster.admin().leader(0).orElseThrow().node();

        assertThat(cluster.nodes.stop(leader)).isZero();

        assertThat(cluster.nodes.logFile(leader)).content().endsWith("message=\"stopped\"\n");
        cluster.succeed((leader + 1) % 3, PUT, VALUE);
    }

    @Test
    void aFailedSyncStopsTheNode() {
        assertStopsWith(new DiskFaults(0, false, true), "Input/output error");
    }

    @Test
    void aFullDiskStopsTheNode() {
        assertStopsWith(new DiskFaults(0, true, false), "No space left");
    }

    @Test
    void aFrozenNodeIsDownUntilItIsResumed() {
        cluster.nodes.freeze(2);
        assertThat(cluster.admin().status(2).isDown()).isTrue();
        cluster.succeed(0, PUT, VALUE);

        cluster.nodes.resume(2);

        cluster.succeed(2, PUT, VALUE);
    }

    @Test
    void faultsMustBeAllowedAndMustMakeSense() {
        assertThatThrownBy(() -> cluster.admin().inject(0, Faults.dropping(List.of("g9-r9"))))
                .hasMessageContaining("there is no node 'g9-r9'");

        cluster.nodes.stop(1);
        cluster.nodes.start(1, new LocalCluster.Options(192, false));
        cluster.nodes.awaitReady(TestCluster.PATIENCE);

        assertThatThrownBy(() -> cluster.admin().inject(1, Faults.NONE)).hasMessageContaining("--allow-faults");
    }

    @Test
    void aReplicaWithLessThanTheLeastHeapIsRefused() {
        cluster.nodes.stop(1);
        cluster.nodes.start(1, new LocalCluster.Options(96, false, List.of("-XX:+UseZGC")));

        eventually("the node stops", () -> cluster.nodes.exitedUnplanned(1));
        assertThat(cluster.nodes.logFile(1)).content().contains("at least 128 MiB, and this one has 96 MiB");

        cluster.nodes.start(1, new LocalCluster.Options(80, false));
        eventually("the node stops", () -> cluster.nodes.exitedUnplanned(1));
        assertThat(cluster.nodes.logFile(1)).content().contains("at least 96 MiB, and this one has 80 MiB");

        cluster.nodes.start(1, new LocalCluster.Options(96, false, List.of("-XX:+UseSerialGC")));
        cluster.nodes.awaitReady(TestCluster.PATIENCE);
        cluster.nodes.stop(1);
    }

    private static void assertStopsWith(DiskFaults faults, String cause) {
        cluster.admin().inject(2, Faults.of(faults));

        eventually("the node stops", () -> cluster.nodes.exitedUnplanned(2));

        assertThat(cluster.nodes.unplannedExits().getFirst()).contains("status 74");
        assertThat(cluster.nodes.logFile(2)).content().contains("the disk failed: " + cause);
        cluster.succeed(0, PUT, VALUE);
    }
}
