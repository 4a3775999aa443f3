package dev.stillframe.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One request that is under way. */
final class Flight {
    /** A node puts this on every refusal. Without it, a failure may be a gateway's, made after the node had acted. */
    private static final String VERDICT = "Stillframe-Verdict";

    /** A node names its own URL in this on every refusal. It is for one hop, so a proxy drops it. */
    private static final String KEEP_ALIVE = "Keep-Alive";

    private final CompletableFuture<HttpResponse<String>> response;
    private final GatedBody body;
    private final long waitMs;
    private final Runnable whenSilent;
    private final long startNanos = System.nanoTime();

    /** When it began, or the last part of its answer came. */
    private final AtomicLong heardNanos;

    Flight(
            CompletableFuture<HttpResponse<String>> response,
            GatedBody body,
            long waitMs,
            AtomicLong heardNanos,
            Runnable whenSilent) {
        this.whenSilent = whenSilent;
        this.response = response;
        this.body = body;
        this.waitMs = waitMs;
        this.heardNanos = heardNanos;
    }

    long elapsedMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    long remainingMs() {
        return Math.max(0, waitMs - elapsedMs());
    }

    boolean hasEnded() {
        return response.isDone();
    }

    /** Waits until this or another has ended, or for some time. An interrupt ends the wait, and stays set. */
    void awaitEither(Flight other, long mostMs) {
        try {
            CompletableFuture.anyOf(response, other.response).get(mostMs, TimeUnit.MILLISECONDS);
        } catch (TimeoutException | ExecutionException _) {
            // The caller asks each how it stands.
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /**
     * An interrupt ends the attempt, and stays set.
     *
     * @param mostMs how much longer it may wait for an answer that keeps arriving
     */
    Attempt await(long mostMs) {
        try {
            return interpret(whileArriving(mostMs));
        } catch (TimeoutException e) {
            whenSilent.run();
            return new Attempt.Lost(body.close(), true, "no answer in " + waitMs + " ms");
        } catch (ExecutionException e) {
            return new Attempt.Lost(body.close(), false, String.valueOf(e.getCause()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return new Attempt.Lost(body.close(), false, "interrupted");
        } finally {
            abandon();
        }
    }

    private HttpResponse<String> whileArriving(long mostMs)
            throws InterruptedException, ExecutionException, TimeoutException {
        long calledMs = elapsedMs();
        for (long nextMs = remainingMs(); ; ) {
            try {
                return response.get(nextMs, TimeUnit.MILLISECONDS);
            } catch (TimeoutException e) {
                long silentMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - heardNanos.get());
                nextMs = Math.min(waitMs - silentMs, mostMs - (elapsedMs() - calledMs));
                if (nextMs <= 0) {
                    throw e;
                }
            }
        }
    }

    void abandon() {
        response.cancel(true);
    }

    private static Attempt interpret(HttpResponse<String> response) {
        try {
            JsonNode tree = Json.MAPPER.readTree(Json.parsable(response.body()));
            JsonNode error = tree.path("error");
            Token token = tokenOf(tree);
            boolean answers = tree.has("result") || tree.has("rows") || tree.has("changes");
            if (response.statusCode() == 200 && answers && token != null) {
                return new Attempt.Answered(token, tree, response.body());
            }
            if (response.statusCode() == 200 && !tree.path("ran").asBoolean(true)) {
                return Attempt.Refused.NOT_RUN;
            }
            if (response.headers().firstValue(VERDICT).isPresent()
                    && error.path("code").isTextual()) {
                return new Attempt.Refused(
                        Code.of(error.path("code").asText()),
                        error.path("message").asText(),
                        token,
                        response.statusCode(),
                        !isDirect(response));
            }
            return foreign(response);
        } catch (JsonProcessingException | NumberFormatException e) {
            return foreign(response);
        }
    }

    /** A proxy that passes on every header still has another address than the node's. */
    private static boolean isDirect(HttpResponse<String> response) {
        URI asked = response.uri();
        String host = asked.getHost().toLowerCase(Locale.ROOT);
        int port = asked.getPort() >= 0 ? asked.getPort() : asked.getScheme().equals("https") ? 443 : 80;
        String own = "node=\"" + asked.getScheme() + "://" + host + ":" + port + "\"";
        return response.headers().allValues(KEEP_ALIVE).stream()
                .anyMatch(named -> byNumber(named.toLowerCase(Locale.ROOT)).equals(byNumber(own)));
    }

    private static String byNumber(String url) {
        return url.replace("//localhost:", "//127.0.0.1:");
    }

    private static @Nullable Token tokenOf(JsonNode tree) {
        return tree.path("token").isTextual()
                ? new Token(
                        Long.parseLong(tree.path("frame").asText()),
                        tree.path("token").asText())
                : null;
    }

    /** Such as a gateway's error, which says nothing of what the node did. */
    private static Attempt foreign(HttpResponse<String> response) {
        return new Attempt.Lost(true, false, "status " + response.statusCode() + " in a reply that is not a node's");
    }
}
