package dev.stillframe.simulator.run;

import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.alarms.Bell.Line;
import dev.stillframe.simulator.alarms.Bell.Rung;
import dev.stillframe.simulator.alarms.Desk;
import dev.stillframe.simulator.alarms.Desk.Fate;
import dev.stillframe.simulator.alarms.Desk.Sent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** P10, judged by what the senders noted as they sent and cancelled, and by what the handlers noted as they ran. */
final class AlarmRules {
    /** One key of the bell or of the desk. */
    record Receiver(boolean bell, int key) {}

    private final Map<Line, Sent> sent;
    private final Set<Line> ran = new HashSet<>();
    private final List<Violation> violations = new ArrayList<>();

    private AlarmRules(Map<Line, Sent> sent) {
        this.sent = sent;
    }

    /** What has yet to run breaks {@link Rule#MESSAGE_RUNS}, which time may mend.
     *
     * @param seenByMs for some of those that ran, a time that no clock had passed by then
     */
    static List<Violation> check(Map<Line, Sent> sent, Map<Receiver, List<Rung>> rung, Map<Line, Long> seenByMs) {
        var rules = new AlarmRules(sent);
        rung.forEach(rules::checkRuns);
        sent.forEach(rules::checkFate);
        sent.forEach((line, one) -> {
            if (seenByMs.getOrDefault(line, Long.MAX_VALUE) < one.dueMs()) {
                rules.report(Rule.TIMER_IS_NOT_EARLY, line, "had run when no clock had passed " + seenByMs.get(line));
            }
        });
        rules.violations.sort(Comparator.comparing(violation -> violation.rule() == Rule.MESSAGE_RUNS));
        return rules.violations;
    }

    private void checkRuns(Receiver receiver, List<Rung> runs) {
        List<Line> before = new ArrayList<>();
        for (Rung run : runs) {
            Sent one = sent.get(run.from());
            if (one == null
                    || !receiver.equals(
                            new Receiver(one.wish().toBell(), one.wish().toKey()))) {
                report(Rule.MESSAGE_RUNS_ONCE, run.from(), "ran at " + receiver + ", where it was not sent");
                continue;
            }
            if (!ran.add(run.from())) {
                report(Rule.MESSAGE_RUNS_ONCE, run.from(), "ran twice");
            }
            if (run.atMs() < one.dueMs()) {
                report(Rule.TIMER_IS_NOT_EARLY, run.from(), "ran at " + run.atMs());
            }
            before.stream()
                    .filter(other -> other.key() == run.from().key()
                            && mustPrecede(one, Objects.requireNonNull(sent.get(other))))
                    .findFirst()
                    .ifPresent(other -> report(Rule.KEY_KEEPS_ORDER, run.from(), "ran after " + sent.get(other)));
            before.add(run.from());
        }
    }

    private void checkFate(Line line, Sent one) {
        if (one.fate() == Fate.CANCELLED && ran.contains(line)) {
            report(Rule.CANCEL_IS_EXACT, line, "ran");
        } else if (one.fate() == Fate.TOO_LATE && one.wish().afterMs() == Desk.NEVER_MS) {
            report(Rule.CANCEL_IS_EXACT, line, "was not due");
        } else if (one.fate() != Fate.CANCELLED && !ran.contains(line)) {
            report(Rule.MESSAGE_RUNS, line, "has not run");
        }
    }

    /** A timer cannot be put in front of one that may have gone before it was set. */
    private static boolean mustPrecede(Sent one, Sent other) {
        boolean sooner = one.dueMs() < other.dueMs() || (one.dueMs() == other.dueMs() && one.number() < other.number());
        return sooner && one.batch() <= other.batch();
    }

    private void report(Rule rule, Line line, String what) {
        violations.add(new Violation(rule, "of key " + line.key() + ", " + sent.get(line) + " " + what));
    }
}
