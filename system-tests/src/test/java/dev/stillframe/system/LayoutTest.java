package dev.stillframe.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.cluster.Growth;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.Newcomers;
import dev.stillframe.cluster.NodeLayout;
import dev.stillframe.cluster.NodeStatus;
import dev.stillframe.cluster.Watch;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster's way to shared nodes, and what an operator sees there. The scripts in {@code shared-nodes} try every command. */
class LayoutTest {
    @Test
    void aRunningClusterMovesToSharedNodesAndGainsAGroupThere(@TempDir Path dir) throws IOException {
        try (var cluster = TestCluster.start(ClusterPlan.loopback(1, 3, FreePorts.find(12)), dir)) {
            assertThat(cluster.call(0, "update/cell-0/put", "{\"key\": \"a\", \"value\": \"kept\"}")
                            .code())
                    .isEqualTo("ok");

            try (var starter = Executors.newSingleThreadScheduledExecutor();
                    var growth = new Growth(dir, new Watch(TestCluster.PATIENCE, _ -> {}))) {
                var _ = starter.scheduleWithFixedDelay(cluster.nodes::follow, 0, 100, TimeUnit.MILLISECONDS);
                growth.changeLayout(NodeLayout.SHARED, null, Newcomers.BESIDE_THE_REST);
                growth.addGroups(1, Newcomers.BESIDE_THE_REST);
            }

            cluster.nodes.follow();
            ClusterConfig config = cluster.nodes.folder().config();
            assertThat(config.processes()).extracting(Member::id).containsExactly("node-0", "node-1", "node-2");
            assertThat(cluster.nodes.unplannedExits()).isEmpty();
            AdminClient admin = cluster.admin();
            int node = config.member("node-1").node();
            TestCluster.eventually(
                    "the row is read",
                    () -> text(
                                    admin,
                                    node,
                                    admin.request(node, "/v1/read/cell-0/walk")
                                            .POST(BodyPublishers.ofString("{\"keys\": [\"a\"]}")))
                            .contains("kept"));
            TestCluster.eventually("the metrics name each replica", () -> {
                String metrics = text(admin, node, admin.request(node, "/metrics"));
                return metrics.contains("stillframe_ready{replica=\"g0-r1\"} 1")
                        && metrics.contains("stillframe_ready{replica=\"g1-r1\"} 1");
            });
            TestCluster.eventually(
                    "only processes report their CPU",
                    () -> admin.status().stream()
                            .filter(status -> status.json().has("cpu_us"))
                            .map(NodeStatus::member)
                            .toList()
                            .equals(config.processes()));
        }
    }

    /** Empty while the node restarts to divide its heap again. */
    private static String text(AdminClient admin, int node, HttpRequest.Builder request) {
        try {
            return new String(admin.send(node, request, TestCluster.PATIENCE).body(), UTF_8);
        } catch (ClusterException _) {
            return "";
        }
    }
}
