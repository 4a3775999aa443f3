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

    /** Up to here, one read in a hundred waits for about fifteen others. */
    private static final double TARGET_BUSY = 0.8;

    private static final double FULL = 0.97;

    /** Of one lane. Less work than this gives the compilers too little to do for their rest to mean anything. */
    private static final double LOADED = 0.25;

    private final int lanes;
    private final Compilers compilers;
    private volatile int count;

    /**
     * Cold code counts its calls and branches in memory that all lanes share, so several lanes serve hardly more than one,
     * and take the compilers' cores. Half of the lanes therefore stay out until the compilers have once rested under load.
     * Two may always run, since code that has never met another lane at a counter is compiled again when it does.
     */
    private boolean cold = true;

    private long reviewedNanos;
    private long neededNanos;
    private long busyNanos;
    private long fullSinceNanos;
    private long lastFullNanos;

    LanesInUse(int lanes, Compilers compilers, long nowNanos) {
        this.lanes = lanes;
        this.compilers = compilers;
        this.count = 1;
        this.reviewedNanos = nowNanos;
        this.neededNanos = nowNanos;
        this.fullSinceNanos = nowNanos;
        this.lastFullNanos = nowNanos;
    }

    int count() {
        return count;
    }

    synchronized void report(long laneBusyNanos, long spanNanos, long nowNanos) {
        busyNanos += laneBusyNanos;
        if (laneBusyNanos >= FULL * spanNanos) {
            callIn(spanNanos, nowNanos);
        }
        if (nowNanos - reviewedNanos >= REVIEW_NANOS) {
            if (cold && busyNanos < LOADED * (nowNanos - reviewedNanos)) {
                compilers.watchFrom(nowNanos);
            }
            cold = cold && !compilers.haveRested(nowNanos);
            int needed = (int) Math.ceil(busyNanos / TARGET_BUSY / (nowNanos - reviewedNanos));
            if (needed >= count || nowNanos - neededNanos >= KEPT_NANOS) {
                use(needed, nowNanos);
            }
            reviewedNanos = nowNanos;
            busyNanos = 0;
        }
    }

    /**
     * One round of full reports is usually a pause of the collector. In the second each full lane calls in another, in the
     * third two, and so on, so that a surge soon has them all.
     */
    private void callIn(long spanNanos, long nowNanos) {
        if (nowNanos - spanNanos - lastFullNanos > 0) {
            fullSinceNanos = nowNanos - Math.min(spanNanos, 2 * REPORT_NANOS);
        }
        lastFullNanos = nowNanos;
        long more = (nowNanos - fullSinceNanos) / REPORT_NANOS - 1;
        if (more > 0) {
            use(count + more, nowNanos);
        }
    }

    private void use(long needed, long nowNanos) {
        count = Math.clamp(needed, 1, cold && lanes > 2 ? Math.ceilDiv(lanes, 2) : lanes);
        neededNanos = nowNanos;
    }
}
