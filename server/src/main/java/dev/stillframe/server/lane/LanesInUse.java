package dev.stillframe.server.lane;

/**
 * How many lanes the node's clients are gathered on. A lane that sleeps between reads pays for a wake-up and cold caches
 * on each, so a few busy lanes cost far less than many idle ones (journal/lanes.md). Any lane's thread may call this.
 */
final class LanesInUse {
    /** A lane reports about this often, unless it sleeps. */
    static final long REPORT_NANOS = 20_000_000;

    private static final long REVIEW_NANOS = 250_000_000;

    /** Each change moves connections, so a lane stays in use for this long after it was last needed. */
    private static final long KEPT_NANOS = 750_000_000;

    /** Up to here, one read in a hundred waits for about ten others. */
    private static final double TARGET_BUSY = 0.7;

    private static final double FULL = 0.97;

    private final int lanes;
    private volatile int count;
    private long reviewedNanos;
    private long neededNanos;
    private long busyNanos;

    /** All are in use at first, since cold code is slow. */
    LanesInUse(int lanes, long nowNanos) {
        this.lanes = lanes;
        this.count = lanes;
        this.reviewedNanos = nowNanos;
        this.neededNanos = nowNanos;
    }

    int count() {
        return count;
    }

    /** Each full lane calls in another at once, so under a surge their number doubles with each round of reports. */
    synchronized void report(long laneBusyNanos, long spanNanos, long nowNanos) {
        busyNanos += laneBusyNanos;
        if (laneBusyNanos >= FULL * spanNanos) {
            use(count + 1, nowNanos);
        }
        if (nowNanos - reviewedNanos >= REVIEW_NANOS) {
            int needed = (int) Math.ceil(busyNanos / TARGET_BUSY / (nowNanos - reviewedNanos));
            if (needed >= count || nowNanos - neededNanos >= KEPT_NANOS) {
                use(needed, nowNanos);
            }
            reviewedNanos = nowNanos;
            busyNanos = 0;
        }
    }

    private void use(int needed, long nowNanos) {
        count = Math.clamp(needed, 1, lanes);
        neededNanos = nowNanos;
    }
}
