package dev.stillframe.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClientKey;
import dev.stillframe.core.reads.watch.WatchEvent;
import dev.stillframe.core.reads.watch.WatchRequest;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.server.http.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WatchClientTest {
    /** Clients add the two numbers. If the first came from a later reading of the clock, a pause between them would count as freshness. */
    @Test
    void aPauseAfterAnEventWasMadeDoesNotProlongItsFreshness() throws InterruptedException {
        var key = new ClientKey("app", new byte[0], false, false, false, List.of());
        var request = new WatchRequest(List.of(Request.read("shop", "get", new byte[0], null)), null, false);
        List<Reply> replies = new ArrayList<>();
        var shared = new Shared(null, null, null, null, null, null, null, null);
        var client = new WatchClient(shared, new Principal(key, null, _ -> true), request, true, false, replies::add);
        var event = new WatchEvent(List.of(), 1, "token", 2_000, 1_500_000);

        Thread.sleep(10);
        client.show(event);

        assertThat(new String(replies.getFirst().body(), UTF_8)).contains("\"sent_ms\":2,\"fresh_ms\":1500}");
    }
}
