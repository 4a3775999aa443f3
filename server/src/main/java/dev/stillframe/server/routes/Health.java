package dev.stillframe.server.routes;

import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.server.http.Reply;
import java.util.function.LongSupplier;

/** Whether the replica's thread still takes turns. Lanes answer from this, so they can say so when it does not. */
public final class Health {
    private static final long STUCK_SECONDS = 10;

    private final LongSupplier nanos;
    private volatile long aliveNanos;

    public Health(LongSupplier nanos) {
        this.nanos = nanos;
        this.aliveNanos = nanos.getAsLong();
    }

    /** The replica's thread calls this about once a second. */
    public void beat() {
        aliveNanos = nanos.getAsLong();
    }

    Reply reply() {
        return nanos.getAsLong() - aliveNanos < STUCK_SECONDS * 1_000_000_000
                ? Reply.OK
                : Reply.failure(
                        Code.UNAVAILABLE,
                        "this node's consensus has stood still for " + STUCK_SECONDS + " s: restart it");
    }
}
