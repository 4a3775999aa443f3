package dev.stillframe.server.lane;

import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/** How long calls took, in the buckets that Prometheus is shown. One thread records, and any may read. */
public final class Histogram {
    /** Each bucket's upper bound. One more has none. */
    public static final List<Long> BOUNDS_MICROS = List.of(
            100L,
            250L,
            500L,
            1_000L,
            2_500L,
            5_000L,
            10_000L,
            30_000L,
            50_000L,
            100_000L,
            300_000L,
            1_000_000L,
            5_000_000L);

    private static final long[] BOUNDS =
            BOUNDS_MICROS.stream().mapToLong(Long::longValue).toArray();
    private static final int SUM = BOUNDS.length + 1;

    private final AtomicLongArray cells = new AtomicLongArray(SUM + 1);

    void record(long micros) {
        int bucket = 0;
        while (bucket < BOUNDS.length && micros > BOUNDS[bucket]) {
            bucket++;
        }
        add(bucket, 1);
        add(SUM, micros);
    }

    void addAll(Histogram other) {
        for (int cell = 0; cell <= SUM; cell++) {
            add(cell, other.cells.getOpaque(cell));
        }
    }

    /** The calls in each bucket, not counting those below it. */
    public long[] counts() {
        long[] counts = new long[SUM];
        for (int bucket = 0; bucket < SUM; bucket++) {
            counts[bucket] = cells.getOpaque(bucket);
        }
        return counts;
    }

    public long sumMicros() {
        return cells.getOpaque(SUM);
    }

    private void add(int cell, long more) {
        cells.setOpaque(cell, cells.getPlain(cell) + more);
    }
}
