package dev.stillframe.core.runtime.metrics;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** One thread's part of a node's {@link Counters}, for what it counts several times in each read. It makes no atomic step. */
public final class OwnCounts {
    private static final VarHandle COUNT = MethodHandles.arrayElementVarHandle(long[].class);

    /** By counter. */
    final long[] counts = new long[Counter.values().length];

    OwnCounts() {}

    public void add(Counter counter, long amount) {
        COUNT.setOpaque(counts, counter.ordinal(), counts[counter.ordinal()] + amount);
    }

    public void increment(Counter counter) {
        add(counter, 1);
    }

    /** For any thread. */
    static long get(long[] counts, int ordinal) {
        return (long) COUNT.getOpaque(counts, ordinal);
    }
}
