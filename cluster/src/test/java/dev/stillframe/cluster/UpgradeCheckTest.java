package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpgradeCheckTest {
    private static final String STATUS = "{\"role\":\"leader\",\"newest_cluster_version\":5,\"ready\":true}";

    @Test
    void itListsTheKeysThatTheUpgradeWouldRefuse(@TempDir Path dir) throws IOException {
        ClusterPlan plan = ClusterPlan.loopback(1, 1, 7000).withReaders(0);
        ClusterFolder old = plan.withFirstPort(FreePorts.find(plan.ports())).create(dir);
        ClientKeys.add(old, "reports", false, false, true, List.of());
        ClusterFolder present = ClusterFolder.open(dir);
        HttpServer node = earlierRelease(present.config());

        try {
            assertThat(UpgradeCheck.of(old).findings()).anyMatch(line -> line.contains("the keys [reports]"));
            assertThat(UpgradeCheck.of(present).findings()).noneMatch(line -> line.contains("the keys"));
        } finally {
            node.stop(0);
        }
    }

    private static HttpServer earlierRelease(ClusterConfig config) throws IOException {
        Member member = config.member(0);
        KeyReport keys = KeyReport.of(member, 0, false, config.clientKeys(), List.of());
        Map<String, byte[]> bodies = Map.of(
                "/v1/admin/status", STATUS.getBytes(UTF_8), KeyReport.PATH, KeyCheck.JSON.writeValueAsBytes(keys));
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), member.httpPort()), 0);
        server.createContext("/", exchange -> {
            byte[] body = bodies.get(exchange.getRequestURI().getPath());
            exchange.sendResponseHeaders(body == null ? 404 : 200, body == null ? -1 : body.length);
            if (body != null) {
                exchange.getResponseBody().write(body);
            }
            exchange.close();
        });
        server.start();
        return server;
    }
}
