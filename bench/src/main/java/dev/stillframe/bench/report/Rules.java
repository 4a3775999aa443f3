package dev.stillframe.bench.report;

import dev.stillframe.bench.fault.Strike;
import dev.stillframe.bench.tally.PhaseTally;
import dev.stillframe.bench.tally.Score;
import dev.stillframe.bench.tally.Scorer;
import dev.stillframe.bench.tally.Tally;
import dev.stillframe.bench.watch.Usage;
import dev.stillframe.bench.workload.Fault;
import dev.stillframe.bench.workload.Phase;
import dev.stillframe.bench.workload.Workload;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rules of {@code workloads/FORMAT.md}, and which of them a run broke. */
final class Rules {
    private static final double MOST_LATE = 0.01;
    private static final long SETTLE_MICROS = 5_000_000;

    /** Covers what was in flight when a partition began, and the difference between two machines' clocks. */
    private static final long SLACK_MS = 1_000;

    private final Results results;
    private final Workload workload;
    private final List<Fault> faults;
    private final List<String> broken;

    private Rules(Results results) {
        this.results = results;
        this.workload = results.setup().workload();
        this.faults = workload.faults();
        this.broken = new ArrayList<>(results.problems());
    }

    static List<String> brokenBy(Results results) {
        Rules rules = new Rules(results);
        rules.always();
        IntStream.range(0, rules.workload.phases().size()).forEach(rules::phase);
        // One generator of several cannot know what the hosts did.
        if (results.coversRun()) {
            rules.faults();
            results.nodes().forEach(rules::node);
        }
        return rules.broken;
    }

    private void always() {
        results.checked()
                .findings()
                .counts()
                .forEach((flaw, count) -> broken.add("%s: %,d".formatted(flaw.label(), count)));
        for (GeneratorReport generator : results.generators()) {
            if (generator.lateShare() > MOST_LATE) {
                broken.add("the run is void: generator %d sent %s of its requests over %d ms late"
                        .formatted(generator.index(), percent(generator.lateShare()), Scorer.LATE_MS));
            }
        }
        if (results.checked().slowestOrderMicros() > SETTLE_MICROS) {
            broken.add(
                    "an order took %,d ms to settle".formatted(results.checked().slowestOrderMicros() / 1000));
        }
    }

    private void phase(int number) {
        Phase.Goals goals = workload.phases().get(number).goals();
        Tally tally = results.checked().tally();
        PhaseTally phase = tally.phase(number);
        phase.pages().forEach((kind, score) -> requireShare(number, kind + " pages", score, goals.good()));
        requireShare(number, "updates", Score.sum(phase.updates().values()), goals.goodUpdates());
        List<Integer> poor = IntStream.range(workload.startOf(number), workload.startOf(number + 1))
                .filter(second -> tally.second(second).goodShare() < goals.goodSecond())
                .boxed()
                .sorted(Comparator.comparingDouble(
                        second -> tally.second(second).goodShare()))
                .toList();
        if (!poor.isEmpty()) {
            String what = "pages in second %d (the worst of %d such)".formatted(poor.getFirst(), poor.size());
            requireShare(number, what, tally.second(poor.getFirst()), goals.goodSecond());
        }
    }

    private void requireShare(int phase, String what, Score score, double least) {
        if (score.goodShare() < least) {
            broken.add("phase %d: %s of %s were good, and %s must be"
                    .formatted(phase + 1, percent(score.goodShare()), what, percent(least)));
        }
    }

    /** A random fault may find its group still weak from the last, so only most of those need strike. */
    private void faults() {
        int idle = 0;
        for (int index = 0; index < faults.size(); index++) {
            if (struck(index)) {
                judge(index + 1, faults.get(index));
                continue;
            }
            if (faults.get(index).drawn()) {
                idle++;
            } else {
                broken.add("fault %d (%s) struck nobody"
                        .formatted(index + 1, faults.get(index).describe()));
            }
        }
        int drawn = faults.size() - workload.listedFaults().size();
        if (2 * idle > drawn) {
            broken.add("%d of the %d random faults struck nobody".formatted(idle, drawn));
        }
    }

    private void judge(int number, Fault fault) {
        long badSeconds = BadSeconds.of(results, fault);
        if (badSeconds > fault.mostBadSeconds()) {
            broken.add("fault %d (%s) cost %d bad seconds, and may cost %d"
                    .formatted(number, fault.describe(), badSeconds, fault.mostBadSeconds()));
        }
        if (fault.kind() == Fault.Kind.ROLL
                && results.strikes().stream().anyMatch(strike -> strike.fault() == number && strike.spared())) {
            broken.add("fault %d (%s) did not reach every node in its time".formatted(number, fault.describe()));
        }
    }

    private boolean struck(int index) {
        Fault fault = faults.get(index);
        long dueMs = results.setup().originMs() + (long) (fault.atS() * 1000);
        long overMs = dueMs + (long) (fault.forS() * 1000);
        return results.strikes().stream()
                .filter(strike -> strike.fault() == index + 1 && !strike.spared())
                .anyMatch(strike -> strike.fromMs() <= overMs + SLACK_MS && strike.toMs() >= dueMs - SLACK_MS);
    }

    private void node(Usage node) {
        for (Usage.Interval restart : node.restarts()) {
            if (strikes(node, Fault.Kind::endsProcess)
                    .noneMatch(kill ->
                            kill.fromMs() - SLACK_MS <= restart.toMs() && kill.toMs() + SLACK_MS >= restart.fromMs())) {
                broken.add(node.id() + " exited unplanned, and was back by " + Instant.ofEpochMilli(restart.toMs()));
            }
        }
        strikes(node, Fault.Kind.PARTITION::equals).forEach(cut -> {
            LongSummaryStatistics heights = node.sightings().stream()
                    .filter(seen -> seen.atMs() > cut.fromMs() + 2 * SLACK_MS && seen.atMs() < cut.toMs() - SLACK_MS)
                    .mapToLong(Usage.Sighting::height)
                    .summaryStatistics();
            if (heights.getMax() > heights.getMin()) {
                broken.add("%s went from height %d to %d while it was cut off"
                        .formatted(node.id(), heights.getMin(), heights.getMax()));
            }
        });
    }

    private Stream<Strike> strikes(Usage node, Predicate<Fault.Kind> kind) {
        return results.strikes().stream()
                .filter(strike -> !strike.spared() && strike.node().equals(node.process()))
                .filter(strike -> kind.test(faults.get(strike.fault() - 1).kind()));
    }

    static String percent(double share) {
        return "%.2f%%".formatted(Math.floor(share * 10_000 + 1e-9) / 100);
    }
}
