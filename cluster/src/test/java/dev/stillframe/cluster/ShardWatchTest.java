package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardWatchTest {
    private final List<HttpServer> nodes = new ArrayList<>();
    private volatile String shard = "a";
    private volatile String gauges = "{}";

    @AfterEach
    void stop() {
        nodes.forEach(node -> node.stop(0));
    }

    /** Each question to a frozen node would take seconds. */
    @Test
    void aNodeThatGaveNoStatusIsNotAskedAgainAndTheOthersOnceForEachLook(@TempDir Path dir) throws IOException {
        ClusterPlan plan = ClusterPlan.loopback(1, 2, 7000).withReaders(0);
        ClusterFolder folder = plan.withFirstPort(FreePorts.find(plan.ports())).create(dir);
        AtomicInteger toLive = serve(folder.config(), 0, 200);
        AtomicInteger toSilent = serve(folder.config(), 1, 500);

        try (var admin = new AdminClient(folder)) {
            var watch = new ShardWatch(folder.config(), admin);
            assertThat(watch.changedGroups()).isEmpty();
            shard = "b";
            assertThat(watch.changedGroups()).containsExactly(0);
            assertThat(watch.changedGroups()).isEmpty();
        }
        assertThat(toSilent).hasValue(1);
        assertThat(toLive).hasValue(4);
    }

    @Test
    void itSeesAShardThatHasLeftAndReturned(@TempDir Path dir) throws IOException {
        ClusterPlan plan = ClusterPlan.loopback(1, 1, 7000).withReaders(0);
        ClusterFolder folder = plan.withFirstPort(FreePorts.find(plan.ports())).create(dir);
        serve(folder.config(), 0, 200);

        try (var admin = new AdminClient(folder)) {
            // Its first look is at a node that gives no such gauge.
            var watch = new ShardWatch(folder.config(), admin);
            gauges = "{\"shard_moves\":1}";
            assertThat(watch.changedGroups()).isEmpty();
            gauges = "{\"shard_moves\":3}";
            assertThat(watch.changedGroups()).containsExactly(0);
            assertThat(watch.changedGroups()).isEmpty();
        }
    }

    /** Returns its count of requests. */
    private AtomicInteger serve(ClusterConfig config, int node, int status) throws IOException {
        var requests = new AtomicInteger();
        int port = config.url(config.member(node)).getPort();
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        nodes.add(server);
        server.createContext("/", exchange -> {
            requests.incrementAndGet();
            byte[] body = ("{\"role\":\"leader\",\"height\":1,\"services\":{\"" + shard + "\":0},\"gauges\":" + gauges
                            + "}")
                    .getBytes(UTF_8);
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        return requests;
    }
}
