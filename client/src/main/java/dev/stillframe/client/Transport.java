package dev.stillframe.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Makes single attempts over HTTP. */
final class Transport implements AutoCloseable {
    private final Connections connections = new Connections();
    private final @Nullable SSLContext tls;

    Transport(@Nullable SSLContext tls) {
        this.tls = tls;
    }

    /** With no argument it is a GET. */
    Flight begin(HttpRequest.Builder request, byte @Nullable [] argument, long waitMs) {
        return new Flight(start(request.build(), argument), waitMs, connections::wasSilent);
    }

    /** Gives up after a second. */
    CompletableFuture<JsonNode> get(HttpRequest.Builder request) {
        Exchange exchange = start(request.build(), null);
        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(exchange::abandon);
        return exchange.reply().thenApply(answer -> {
            try {
                return Json.MAPPER.readTree(answer.body());
            } catch (JsonProcessingException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private Exchange start(HttpRequest head, byte @Nullable [] body) {
        var exchange = new Exchange();
        Thread.startVirtualThread(() -> exchange.run(connections, tls, head, body));
        return exchange;
    }

    @Override
    public void close() {
        connections.close();
    }
}
