package dev.stillframe.bench.report;

import dev.stillframe.bench.workload.Fault;
import dev.stillframe.bench.workload.Workload;
import java.util.stream.IntStream;

/** A second is bad if over 1% of its pages are not good. It is charged to the fault that began last, however long ago. */
final class BadSeconds {
    private static final double LEAST_GOOD_SHARE = 0.99;

    private BadSeconds() {}

    static long of(Results results, Fault fault) {
        Workload workload = results.setup().workload();
        int first = (int) fault.atS();
        int end = workload.faults().stream()
                .mapToInt(other -> (int) other.atS())
                .filter(second -> second > first)
                .min()
                .orElse(workload.seconds());
        return IntStream.range(first, end)
                .filter(second -> results.checked().tally().second(second).goodShare() < LEAST_GOOD_SHARE)
                .count();
    }
}
