package dev.stillframe.cluster;

import static dev.stillframe.core.runtime.time.ClusterClock.HISTORY_MICROS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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

    @Test
    @Timeout(300)
    void aLeaderThatHasMissedALeapIsNamedAndNotOutwaited(@TempDir Path dir) throws IOException {
        ClusterPlan plan = ClusterPlan.loopback(2, 1, 7000).withReaders(0);
        ClusterFolder cluster = plan.withFirstPort(FreePorts.find(plan.ports())).create(dir);
        List<HttpServer> leaders = List.of(
                startLeader(cluster.config().member(0), HISTORY_MICROS),
                startLeader(cluster.config().member(1), 0));
        try (var admin = new AdminClient(cluster)) {
            var watch = new Watch(Duration.ofSeconds(1), _ -> {});

            assertThatThrownBy(() -> FormerSigners.awaitReadsUnderWay(cluster.config(), admin, watch))
                    .hasMessageContaining("the cluster's clock: g1-r0");
        } finally {
            leaders.forEach(server -> server.stop(0));
        }
    }

    private static HttpServer startLeader(Member member, long aheadMicros) throws IOException {
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), member.httpPort()), 0);
        server.createContext("/", exchange -> {
            byte[] body = "{\"role\":\"leader\",\"stamp\":%d}"
                    .formatted(System.currentTimeMillis() * 1000 + aheadMicros)
                    .getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        return server;
    }
}
