package dev.stillframe.bench.report;

import dev.stillframe.bench.fault.Strike;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A report as a terminal shows it: a table for each phase, the costs, and the verdict last. */
public record Summary(Report report, PrintWriter out) {
    private static final String ROW = "  %-18s %11s %9s %9s %9s %9s %9s%n";
    private static final String FAULT_ROW = "  %-26s %5s %26s %20s %15s %12s %18s %12s%n";

    public void print() {
        for (int i = 0; i < report.phases().size(); i++) {
            phase(i + 1, report.phases().get(i));
        }
        costs();
        resources();
        recovery();
        report.strikes().stream()
                .filter(Strike::spared)
                .forEach(strike -> out.printf("fault %d spared %s%n", strike.fault(), strike.node()));
        report.failureExamples().values().forEach(example -> out.println("a failure: " + example));
        report.findings()
                .examples()
                .forEach((flaw, examples) ->
                        examples.forEach(example -> out.printf("%n%s: %s%n", flaw.label(), example)));
        out.println();
        report.broken().forEach(rule -> out.println("broken: " + rule));
        out.printf(
                "%s: %,d pages checked, %,d wrong%n",
                report.passed() ? "PASSED" : "FAILED", report.all().pagesChecked(), report.wrong());
        out.flush();
    }

    private void phase(int number, Figures phase) {
        out.printf(
                "%nphase %d: %d s, %,.0f pages/s, %,.0f updates/s%n",
                number, phase.seconds(), phase.pagesPerS(), phase.updatesPerS());
        out.printf(ROW, "", "count", "missed", "good", "p50 ms", "p99 ms", "max ms");
        phase.byPage().forEach(this::row);
        phase.byUpdate().forEach(this::row);
        out.printf(
                "  pages: p50 %s ms, p99 %s ms, worst second's p99 %s ms; updates: p99 %s ms%n",
                number(phase.p50Ms()),
                number(phase.p99Ms()),
                number(phase.worstSecondP99Ms()),
                number(phase.updateP99Ms()));
        out.printf(
                "  a page: %s sub-reads, %s us of CPU (%s cores in all), stale by p99 %s ms and at most %s ms%n",
                number(phase.subReadsPerPage()),
                number(phase.cpuUsPerPage()),
                number(phase.cpuCores()),
                number(phase.staleP99Ms()),
                number(phase.staleMaxMs()));
        if (phase.leftOut() > 0) {
            out.printf("  left out, since they had to wait for a late group: %,d%n", phase.leftOut());
        }
        counts("failures", phase.failures());
        counts("runaways", phase.runaways());
    }

    private void row(String kind, Figures.Row row) {
        out.printf(
                ROW,
                kind,
                "%,d".formatted(row.count()),
                "%,d".formatted(row.missed()),
                Rules.percent(row.goodShare()),
                number(row.p50Ms()),
                number(row.p99Ms()),
                number(row.maxMs()));
    }

    private void counts(String what, Map<String, Long> counts) {
        if (!counts.isEmpty()) {
            out.println("  " + what + ": " + counts);
        }
    }

    private void costs() {
        Costs costs = report.costs();
        out.println();
        if (!costs.counters().isEmpty()) {
            out.printf(
                    "between nodes: %s messages and %s bytes a page; %s%% of rows and calls reused; %d elections%n",
                    number(costs.messagesPerPage()),
                    number(costs.bytesSentPerPage()),
                    number(100 * costs.reusedShare()),
                    costs.counters().getOrDefault("elections_won", 0L));
        }
        if (!costs.groups().isEmpty()) {
            String cores = costs.groups().entrySet().stream()
                    // A group on shared nodes has no process of its own.
                    .filter(group -> group.getValue().cpuCores() > 0)
                    .map(group ->
                            "%s %.2f".formatted(group.getKey(), group.getValue().cpuCores()))
                    .collect(Collectors.joining(", "));
            out.printf("cores: %s%npeak memory: %,d MiB%n", cores, costs.peakMemoryBytes() >> 20);
        }
        double late = report.generators().stream()
                .mapToDouble(GeneratorReport::lateShare)
                .reduce(0, Math::max);
        out.printf("generator: %.2f cores, %s sent late%n", report.generatorCpuCores(), Rules.percent(late));
        out.printf(
                "scale %s, on %d cores of %s%n",
                report.scale(), report.hardware().cores(), report.hardware().cpu());
    }

    private void resources() {
        Map<String, Resources.Trend> trends = report.resources().neverStruck();
        trends.values().stream()
                .findFirst()
                .ifPresent(trend -> out.printf(
                        "%nthe %d nodes never struck, by quarter of the run: the mean of their peaks, and the steepest node's%n",
                        trend.nodes()));
        trends.forEach((name, trend) -> {
            double unit = name.endsWith("_bytes") ? 1 << 20 : 1;
            out.printf(
                    "  %-14s%s   %-8s%s%n",
                    name.replace("_bytes", " MiB"),
                    amounts(trend.quarters(), unit),
                    trend.steepest(),
                    amounts(trend.steepestQuarters(), unit));
        });
    }

    private static String amounts(List<Long> amounts, double unit) {
        return amounts.stream()
                .map(amount -> "%9s".formatted(number((double) amount / unit)))
                .collect(Collectors.joining());
    }

    private void recovery() {
        Recovery recovery = report.recovery();
        if (recovery.faults().isEmpty()) {
            return;
        }
        out.printf(
                "%nfaults, with %d elections, of which %d in a calm group%n",
                recovery.elections(), recovery.calmElections());
        out.printf(FAULT_ROW, "", "", "updates resumed, ms", "ready again, s", "elsewhere", "", "at the victims", "");
        out.printf(
                FAULT_ROW,
                "",
                "count",
                "least / median / most",
                "",
                "failed/unsent",
                "worst p99 ms",
                "failed/unsent",
                "bad seconds");
        recovery.byKind()
                .forEach((what, kind) -> out.printf(
                        FAULT_ROW,
                        what,
                        kind.faults(),
                        range(kind.updatesResumedMs()),
                        range(kind.readyS()),
                        failed(kind.elsewhere()),
                        number(kind.elsewhere().worstSecondP99Ms()),
                        failed(kind.atVictims()),
                        kind.badSeconds()));
    }

    private static String range(Recovery.Range range) {
        return number(range.least()) + " / " + number(range.median()) + " / " + number(range.most());
    }

    private static String failed(Aftermath.Requests requests) {
        return "%,d / %,d".formatted(requests.failedPages() + requests.failedUpdates(), requests.unsent());
    }

    private static String number(double value) {
        return Double.isNaN(value) ? "-" : Double.isInfinite(value) ? "inf" : "%,.1f".formatted(value);
    }
}
