package dev.stillframe.bench.report;

import dev.stillframe.bench.tally.PhaseTally;
import dev.stillframe.bench.tally.PhaseTally.Count;
import dev.stillframe.bench.tally.Score;
import dev.stillframe.bench.watch.Usage;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The figures of one phase, or of all. Rates count right answers only. One that is not known is NaN. */
public record Figures(
        int seconds,
        long pages,
        long pagesChecked,
        double pagesPerS,
        double goodShare,
        double p50Ms,
        double p99Ms,
        double p999Ms,
        double worstSecondP99Ms,
        double updatesPerS,
        double updateP50Ms,
        double updateP99Ms,
        double subReadsPerPage,
        double cpuUsPerPage,
        double cpuCores,
        double staleP50Ms,
        double staleP99Ms,
        double staleMaxMs,
        long stalePages,
        long leftOut,
        Map<String, Row> byPage,
        Map<String, Row> byUpdate,
        Map<String, Long> failures,
        Map<String, Long> runaways) {

    /** One kind of page or update. */
    public record Row(long count, long missed, double goodShare, double p50Ms, double p99Ms, double maxMs) {
        static Row of(Score score) {
            return new Row(
                    score.count(),
                    score.count() - score.answeredCount(),
                    score.goodShare(),
                    score.percentileMs(50),
                    score.percentileMs(99),
                    score.percentileMs(100));
        }
    }

    static Figures of(Results results, PhaseTally tally, int from, int to) {
        Score pages = Score.sum(tally.pages().values());
        Score updates = Score.sum(tally.updates().values());
        double served = (double) pages.answeredCount();
        double cpuSeconds = results.nodes().isEmpty() ? Double.NaN : Usage.cpuSeconds(results.nodes(), from, to);
        Score staleness = results.setup().groups() == 0 ? new Score() : tally.staleness();
        return new Figures(
                to - from,
                pages.count(),
                tally.count(Count.PAGES_CHECKED),
                served / (to - from),
                pages.goodShare(),
                pages.percentileMs(50),
                pages.percentileMs(99),
                pages.percentileMs(99.9),
                IntStream.range(from, to)
                        .mapToDouble(second ->
                                results.checked().tally().second(second).percentileMs(99))
                        .filter(p99 -> !Double.isNaN(p99))
                        .max()
                        .orElse(Double.NaN),
                (double) updates.answeredCount() / (to - from),
                updates.percentileMs(50),
                updates.percentileMs(99),
                (double) tally.count(Count.SUB_READS) / served,
                results.coversRun() ? cpuSeconds * 1e6 / served : Double.NaN,
                cpuSeconds / (to - from),
                staleness.percentileMs(50),
                staleness.percentileMs(99),
                staleness.percentileMs(100),
                tally.count(Count.STALE_PAGES),
                tally.count(Count.LEFT_OUT),
                rows(tally.pages()),
                rows(tally.updates()),
                tally.failures(),
                tally.runaways());
    }

    private static Map<String, Row> rows(Map<String, Score> scores) {
        Map<String, Row> rows = new TreeMap<>();
        scores.forEach((kind, score) -> rows.put(kind, Row.of(score)));
        return rows;
    }
}
