package dev.stillframe.server;

/**
 * Keeps a voter that has just started in a busy cluster from calling itself ready while it uses nearly all of its cores. It is then still
 * compiling, and could not take over from the node that a rolling restart would stop next. For the replica's thread.
 */
final class Headroom {
    private static final double FULL = 0.7;

    /** An idle group makes four. */
    private static final int BUSY_BLOCKS_PER_SECOND = 20;

    private static final long LONGEST_NANOS = 30_000_000_000L;

    private final int cores;
    private long sampledNanos;
    private long cpuNanos;
    private long height = Long.MAX_VALUE;
    private long caughtUpNanos;
    private boolean strained;
    private boolean over;

    Headroom(int cores, long nowNanos) {
        this.cores = cores;
        this.sampledNanos = nowNanos;
        this.caughtUpNanos = nowNanos;
    }

    /** Whether it still needs samples. Once a node has been ready, no later load counts against it. */
    boolean isWatching() {
        return !over;
    }

    boolean isLacking() {
        return strained && !over;
    }

    /**
     * Call this about once a second.
     *
     * @param meanHeight of the node's groups
     * @param caughtUp whether it is ready in every other way
     */
    void sample(long processCpuNanos, long meanHeight, boolean caughtUp, long nowNanos) {
        over |= caughtUp && (!strained || nowNanos - caughtUpNanos >= LONGEST_NANOS);
        double spanNanos = (double) (nowNanos - sampledNanos);
        strained = (double) (processCpuNanos - cpuNanos) > FULL * cores * spanNanos
                && (double) (meanHeight - height) > BUSY_BLOCKS_PER_SECOND * spanNanos / 1e9;
        over |= caughtUp && !strained;
        caughtUpNanos = caughtUp ? caughtUpNanos : nowNanos;
        sampledNanos = nowNanos;
        cpuNanos = processCpuNanos;
        height = meanHeight;
    }
}
