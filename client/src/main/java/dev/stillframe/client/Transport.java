package dev.stillframe.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes single attempts over HTTP. */
final class Transport implements AutoCloseable {
    /** A request never leaves this long after its time has ended, as it would if the machine slept while it connected. */
    private static final long OVERDUE_MS = 1_000;

    private final Connections connections = new Connections();
    private final @Nullable Authority tls;

    Transport(@Nullable Authority tls) {
        this.tls = tls;
    }

    /** With no argument it is a GET. */
    Flight begin(HttpRequest.Builder request, byte @Nullable [] argument, long waitMs, long mostMs) {
        var clock = new Stopwatch();
        Supplier<HttpRequest> head = () -> {
            long leftMs = Math.min(waitMs, mostMs - clock.elapsedMs());
            return withDeadline(request, leftMs);
        };
        return new Flight(
                start(head, argument, new Exchange(() -> clock.elapsedMs() - OVERDUE_MS > mostMs)),
                waitMs,
                connections::wasSilent);
    }

    /** Returns how the stream failed. It has a connection of its own. */
    Attempt listen(WatchStream stream, HttpRequest.Builder request, long waitMs) {
        return stream.run(withDeadline(request, waitMs), tls, waitMs);
    }

    /** The node gets less than we wait, so that its own account of a delay can still reach us. */
    private static HttpRequest withDeadline(HttpRequest.Builder request, long waitMs) {
        return request.setHeader("Stillframe-Deadline-Ms", Long.toString(Math.max(1, waitMs - waitMs / 10)))
                .build();
    }

    /** Gives up after a second. */
    CompletableFuture<JsonNode> get(HttpRequest.Builder request) {
        Exchange exchange = start(request::build, null, new Exchange());
        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(exchange::abandon);
        return exchange.reply().thenApply(answer -> {
            try {
                return Json.MAPPER.readTree(answer.body());
            } catch (JsonProcessingException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private Exchange start(Supplier<HttpRequest> head, byte @Nullable [] body, Exchange exchange) {
        exchange.start(connections, tls, head, body);
        return exchange;
    }

    @Override
    public void close() {
        connections.close();
    }
}
