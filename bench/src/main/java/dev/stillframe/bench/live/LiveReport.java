package dev.stillframe.bench.live;

import dev.stillframe.bench.report.Results;
import dev.stillframe.bench.tally.Findings;
import dev.stillframe.bench.watch.Usage;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Prints what a {@link LiveRun} measured. The reader's CPU for watching or polling is what it used beyond the workload alone. */
record LiveReport(Results results, LiveRecord record, Timetable timetable, PrintWriter out) {
    /** Returns whether every answer was right. */
    boolean print(long[] delaysMicros) {
        printWatching(delaysMicros);
        printCost();
        printHotRow();
        return printCheck();
    }

    private void printWatching(long[] delaysMicros) {
        Timetable.Part part = timetable.watching();
        out.printf(
                "%nWatches of distinct product pages: %,d on %,d connections, of which %,d were fresh throughout%n",
                watches(record.tabs),
                record.tabs.size(),
                watches(record.tabs.stream()
                        .filter(tab -> isFreshThroughout(tab, part))
                        .toList()));
        out.printf(
                "From an update's acknowledgement to the watcher: p50 %.1f ms, p99 %.1f ms, over %,d answers a second%n",
                percentileMs(delaysMicros, 50),
                percentileMs(delaysMicros, 99),
                delaysMicros.length / timetable.seconds());
    }

    private void printCost() {
        double bare = cores(timetable.bare());
        double watching = cores(timetable.watching()) - bare;
        double pollsPerS = (double) record.polls()
                        .filter(poll -> timetable.polling().has(poll.atMicros()))
                        .count()
                / timetable.seconds();
        double perPoll = (cores(timetable.polling()) - bare) / pollsPerS;
        double polling = perPoll * watches(record.tabs);
        out.printf(
                "The reader's cores: %.2f for the workload, %.3f more to watch, %.3f more to poll each second (%.0f us each, at %,.0f a second)%n",
                bare, watching, polling, perPoll * 1e6, pollsPerS);
        out.printf("CPU, against polling: %.3f%n", watching / polling);
    }

    private void printHotRow() {
        List<Long> told = record.hotChanges.stream()
                .map(change -> Math.round(record.msUntilAllKnow(change)))
                .toList();
        out.printf(
                "One changed row that %,d watches depend on: all told within %s ms%n",
                watches(record.hotTabs),
                told.stream()
                        .map(ms -> ms == Long.MAX_VALUE ? "never" : ms.toString())
                        .toList());
        out.printf(
                "Other pages' p99 in their worst second: %.1f ms alone, %.1f beside watches, %.1f beside that row, %.1f beside polls%n",
                worstP99(timetable.bare()),
                worstP99(timetable.watching()),
                worstP99(timetable.hot()),
                worstP99(timetable.polling()));
    }

    private boolean printCheck() {
        Findings findings = results.checked().findings();
        List<Tab.Break> breaks = record.allTabs()
                .flatMap(tab -> tab.breaks.stream())
                .filter(each -> each.atMicros() >= 0)
                .toList();
        List<String> malformed =
                record.allTabs().flatMap(tab -> tab.malformed.stream()).toList();
        long pushed = record.allTabs()
                .flatMap(tab -> tab.events.stream())
                .flatMap(event -> Arrays.stream(event.answers()))
                .filter(Objects::nonNull)
                .count();
        long all = record.allTabs()
                .mapToLong(tab -> (long) tab.events.size() * tab.pages.size())
                .sum();
        out.printf("Streams refused or ended after the warm-up, and opened again: %,d%n", breaks.size());
        breaks.stream().map(Tab.Break::why).distinct().limit(3).forEach(why -> out.println("  " + why));
        out.printf(
                "Checked %,d pushed answers, %,d that were carried over, %,d polls and the workload: %,d wrong%n",
                pushed, all - pushed, record.polls().count(), findings.total() + malformed.size());
        findings.examples().values().forEach(examples -> examples.forEach(out::println));
        malformed.stream().limit(3).forEach(out::println);
        results.problems().forEach(out::println);
        return pushed > 0
                && findings.total() == 0
                && malformed.isEmpty()
                && results.problems().isEmpty();
    }

    private static boolean isFreshThroughout(Tab tab, Timetable.Part part) {
        long freshUntil = part.from() * 1_000_000L;
        for (Tab.Event event : tab.events) {
            if (event.atMicros() <= freshUntil) {
                freshUntil = Math.max(freshUntil, event.atMicros() + event.freshMicros());
            }
        }
        return !part.has(freshUntil);
    }

    private double cores(Timetable.Part part) {
        List<Usage> readers = results.nodes().stream()
                .filter(node -> results.setup().readers().contains(node.id()))
                .toList();
        return Usage.cpuSeconds(readers, part.from(), part.to()) / (part.to() - part.from());
    }

    private double worstP99(Timetable.Part part) {
        return IntStream.range(part.from(), part.to())
                .mapToDouble(second -> results.checked().tally().second(second).percentileMs(99))
                .max()
                .orElseThrow();
    }

    private static int watches(List<Tab> tabs) {
        return tabs.stream().mapToInt(tab -> tab.pages.size()).sum();
    }

    private static double percentileMs(long[] sortedMicros, int percent) {
        return sortedMicros.length == 0
                ? Double.NaN
                : (double) sortedMicros[(int) ((long) sortedMicros.length * percent / 100)] / 1000;
    }
}
