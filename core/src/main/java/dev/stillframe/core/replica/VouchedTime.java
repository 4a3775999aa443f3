package dev.stillframe.core.replica;

import java.util.Map;
import java.util.TreeMap;

/**
 * The latest time that a majority's wall clocks vouch for. While no majority agrees, the earliest clock may be the wrong one, and must
 * not stop the timers. So one that shows less than has been vouched for counts as if it had been set to that, and the time goes on
 * only as fast as a majority's clocks do.
 */
final class VouchedTime {
    /** A reading may be this much older than another without its clock being behind. */
    private static final long STALE_MICROS = 500_000;

    /** What is added to each node's clock. */
    private final Map<Integer, Long> behindMicros = new TreeMap<>();

    private long micros;

    /** Takes a time on which a majority agrees, or a new leader's first guess. */
    void set(long micros) {
        this.micros = micros;
        behindMicros.clear();
    }

    /** Takes what the clocks of a majority that disagrees have shown, by node. */
    long advance(Map<Integer, Long> shown, int majority) {
        shown.forEach((node, wallMicros) -> {
            if (corrected(node, wallMicros) < micros - STALE_MICROS) {
                behindMicros.put(node, micros - wallMicros);
            }
        });
        long[] times = shown.entrySet().stream()
                .mapToLong(clock -> corrected(clock.getKey(), clock.getValue()))
                .sorted()
                .toArray();
        micros = Math.max(micros, times[times.length - majority]);
        return micros;
    }

    long corrected(int node, long wallMicros) {
        return wallMicros + behindMicros.getOrDefault(node, 0L);
    }
}
