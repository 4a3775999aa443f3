package dev.stillframe.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.stillframe.client.MockNode.Step;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An answer that keeps arriving is not given up, though it takes longer than any attempt is allowed. */
class SlowAnswerTest {
    private static final int PARTS = 120;

    @Test
    void byAFollower() throws IOException {
        try (var node = new MockNode(
                        HttpServer.create(), slowly("\"changes\":[{\"shard\":\"s\",\"key\":1,\"value\":2}]"));
                var client = StillframeClient.builder(node.url()).build()) {
            assertThat(client.follow("s", "t", Integer.class, Integer.class, "t1")
                            .next()
                            .changes())
                    .hasSize(1);
        }
    }

    @Test
    void byACallWithTimeLeft() throws IOException {
        Options patient = Options.DEFAULT.withDeadline(Duration.ofSeconds(60));
        try (var node = new MockNode(HttpServer.create(), slowly("\"result\":7"));
                var client = StillframeClient.builder(node.url()).build()) {
            assertThat(client.update("s", "m", null, Integer.class, patient).result())
                    .isEqualTo(7);
        }
    }

    private static Step slowly(String field) {
        return exchange -> {
            exchange.sendResponseHeaders(200, 0);
            for (int i = 0; i < PARTS; i++) {
                exchange.getResponseBody().write(' ');
                exchange.getResponseBody().flush();
                Thread.sleep(50);
            }
            exchange.getResponseBody().write(("{" + field + ",\"frame\":\"5\",\"token\":\"t5\"}").getBytes(UTF_8));
            exchange.close();
        };
    }
}
