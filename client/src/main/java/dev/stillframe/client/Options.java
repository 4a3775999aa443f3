package dev.stillframe.client;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How to make one call. Start from {@link #DEFAULT}.
 *
 * @param deadline the time for all attempts together
 * @param idempotencyKey an update's key, or null for a new one
 * @param traceparent the W3C trace context that the call belongs to
 */
public record Options(
        Duration deadline,
        Consistency consistency,
        @Nullable String idempotencyKey,
        boolean proof,
        boolean trace,
        @Nullable String traceparent) {

    /** Half the time for which a cluster keeps idempotency keys by default. A later retry could run an update twice. */
    static final Duration MAX_DEADLINE = Duration.ofMinutes(5);

    public static final Options DEFAULT =
            new Options(Duration.ofSeconds(10), Consistency.FRAME, null, false, false, null);

    public Options {
        if (!deadline.isPositive() || deadline.compareTo(MAX_DEADLINE) > 0) {
            throw new IllegalArgumentException("a deadline is above zero and 5 minutes at most, not " + deadline);
        }
        if (idempotencyKey != null && !StandardCharsets.UTF_8.newEncoder().canEncode(idempotencyKey)) {
            throw new IllegalArgumentException("the idempotency key has half a surrogate pair");
        }
    }

    void requireFit(boolean update) {
        if (update && (proof || consistency == Consistency.REPLICATED)) {
            throw new IllegalArgumentException("a proof and REPLICATED are for reads only");
        }
        if (!update && idempotencyKey != null) {
            throw new IllegalArgumentException("an idempotency key is for updates only");
        }
    }

    public Options withDeadline(Duration deadline) {
        return new Options(deadline, consistency, idempotencyKey, proof, trace, traceparent);
    }

    /** For reads only. */
    public Options withConsistency(Consistency consistency) {
        return new Options(deadline, consistency, idempotencyKey, proof, trace, traceparent);
    }

    /** For updates only. */
    public Options withIdempotencyKey(String idempotencyKey) {
        return new Options(deadline, consistency, idempotencyKey, proof, trace, traceparent);
    }

    /** For reads only. */
    public Options withProof() {
        return new Options(deadline, consistency, idempotencyKey, true, trace, traceparent);
    }

    public Options withTrace() {
        return new Options(deadline, consistency, idempotencyKey, proof, true, traceparent);
    }

    public Options withTraceparent(String traceparent) {
        return new Options(deadline, consistency, idempotencyKey, proof, trace, traceparent);
    }
}
