package dev.stillframe.core.reads.read;

import java.util.function.BooleanSupplier;

/**
 * How fast a serving node rehearses, and for how long. It runs one short batch at a time, and only on processor time that its clients'
 * reads leave. The compilers follow that pace, since they drop the methods that are no longer called.
 */
final class RehearsalPace {
    private static final long BATCH_MICROS = 2_000;
    private static final int MOST_IN_BATCH = 64;

    /** Longer than the 50 ms after which the JVM takes an idle method off its compilers' queue. */
    private static final long GIVING_WAY_MICROS = 100_000;

    private static final long LONGEST_PAUSE_MICROS = 30_000;
    private static final int READS_JUDGED = 256;

    /** A load that costs less than this is no burden, whether or not its code has been compiled. */
    private static final double EASY_CORES = 0.1;

    /** Several times what makes the JVM give a method to its optimising compiler. */
    private static final int ENOUGH_READS = 30_000;

    private final long perSecond;
    private final BooleanSupplier compilersRest;
    private int batch = 1;
    private long nextAt;
    private long allReads;
    private long recentReads;
    private long recentCpuMicros;
    private boolean warm;

    RehearsalPace(long perSecond, BooleanSupplier compilersRest) {
        this.perSecond = perSecond;
        this.compilersRest = compilersRest;
    }

    int batch() {
        return batch;
    }

    long nextAt() {
        return nextAt;
    }

    boolean isWarm() {
        return warm;
    }

    /** Hears that clients' reads are waiting, or that there is nothing to rehearse yet. */
    void giveWay(long now) {
        nextAt = now + GIVING_WAY_MICROS;
    }

    /** A batch that has waited for a core shows that there is none to spare, so the next leaves it to others for longer still. */
    void ran(long cpuMicros, long elapsedMicros, long now) {
        nextAt = Math.max(nextAt, now + Math.clamp(elapsedMicros - cpuMicros, 0, LONGEST_PAUSE_MICROS));
        allReads += batch;
        recentReads += batch;
        recentCpuMicros += cpuMicros;
        batch = Math.clamp(BATCH_MICROS * batch / Math.max(1, cpuMicros), 1, Math.min(2 * batch, MOST_IN_BATCH));
        if (recentReads >= READS_JUDGED) {
            double cores = recentCpuMicros / 1e6 / (double) recentReads * (double) perSecond;
            warm = (compilersRest.getAsBoolean() && allReads >= ENOUGH_READS) || cores < EASY_CORES;
            recentReads = 0;
            recentCpuMicros = 0;
        }
    }
}
