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

    private static final double FULL = 0.95;

    /** Of one lane. Less work than this gives the compilers too little to do for their rest to mean anything. */
    private static final double LOADED = 0.25;

    /** A load that has outgrown three doublings in a row is a surge, and waits for no more of them. */
    private static final int SURGE_ROUNDS = 5;

    private static final int MOST_COLD = 3;
    /** Compilers that have a queue keep at least one core busy. */
    private static final double CAUGHT_UP_CORES = 0.75;

    /** They may never rest, as when deployments follow each other. */
    private static final int MOST_BUSY_SPANS = 30;

    /** Clients take about this long to give a returning reader its whole share. */
    private static final long ARRIVAL_NANOS = 8_000_000_000L;

    private final int lanes;
    private final Compilers compilers;
    private volatile int count;

    /**
     * Cold code counts its calls and branches in memory that all lanes share, so several lanes serve hardly more than one,
     * and take the compilers' cores. Most lanes therefore stay out until the compilers have once caught up under load.
     * Two may always run, since code that has never met another lane at a counter is compiled again when it does.
     */
    private boolean cold = true;

    private long spreadUntilNanos;
    private long reviewedNanos;
    private long neededNanos;
    private long busyNanos;
    private long roundBeganNanos;
    private long roundBusyNanos;
    private long roundSpanNanos;
    private int fullRounds;

    LanesInUse(int lanes, Compilers compilers, long nowNanos) {
        this.lanes = lanes;
        this.compilers = compilers;
        this.count = 1;
        this.spreadUntilNanos = nowNanos;
        this.reviewedNanos = nowNanos;
        this.neededNanos = nowNanos;
        this.roundBeganNanos = nowNanos;
    }

    int count() {
        return count;
    }

    /**
     * Keeps half of the lanes in use for a reader's first clients. A stall of another reader sends it their whole load at once, with a
     * handshake for each connection and on code that is being compiled again, and one lane's queue would be full before more had come.
     */
    synchronized void expectClients(long nowNanos) {
        spreadUntilNanos = nowNanos + ARRIVAL_NANOS;
        use(count, nowNanos);
    }

    synchronized void report(long laneBusyNanos, long spanNanos, long nowNanos) {
        busyNanos += laneBusyNanos;
        // A lane that has just been called in reports its long sleep, which says nothing of this round.
        if (spanNanos - laneBusyNanos < 2 * REPORT_NANOS) {
            roundBusyNanos += laneBusyNanos;
            roundSpanNanos += spanNanos;
        }
        if (nowNanos - roundBeganNanos >= REPORT_NANOS) {
            endRound(nowNanos);
        }
        if (nowNanos - reviewedNanos >= REVIEW_NANOS) {
            if (cold && busyNanos < LOADED * (nowNanos - reviewedNanos)) {
                compilers.watchFrom(nowNanos);
            }
            cold = cold && !compilers.haveRested(CAUGHT_UP_CORES, nowNanos) && compilers.busySpans() < MOST_BUSY_SPANS;
            int needed = (int) Math.ceil(busyNanos / TARGET_BUSY / (nowNanos - reviewedNanos));
            if (needed >= count || nowNanos - neededNanos >= KEPT_NANOS) {
                use(needed, nowNanos);
            }
            reviewedNanos = nowNanos;
            busyNanos = 0;
        }
    }

    /**
     * One full round is usually a pause of the collector, and one full lane among easy ones has usually lost its core for a moment.
     * From the second round in which all are full, their number doubles, and a surge gets them all.
     */
    private void endRound(long nowNanos) {
        fullRounds = roundBusyNanos > FULL * roundSpanNanos ? fullRounds + 1 : 0;
        if (fullRounds > 1) {
            int before = count;
            use(fullRounds < SURGE_ROUNDS ? 2L * count : lanes, nowNanos);
            // Lanes that were full while they could not grow say nothing of how many are needed.
            fullRounds = count > before ? fullRounds : 1;
        }
        roundBeganNanos = nowNanos;
        roundBusyNanos = 0;
        roundSpanNanos = 0;
    }

    private void use(long needed, long nowNanos) {
        long wanted = Math.max(needed, nowNanos - spreadUntilNanos < 0 ? lanes / 2 : 1);
        count = Math.clamp(wanted, 1, cold && lanes > 2 ? Math.min(Math.ceilDiv(lanes, 2), MOST_COLD) : lanes);
        neededNanos = nowNanos;
    }
}
