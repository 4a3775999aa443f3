package dev.stillframe.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** One request that is under way. */
final class Flight {
    private final Exchange exchange;
    private final CompletableFuture<Reply> response;
    private final long waitMs;
    private final Runnable whenSilent;
    private final long startNanos = System.nanoTime();

    Flight(Exchange exchange, long waitMs, Runnable whenSilent) {
        this.exchange = exchange;
        this.response = exchange.reply();
        this.waitMs = waitMs;
        this.whenSilent = whenSilent;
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
            return new Attempt.Lost(exchange.abandon(), true, "no answer in " + waitMs + " ms");
        } catch (ExecutionException e) {
            return new Attempt.Lost(exchange.abandon(), false, String.valueOf(e.getCause()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return new Attempt.Lost(exchange.abandon(), false, "interrupted");
        } finally {
            abandon();
        }
    }

    private Reply whileArriving(long mostMs) throws InterruptedException, ExecutionException, TimeoutException {
        long calledMs = elapsedMs();
        for (long nextMs = remainingMs(); ; ) {
            try {
                return response.get(nextMs, TimeUnit.MILLISECONDS);
            } catch (TimeoutException e) {
                long silentMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - exchange.heardNanos());
                nextMs = Math.min(waitMs - silentMs, mostMs - (elapsedMs() - calledMs));
                if (nextMs <= 0) {
                    throw e;
                }
            }
        }
    }

    void abandon() {
        exchange.abandon();
    }

    static Attempt interpret(Reply response) {
        if (response.mismatch() != null) {
            return response.mismatch();
        }
        Attempt told = parse(response);
        boolean fromState = told.token() != null || told.equals(Attempt.Refused.NOT_RUN);
        return fromState && response.unconfirmed() != null ? response.unconfirmed() : told;
    }

    private static Attempt parse(Reply response) {
        try {
            JsonNode tree = Json.envelope(response.body());
            JsonNode error = tree.path("error");
            Token token = tokenOf(tree);
            boolean answers = tree.has("result") || tree.has("rows") || tree.has("changes");
            if (response.status() == 200 && answers && token != null) {
                return new Attempt.Answered(token, tree, response.body());
            }
            if (response.status() == 200 && !tree.path("ran").asBoolean(true)) {
                return Attempt.Refused.NOT_RUN;
            }
            if (response.isVerdict() && error.path("code").isTextual()) {
                return Attempt.Refused.of(error, token, response.status(), !response.direct());
            }
            return foreign(response);
        } catch (IOException | NumberFormatException e) {
            return foreign(response);
        }
    }

    static @Nullable Token tokenOf(JsonNode tree) {
        return tree.path("token").isTextual()
                ? new Token(
                        Long.parseLong(tree.path("frame").asText()),
                        tree.path("token").asText())
                : null;
    }

    /** Such as a gateway's error, which says nothing of what the node did. */
    private static Attempt foreign(Reply response) {
        return new Attempt.Lost(true, false, "status " + response.status() + " in a reply that is not a node's");
    }
}
