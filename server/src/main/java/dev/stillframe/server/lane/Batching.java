package dev.stillframe.server.lane;

/**
 * How long a busy lane lets requests gather between polls. A wake-up costs about as much as a third of a page, and a
 * lane that is half busy would pay for one on every other request (journal/lanes.md).
 */
final class Batching {
    private static final long USUAL_NANOS = 1_000_000;

    /** A lane that gets fewer requests than this in the usual time waits for them, up to twice as long. */
    private static final int WANTED_REQUESTS = 16;

    /** With fewer in the usual time, a batch saves too little to be worth a wait. */
    private static final int LEAST_REQUESTS = 4;

    /**
     * A client may wait for each reply before it sends again, and then any delay lowers its rate. So a batch holds up at
     * most one of this many connections.
     */
    private static final int CONNECTIONS_PER_REQUEST = 8;

    /** Shared connections pause for this long at most. No update waits for that, and their replies leave together too. */
    private static final long SHARED_NANOS = 4_000_000;

    /** As for connections. These callers are counted by the most calls at once, which under a steady load is about two batches. */
    private static final int SHARERS_PER_REQUEST = 2;

    private Batching() {}

    /** How long shared connections gather, on a lane that has lately had so many reads by them, from so many callers. */
    static long sharedPeriodNanos(long reads, long spanNanos, int sharers) {
        long apartNanos = spanNanos / Math.max(1, reads);
        long nanos = Math.min(SHARED_NANOS, sharers / SHARERS_PER_REQUEST * apartNanos);
        return nanos >= LEAST_REQUESTS * apartNanos ? nanos : 0;
    }

    /**
     * From the start of one poll to the next, for a lane that has lately had so many reads, on so many connections of HTTP/1.1. A lane
     * that is one of several waits for a thinner load too, or the cost of their wake-ups would keep them all in use.
     */
    static long periodNanos(long requests, long spanNanos, int activeConnections, boolean oneOfSeveral) {
        long apartNanos = spanNanos / Math.max(1, requests);
        long wantedNanos = Math.clamp(WANTED_REQUESTS * apartNanos, USUAL_NANOS, 2 * USUAL_NANOS);
        long nanos = Math.min(wantedNanos, activeConnections / CONNECTIONS_PER_REQUEST * apartNanos);
        return (oneOfSeveral ? nanos : Math.min(nanos, USUAL_NANOS)) >= LEAST_REQUESTS * apartNanos ? nanos : 0;
    }
}
