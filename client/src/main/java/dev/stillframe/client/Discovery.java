package dev.stillframe.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.client.throttle.ReaderKeys;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Asks the cluster now and then which nodes it has, and which are readers. No call waits for that. */
final class Discovery {
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Nodes nodes;
    private final @Nullable String zone;
    private final Function<Address, CompletableFuture<JsonNode>> get;
    private long askAt = System.nanoTime();

    Discovery(Nodes nodes, @Nullable String zone, Function<Address, CompletableFuture<JsonNode>> get) {
        this.nodes = nodes;
        this.zone = zone;
        this.get = get;
    }

    /** Hears that a node is answering. */
    void reached(Address node) {
        if (isDue()) {
            var _ = get.apply(node).thenAccept(answer -> learn(node.url(), answer));
        }
    }

    private synchronized boolean isDue() {
        boolean due = System.nanoTime() - askAt >= 0;
        askAt = due ? System.nanoTime() + PERIOD_NANOS : askAt;
        return due;
    }

    /** A URL that the cluster does not list is a gateway's, and a client must not go round its gateway. */
    private void learn(URI asked, JsonNode answer) {
        List<Nodes.Listed> listed = new ArrayList<>();
        for (JsonNode node : answer.path("nodes")) {
            URI url = Address.base(node.path("url").asText());
            if (StillframeClient.isSafe(url)) {
                listed.add(new Nodes.Listed(
                        url,
                        node.path("reader").asBoolean(),
                        node.path("weight").asInt(1),
                        zone != null && zone.equals(node.path("zone").textValue())));
            }
        }
        if (listed.stream().anyMatch(node -> node.url().equals(asked))) {
            nodes.belongTo(answer.path("cluster").textValue());
            nodes.learn(listed);
            nodes.learn(ReaderKeys.of(answer));
        }
    }
}
