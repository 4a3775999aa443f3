package dev.stillframe.bench.tally;

import dev.stillframe.bench.load.Reply;
import dev.stillframe.bench.load.Visit;
import dev.stillframe.bench.market.Call;
import dev.stillframe.bench.tally.Judgement.Outcome;
import dev.stillframe.bench.tally.PhaseTally.Count;
import dev.stillframe.bench.workload.Phase;
import dev.stillframe.bench.workload.Workload;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collector;

/**
 * Holds judged visits to their phase's goals. The warm-up is checked like the rest, but not scored.
 *
 * @param leftOut tells other visits that are only checked and counted
 */
public record Scorer(Workload workload, Predicate<Visit> leftOut) {
    public static final int LATE_MS = 10;

    public Scorer(Workload workload) {
        this(workload, _ -> false);
    }

    public Collector<Judgement, Tally, Tally> toTally() {
        return Collector.of(Tally::new, this::score, Tally::add);
    }

    private void score(Tally tally, Judgement judged) {
        Visit visit = judged.visit();
        if (visit.dueMicros() < 0) {
            return;
        }
        // A page that follows one of the last updates falls due just after the end.
        int second = (int) Math.min(visit.second(), workload.seconds() - 1L);
        int phaseNumber = workload.phaseAt(second);
        Phase.Goals goals = workload.phases().get(phaseNumber).goals();
        PhaseTally phase = tally.phase(phaseNumber);
        phase.count(Count.SENT, 1);
        phase.count(Count.SENT_LATE, visit.lateMicros() > LATE_MS * 1000L ? 1 : 0);
        if (leftOut.test(visit)) {
            phase.count(Count.LEFT_OUT, 1);
            return;
        }
        if (visit.reply() instanceof Reply.Failure(String code, String message)) {
            boolean runaway = visit.call() instanceof Call.Runaway;
            (runaway ? phase.runaways() : phase.failures()).merge(code, 1L, Long::sum);
            if (!runaway && !message.isEmpty()) {
                tally.failureExamples().putIfAbsent(code, visit.call().path() + " " + message);
            }
        }
        switch (visit.call()) {
            case Call.Page page -> {
                String kind = visit.afterWrite()
                        ? PhaseTally.READ_AFTER_WRITE
                        : page.kind().label();
                boolean fresh = (double) judged.staleMicros() <= goals.staleMs() * 1000;
                for (Score score :
                        List.of(phase.pages().computeIfAbsent(kind, _ -> new Score()), tally.second(second))) {
                    time(score, judged, fresh, goals.latencyMs());
                }
                countPage(phase, judged, fresh);
            }
            case Call.Update update -> {
                Score score = phase.updates().computeIfAbsent(update.kind().label(), _ -> new Score());
                time(score, judged, true, goals.updateMs());
            }
            case Call.Runaway _ -> {}
        }
    }

    private static void time(Score score, Judgement judged, boolean fresh, double limitMs) {
        long micros = judged.visit().latencyMicros();
        if (judged.visit().reply() instanceof Reply.Answer && judged.outcome() != Outcome.WRONG) {
            score.answered(micros, fresh && (double) micros <= limitMs * 1000);
        } else {
            score.missed();
        }
    }

    private static void countPage(PhaseTally phase, Judgement judged, boolean fresh) {
        if (judged.visit().reply() instanceof Reply.Answer answer) {
            phase.count(Count.PAGES_CHECKED, judged.outcome() == Outcome.UNCHECKED ? 0 : 1);
            if (judged.outcome() != Outcome.WRONG) {
                phase.count(Count.SUB_READS, answer.subReads());
                phase.count(Count.STALE_PAGES, fresh ? 0 : 1);
                phase.staleness().answered(judged.staleMicros(), fresh);
            }
        }
    }
}
