package dev.stillframe.history;

import dev.stillframe.history.probe.Argument;
import org.jspecify.annotations.Nullable;

/**
 * What a client sent.
 *
 * @param node the name of the node that it went to, such as {@code g0-r1}
 * @param cell the service, such as {@code cell-4}
 * @param token a token from an earlier answer in the same history. Any other counts as forged
 * @param consistency {@code frame}, {@code fresh} or {@code replicated}
 * @param deadlineMicros the time allowed, whether the client named it or took the default
 */
public record Call(
        String node,
        String cell,
        Argument argument,
        @Nullable String idempotencyKey,
        @Nullable String token,
        String consistency,
        long deadlineMicros,
        boolean proof) {

    /** One that asks for no proof. */
    public Call(
            String node,
            String cell,
            Argument argument,
            @Nullable String idempotencyKey,
            @Nullable String token,
            String consistency,
            long deadlineMicros) {
        this(node, cell, argument, idempotencyKey, token, consistency, deadlineMicros, false);
    }

    public Call withProof(boolean wanted) {
        return new Call(node, cell, argument, idempotencyKey, token, consistency, deadlineMicros, wanted);
    }

    /** Whether it must see every update that was acknowledged before it was sent. */
    public boolean isFresh() {
        return !consistency.equals("frame");
    }
}
