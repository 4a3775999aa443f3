package dev.stillframe.bench.watch;

import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * What one process, or one replica of a shared node, did after the warm-up.
 *
 * @param process the id of the node that runs it, which is what faults strike
 * @param cpuMicros for each second
 * @param counters how much each rose
 * @param restarts the pairs of looks between which it was started again
 * @param sightings its certified height at each prompt answer
 * @param held the most in each {@linkplain #periodS period}, or 0 if it never answered in that one
 * @param alive whether it answered the last look
 */
public record Usage(
        String id,
        String process,
        String group,
        long[] cpuMicros,
        long peakMemoryBytes,
        Map<String, Long> counters,
        List<Interval> restarts,
        List<Sighting> sightings,
        Map<Resource, long[]> held,
        boolean alive) {
    private static final int PERIODS = 60;

    /** In milliseconds of the wall clock. */
    public record Interval(long fromMs, long toMs) {}

    /** What it reported, and the wall clock's time at which it did. */
    public record Sighting(long atMs, long height, long term, boolean ready) {}

    /** The length of the periods into which a run of this many seconds is cut. */
    public static int periodS(int seconds) {
        return Math.ceilDiv(seconds, PERIODS);
    }

    /** The CPU seconds that some processes spent between two seconds of the run. */
    public static double cpuSeconds(List<Usage> processes, int from, int to) {
        return processes.stream()
                        .flatMapToLong(usage -> Arrays.stream(usage.cpuMicros, from, to))
                        .asDoubleStream()
                        .sum()
                / 1e6;
    }
}
