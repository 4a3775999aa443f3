package dev.stillframe.cluster;

import static dev.stillframe.core.runtime.time.ClusterClock.HISTORY_MICROS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaptStampsTest {
    private static final long WEEK_MICROS = 7 * 86_400_000_000L;

    @Test
    void aKeysEndFollowsTheLeapsThatAnUnreadyNodeHasSeen(@TempDir Path dir) {
        ClusterFolder cluster = ClusterPlan.loopback(1, 3, 7000).create(dir);
        long clock = System.currentTimeMillis() * 1000 + 2 * HISTORY_MICROS;
        var json =
                JsonNodeFactory.instance.objectNode().put("role", "recovering").put("stamp", clock - WEEK_MICROS);
        List<NodeStatus> nodes = List.of(new NodeStatus(cluster.config().member(0), json));

        assertThat(FormerSigners.predecessorsEnd(nodes, LastStamp.of(cluster, nodes, true)))
                .isBetween(clock, clock + WEEK_MICROS);
    }

    @Test
    void butThatNodesDiskMayBeFromBeforeALeapSoItNeedsConsent(@TempDir Path dir) {
        ClusterFolder cluster = ClusterPlan.loopback(1, 3, 7000).create(dir);
        var json =
                JsonNodeFactory.instance.objectNode().put("role", "recovering").put("stamp", WEEK_MICROS);
        List<NodeStatus> nodes = List.of(new NodeStatus(cluster.config().member(0), json));

        assertThatThrownBy(() -> LastStamp.of(cluster, nodes, false)).hasMessageContaining("--latest-data");
    }

    @Test
    void andThoseThatOnlyItsLogShows(@TempDir Path dir) {
        ClusterFolder cluster = ClusterPlan.loopback(1, 3, 7000).create(dir);
        var json =
                JsonNodeFactory.instance.objectNode().put("role", "recovering").put("stamp", WEEK_MICROS);
        json.putObject("gauges").put("last_logged_stamp", HISTORY_MICROS);

        assertThat(LastStamp.of(cluster, List.of(new NodeStatus(cluster.config().member(0), json)), true))
                .isEqualTo(HISTORY_MICROS);
    }
}
