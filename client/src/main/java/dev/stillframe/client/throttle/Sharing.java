package dev.stillframe.client.throttle;

/**
 * When a client opens a connection of HTTP/2 to one address, for its reads or its updates to share. No call waits for that: each goes
 * by a connection of its own until a shared one is ready and has room (journal/shared-connections.md).
 */
public final class Sharing {
    /** Each has connections of its own, since an update must not wait for the node to gather reads. */
    public enum Calls {
        /** Fewer callers that never pause are faster on connections of their own, and would save the node little. */
        READS(32),

        /** They are slow enough to lose nothing by it, and any stall makes them many at once. */
        UPDATES(8);

        private final int least;

        Calls(int least) {
            this.least = least;
        }
    }

    /** A longer request would hold up the others on a slow link. */
    public static final int MOST_REQUEST_BYTES = 8 << 10;

    public static final int MOST_CALLS_PER_CONNECTION = 256;

    /** A connection takes no more calls once one is given up on it, if it has said nothing for this long though it was asked. */
    public static final long SILENCE_NANOS = 500_000_000;

    /** Another opens long before the last is full. Otherwise a slow node would also get a handshake for each further call. */
    private static final int CALLS_PER_CONNECTION = 96;

    private static final int MOST_CONNECTIONS = 32;
    private static final long SPACING_NANOS = 20_000_000;
    private static final long FIRST_PAUSE_NANOS = 1_000_000_000;
    private static final long LONGEST_PAUSE_NANOS = 600_000_000_000L;

    private final Calls calls;
    private boolean opening;
    private long pauseNanos = FIRST_PAUSE_NANOS;
    private long notBeforeNanos;

    public Sharing(Calls calls, long nowNanos) {
        this.calls = calls;
        notBeforeNanos = nowNanos;
    }

    /** Whether to open one now. If so, {@link #opened} or {@link #failed} must follow. */
    public boolean takeTurn(int underWay, int connections, long nowNanos) {
        boolean due = underWay >= calls.least + connections * CALLS_PER_CONNECTION
                && connections < MOST_CONNECTIONS
                && isAtRest(nowNanos);
        opening |= due;
        return due;
    }

    public void opened(long nowNanos) {
        opening = false;
        pauseNanos = FIRST_PAUSE_NANOS;
        notBeforeNanos = nowNanos + SPACING_NANOS;
    }

    /** The address may be that of a node of an earlier release, or of a proxy that speaks only HTTP/1.1. */
    public void failed(long nowNanos) {
        opening = false;
        notBeforeNanos = nowNanos + pauseNanos;
        pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
    }

    /** Whether it is neither opening one, nor pausing after that. */
    public boolean isAtRest(long nowNanos) {
        return !opening && nowNanos - notBeforeNanos >= 0;
    }
}
