package dev.stillframe.core.sandbox;

/**
 * A count for statistics, which the threads that run service code raise many times in each request. Each has a cache
 * line of its own, and takes no lock and makes no atomic step. Threads beyond the number of lines share one, and may then
 * lose a few counts.
 */
public final class ThreadCount {
    private static final int LINES = 16;
    private static final int LONGS_PER_LINE = 8;

    /** The first line holds the array's length, which every thread reads. */
    private final long[] counts = new long[(1 + LINES) * LONGS_PER_LINE];

    /** {@code meter} is the calling thread's. */
    public void increment(Meter meter) {
        counts[(1 + (meter.number & (LINES - 1))) * LONGS_PER_LINE]++;
    }

    public long sum() {
        long sum = 0;
        for (int i = LONGS_PER_LINE; i < counts.length; i += LONGS_PER_LINE) {
            sum += counts[i];
        }
        return sum;
    }
}
