package dev.stillframe.server.site;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.Member;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForwarderTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            order 1+1% | order 1+1%
            caf%C3%A9 | caf%C3%A9
            café | {"error":{"code":"bad_request","message":"Idempotency-key must be printable ASCII"}}
            """)
    void anIdempotencyKeyArrivesAsItWasSentOrIsRefused(String key, String heard) throws IOException {
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        node.createContext("/", exchange -> {
            try (exchange) {
                byte[] echo =
                        exchange.getRequestHeaders().getFirst("Idempotency-Key").getBytes(ISO_8859_1);
                exchange.sendResponseHeaders(200, echo.length);
                exchange.getResponseBody().write(echo);
            }
        });
        node.start();
        var member = new Member(0, "g0-r0", "127.0.0.1", node.getAddress().getPort(), 1, null, new byte[32], List.of());
        var config = new ClusterConfig(new Topology(1, 1), false, Limits.DEFAULTS, List.of(member), List.of());

        try (var forwarder = new Forwarder(config)) {
            byte[] body = forwarder
                    .forward(
                            "/v1/update/a/b",
                            Headers.of("Idempotency-Key", key),
                            InputStream.nullInputStream(),
                            OutputStream::nullOutputStream)
                    .body();
            assertThat(new String(body, ISO_8859_1)).isEqualTo(heard);
        } finally {
            node.stop(0);
        }
    }
}
