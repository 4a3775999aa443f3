package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdminClientTest {
    @Test
    void aCommandOutwaitsAMomentInWhichNoNodeIsReady(@TempDir Path dir) throws IOException {
        int port = FreePorts.find(2);
        ClusterFolder folder = ClusterPlan.loopback(1, 1, port).create(dir);
        var looks = new AtomicInteger();
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        server.createContext("/", exchange -> {
            byte[] body = "{\"id\":\"g0-r0\",\"role\":\"leader\"}".getBytes(UTF_8);
            boolean unready = exchange.getRequestURI().getPath().equals("/v1/ready") && looks.incrementAndGet() <= 2;
            exchange.sendResponseHeaders(unready ? 503 : 200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        try (var admin = new AdminClient(folder)) {
            assertThat(admin.anyReady(folder.config().members()).id()).isEqualTo("g0-r0");
        } finally {
            server.stop(0);
        }
    }

    /** A backup would save that node's group under this one's name, and an election would be forced on it. */
    @ParameterizedTest
    @CsvSource({"g0-r0, false", "g1-r0, true"})
    void aNodeIsDownIfAnotherAnswersAtItsAddress(String answering, boolean down, @TempDir Path dir) throws IOException {
        ClusterPlan plan = ClusterPlan.loopback(2, 1, 7000).withReaders(0);
        ClusterFolder folder = plan.withFirstPort(FreePorts.find(plan.ports())).create(dir);
        int port = folder.config().url(folder.config().member(0)).getPort();
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        server.createContext("/", exchange -> {
            byte[] body =
                    "{\"id\":\"%s\",\"role\":\"leader\"}".formatted(answering).getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        try (var admin = new AdminClient(folder)) {
            assertThat(admin.status(0).isDown()).isEqualTo(down);
            assertThat(catchThrowable(() -> admin.forceElection(0)) != null)
                    .as("a forced election is refused")
                    .isEqualTo(down);
        } finally {
            server.stop(0);
        }
    }
}
