package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.stillframe.core.base.cluster.Topology;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldDiskTest {
    private final List<String> evictions = new CopyOnWriteArrayList<>();
    private volatile boolean mended;

    @Test
    void noGroupStoresARecordWhileAnotherNeedsTheDisk(@TempDir Path dir) throws IOException {
        ClusterPlan plan = ClusterPlan.loopback(2, 3, 7000).withSharedNodes(3).withReaders(0);
        ClusterFolder folder = plan.withFirstPort(FreePorts.find(plan.ports())).create(dir);
        Topology topology = folder.config().topology();
        List<Member> nodes = folder.config().processes();
        List<HttpServer> servers = new ArrayList<>();
        try (var admin = new AdminClient(folder)) {
            servers.add(node(nodes.get(0).httpPort(), true));
            servers.add(node(nodes.get(1).httpPort(), false));
            var disk = new OldDisk(admin, folder.config(), topology, nodes.get(2));

            assertThatThrownBy(() -> disk.evict(false)).hasMessageContaining("latest updates of g1");
            assertThat(evictions).isEmpty();

            mended = true;
            disk.evict(false);
            assertThat(evictions).hasSize(2);
        } finally {
            servers.forEach(server -> server.stop(0));
        }
    }

    private HttpServer node(int port, boolean sound) throws IOException {
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        server.createContext("/", exchange -> {
            String asked = exchange.getRequestURI().toString();
            if (asked.contains("/evict")) {
                evictions.add(asked);
            }
            boolean ready = sound || mended || !asked.contains("g1-");
            byte[] body =
                    "{\"role\":\"follower\",\"ready\":%b}".formatted(ready).getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        return server;
    }
}
