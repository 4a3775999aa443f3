package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.stillframe.core.base.cluster.Version;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands in a folder that has missed the cluster's upgrade. Only the first of its two nodes answers. */
class RisenClusterTest {
    private ClusterFolder folder;

    @BeforeEach
    void create(@TempDir Path dir) {
        ClusterPlan plan = ClusterPlan.loopback(1, 1, 7000).withReaders(1);
        folder = plan.withFirstPort(FreePorts.find(plan.ports())).create(dir);
    }

    @Test
    void aRepeatedUpgradeWaitsForNoNode() throws IOException {
        HttpServer node = nodeAt(Version.NEWEST);
        try {
            assertThat(Upgrade.run(folder, new Upgrade.Consent(Set.of(), false), new Watch(Duration.ZERO, _ -> {})))
                    .isFalse();
        } finally {
            node.stop(0);
        }
    }

    @Test
    void aCommandThatDoesNotKnowTheVersionGoesNoFurther() throws IOException {
        HttpServer node = nodeAt(Version.NEWEST + 1);
        try {
            assertThatThrownBy(() -> StaleFile.mend(folder)).isInstanceOf(UnknownVersionException.class);
            assertThat(StaleFile.view(folder)).isEqualTo(folder);
        } finally {
            node.stop(0);
        }
    }

    private HttpServer nodeAt(int version) throws IOException {
        String status = "{\"role\":\"leader\",\"ready\":true,\"newest_cluster_version\":%d,\"cluster_version\":%d}"
                .formatted(version, version);
        String roster = new String(folder.config().roster().toBytes(), UTF_8)
                .replace("version = " + Version.NEWEST, "version = " + version);
        int port = folder.config().member(0).httpPort();
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        server.createContext("/", exchange -> {
            String path = exchange.getRequestURI().getPath();
            byte[] body = (path.endsWith("known-roster") ? roster : status).getBytes(UTF_8);
            exchange.sendResponseHeaders(path.equals(KeyExchange.PATH) ? 404 : 200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        return server;
    }
}
