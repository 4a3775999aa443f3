package dev.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.NodeStatus;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatusReportTest {
    @ParameterizedTest
    @ValueSource(strings = {"apart", "cannot_commit", "awaits_consent", "awaits_witnesses"})
    void aGroupThatHasALeaderButDoesNotServeIsStuck(String gauge, @TempDir Path dir) {
        ClusterConfig config = ClusterPlan.loopback(1, 1, 7000).create(dir).config();
        var status = JsonNodeFactory.instance.objectNode().put("role", "leader");
        status.putObject("gauges").put(gauge, 1);

        assertThat(new StatusReport(
                                config, List.of(new NodeStatus(config.members().getFirst(), status)))
                        .text())
                .contains("g0: STUCK");
    }

    @Test
    void aLossIsShownAfterTheGroupHasRejoined(@TempDir Path dir) {
        ClusterConfig config = ClusterPlan.loopback(1, 1, 7000).create(dir).config();
        var status = JsonNodeFactory.instance.objectNode().put("role", "leader").put("ready", true);
        status.putObject("gauges").put("last_loss_unix_seconds", 86_400);

        assertThat(new StatusReport(
                                config, List.of(new NodeStatus(config.members().getFirst(), status)))
                        .text())
                .contains("last loss: 1970-01-02T00:00:00Z");
    }

    @Test
    void aDegradedGroupNamesTheReplicaThatIsNotReady(@TempDir Path dir) {
        ClusterConfig config = ClusterPlan.loopback(1, 3, 7000).create(dir).config();
        List<NodeStatus> nodes = config.members().stream()
                .map(member -> new NodeStatus(
                        member,
                        JsonNodeFactory.instance
                                .objectNode()
                                .put("role", member.node() == 0 ? "leader" : "follower")
                                .put("ready", member.node() != 1)))
                .toList();

        assertThat(new StatusReport(config, nodes).text())
                .contains("g0: degraded", "g0-r1: not ready yet")
                .doesNotContain("g0-r0:", "g0-r2:");
    }

    @Test
    void groupsOnDifferentVersionsAreNamed(@TempDir Path dir) {
        ClusterConfig config = ClusterPlan.loopback(3, 1, 7000).create(dir).config();
        List<NodeStatus> nodes = config.members().stream()
                .map(member -> {
                    var json = JsonNodeFactory.instance.objectNode().put("role", "leader");
                    json.putObject("applications").put("shop", member.node() == 1 ? "red" : "blue");
                    return new NodeStatus(member, json);
                })
                .toList();

        assertThat(new StatusReport(config, nodes).text())
                .contains("different versions of shop: {blue=[g0, g2], red=[g1]}");
    }
}
