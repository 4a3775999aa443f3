package dev.stillframe.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Makes single attempts over HTTP. */
final class Transport implements AutoCloseable {
    private static final long MAX_ANSWER_BYTES = 256 << 20;
    private static final BodyHandler<String> TEXT =
            HttpResponse.BodyHandlers.limiting(HttpResponse.BodyHandlers.ofString(), MAX_ANSWER_BYTES);

    private final Connections connections;

    Transport(@Nullable SSLContext tls) {
        this.connections = new Connections(tls);
    }

    /** With no argument it is a GET. */
    Flight begin(HttpRequest.Builder request, byte @Nullable [] argument, long waitMs) {
        GatedBody body = new GatedBody(argument == null ? new byte[0] : argument);
        // A request's own timeout would stop counting once the answer's head has arrived.
        var heardNanos = new AtomicLong(System.nanoTime());
        HttpClient pool = connections.current();
        var response = pool.sendAsync(
                (argument == null ? request.GET() : request.POST(body)).build(),
                head -> new Arrival(TEXT.apply(head), heardNanos));
        return new Flight(response, body, waitMs, heardNanos, () -> connections.wasSilent(pool));
    }

    /** Gives up soon, since closing the client waits for it. */
    CompletableFuture<JsonNode> get(HttpRequest.Builder request) {
        CompletableFuture<HttpResponse<String>> response = connections.current().sendAsync(request.build(), TEXT);
        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(() -> response.cancel(true));
        return response.thenApply(answer -> {
            try {
                return Json.MAPPER.readTree(answer.body());
            } catch (JsonProcessingException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    @Override
    public void close() {
        connections.close();
    }
}
