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

    private Batching() {}

    /**
     * From the start of one poll to the next, for a lane that has lately had so many requests, on so many connections. A lane
     * that is one of several waits for a thinner load too, or the cost of their wake-ups would keep them all in use.
     */
    static long periodNanos(long requests, long spanNanos, int activeConnections, boolean oneOfSeveral) {
        long apartNanos = spanNanos / Math.max(1, requests);
        long wantedNanos = Math.clamp(WANTED_REQUESTS * apartNanos, USUAL_NANOS, 2 * USUAL_NANOS);
        long nanos = Math.min(wantedNanos, activeConnections / CONNECTIONS_PER_REQUEST * apartNanos);
        return (oneOfSeveral ? nanos : Math.min(nanos, USUAL_NANOS)) >= LEAST_REQUESTS * apartNanos ? nanos : 0;
    }
}
