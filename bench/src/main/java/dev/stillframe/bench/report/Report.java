package dev.stillframe.bench.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.stillframe.bench.fault.Strike;
import dev.stillframe.bench.tally.Findings;
import dev.stillframe.bench.tally.Score;
import dev.stillframe.bench.tally.Tally;
import dev.stillframe.bench.watch.Usage;
import dev.stillframe.bench.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The verdict on a run, and its figures. {@code bench/README.md} explains each.
 *
 * @param broken the rules that did not hold
 */
public record Report(
        boolean passed,
        long wrong,
        List<String> broken,
        @JsonUnwrapped Figures all,
        @JsonUnwrapped Costs costs,
        double slowestOrderMs,
        double generatorCpuCores,
        double scale,
        Hardware hardware,
        Setup setup,
        List<Figures> phases,
        List<GeneratorReport> generators,
        List<Strike> strikes,
        Recovery recovery,
        Resources resources,
        Findings findings,
        Map<String, String> failureExamples,
        List<Second> series) {

    /** The pages that were due in one second, and the servers' CPU in it. */
    public record Second(int second, long pages, double goodShare, double p50Ms, double p99Ms, double cpuCores) {}

    public static Report of(Results results) {
        Workload workload = results.setup().workload();
        Tally tally = results.checked().tally();
        List<String> broken = Rules.brokenBy(results);
        Figures all = Figures.of(results, tally.allPhases(), 0, workload.seconds());
        Costs costs = Costs.of(results, all);
        return new Report(
                broken.isEmpty(),
                results.checked().findings().total(),
                broken,
                all,
                costs,
                (double) results.checked().slowestOrderMicros() / 1000,
                results.generators().stream()
                        .mapToDouble(GeneratorReport::cpuCores)
                        .sum(),
                results.setup().scale(),
                results.generators().getFirst().hardware(),
                results.setup(),
                IntStream.range(0, workload.phases().size())
                        .mapToObj(
                                p -> Figures.of(results, tally.phase(p), workload.startOf(p), workload.startOf(p + 1)))
                        .toList(),
                results.generators(),
                results.strikes(),
                Recovery.of(results, costs),
                Resources.of(results),
                results.checked().findings(),
                tally.failureExamples(),
                IntStream.range(0, workload.seconds())
                        .mapToObj(second -> second(results, second))
                        .toList());
    }

    private static Second second(Results results, int second) {
        Score pages = results.checked().tally().second(second);
        double cores = results.nodes().isEmpty() ? Double.NaN : Usage.cpuSeconds(results.nodes(), second, second + 1);
        return new Second(
                second, pages.count(), pages.goodShare(), pages.percentileMs(50), pages.percentileMs(99), cores);
    }
}
