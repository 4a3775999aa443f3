package dev.stillframe.history.check;

import dev.stillframe.history.History;
import dev.stillframe.history.Sighting;
import dev.stillframe.history.probe.Cells;
import java.util.List;

/**
 * Checks every promise. P5 has no rule of its own: the cells are rebuilt from the clients' updates alone, so a read that
 * changed anything would make a later answer wrong.
 */
public final class Checker {
    private Checker() {}

    public static Verdict check(History history) {
        return check(history, List.of());
    }

    /** The same, with what the run's watchers had after each event. */
    public static Verdict check(History history, List<Sighting> sightings) {
        Verdict verdict = new Verdict();
        Logs logs = new Logs(history.setup(), history.blocks(), verdict);
        Tokens tokens = new Tokens(history.operations());
        Mail mail = new Mail(verdict);
        Cells cells = new Replay(history.setup(), logs, mail, verdict).run();
        List<Execution> executions = new UpdateRules(history, tokens, verdict).match(logs);
        var reads = new ReadRules(history.setup(), logs, cells, tokens, verdict);
        reads.check(history.operations());
        var realTime = new RealTimeRules(history, tokens, verdict);
        realTime.check(executions);
        new WatchRules(history, reads, realTime, verdict).check(sightings);
        new FailureRules(history, logs.holders(), tokens, mail, verdict).check();
        return verdict;
    }
}
