package dev.stillframe.core.updates.submit;

/**
 * How many updates a node keeps under way while the cluster is short of processor time. Leaders refuse only what they cannot run, so
 * they would keep every thread full, and blocks would take so long that frames went stale and leaders were voted out. The excess is
 * cheapest to refuse here, before any voter has seen it. {@code journal/stalls.md} has the measurements.
 */
final class Window {
    private static final long PERIOD_MICROS = 250_000;

    /** The age of the stable frame. Reads that wait for a newer one begin to fail soon after this. */
    private static final long LATE_MICROS = 600_000;

    /** A freeze or a change of leader makes that frame late for less. */
    private static final long PATIENCE_MICROS = 600_000;

    /** How long a full thread is remembered, and how long the window stays once it is no longer needed. */
    private static final long MEMORY_MICROS = 2_000_000;

    private static final int LEAST = 512;
    private static final int WIDE = Integer.MAX_VALUE;
    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private int size = WIDE;
    private int settled;
    private long periodBeganAt = LONG_AGO;
    private long promptAt;
    private long strainedAt = LONG_AGO;
    private long neededAt;

    void settled() {
        settled++;
    }

    /** Call it before each update. The cluster is {@code strained} if some node's thread is full. */
    void review(long frameAgeMicros, boolean strained, long now) {
        long spanMicros = now - periodBeganAt;
        promptAt = frameAgeMicros <= LATE_MICROS || spanMicros > MEMORY_MICROS ? now : promptAt;
        strainedAt = strained ? now : strainedAt;
        if (spanMicros < PERIOD_MICROS) {
            return;
        }
        if (now - strainedAt < MEMORY_MICROS && now - promptAt >= (size == WIDE ? PATIENCE_MICROS : PERIOD_MICROS)) {
            // At the pace of late, so many take about as long as may be.
            size = Math.clamp(settled * (LATE_MICROS * 2 / 3) / spanMicros, LEAST, size);
            neededAt = now;
        } else {
            size = now - neededAt > MEMORY_MICROS ? WIDE : size + Math.min(size / 4, WIDE - size);
        }
        periodBeganAt = now;
        settled = 0;
    }

    /** A group is sure of an equal share, whatever waits for the others. */
    boolean admits(int underWay, long ofItsGroup, int groups, long now) {
        boolean admitted = underWay < size || ofItsGroup < size / groups;
        neededAt = admitted ? neededAt : now;
        return admitted;
    }
}
