package dev.stillframe.client;

import static dev.stillframe.client.MockNode.refuse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.net.httpserver.HttpServer;
import dev.stillframe.client.MockNode.Step;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node whose group has no leader refuses an update only when its time is up, and that refusal must still count. */
class NoLeaderTest {
    private static final Step BAD = refuse(400, "bad_request", "no such field");

    @Test
    void theTimeThatATicketTookIsNotPromisedToTheNode() throws IOException {
        try (var node = new MockNode(HttpServer.create(), BAD);
                var client = StillframeClient.builder(node.url()).build()) {
            node.ticketMs = 200;
            assertThat(update(client, 1_000)).isEqualTo(Code.BAD_REQUEST);
            assertThat(allowedMs(node)).singleElement().matches(ms -> ms <= 720);
        }
    }

    @Test
    void noRetryIsTooShortForItsRefusalToReturn() throws IOException {
        Step late = exchange -> {
            Thread.sleep(750);
            refuse("unavailable").run(exchange);
        };
        try (var node = new MockNode(HttpServer.create(), late);
                var client = StillframeClient.builder(node.url()).build()) {
            update(client, 1_000);
            assertThat(node.seen).hasSize(1);
        }
    }

    @Test
    void aNodeThatCouldNotReadAHeadIsNotTakenForAProxy() throws IOException {
        Step unread = exchange -> {
            exchange.getResponseHeaders().remove("Keep-Alive");
            refuse(431, "bad_request", "the headers are too large").run(exchange);
        };
        try (var node = new MockNode(HttpServer.create(), unread, unread, BAD);
                var client = StillframeClient.builder(node.url()).build()) {
            assertThat(List.of(update(client, 5_000), update(client, 5_000))).containsOnly(Code.BAD_REQUEST);
            assertThat(node.seen)
                    .extracting(MockNode.Seen::path)
                    .containsExactly("/v1/update/kv/add", "/v1/settle/kv/add", "/v1/update/kv/add");
        }
    }

    private static Code update(StillframeClient client, long deadlineMs) {
        Options options = Options.DEFAULT.withDeadline(Duration.ofMillis(deadlineMs));
        return catchThrowableOfType(CallException.class, () -> client.update("kv", "add", 5, Integer.class, options))
                .code();
    }

    private static List<Integer> allowedMs(MockNode node) {
        return node.seen.stream()
                .map(seen -> Integer.valueOf(seen.header("Stillframe-Deadline-Ms")))
                .toList();
    }
}
