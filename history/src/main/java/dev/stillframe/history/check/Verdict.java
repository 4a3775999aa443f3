package dev.stillframe.history.check;

import java.util.ArrayList;
import java.util.List;

/** What the checker found. */
public final class Verdict {
    private final List<Violation> violations = new ArrayList<>();
    private final List<Violation> excused = new ArrayList<>();

    /** Empty if every promise held. */
    public List<Violation> violations() {
        return List.copyOf(violations);
    }

    /** What would have been violations, had no machine been suspended with all of its clocks stopped. */
    public List<Violation> excused() {
        return List.copyOf(excused);
    }

    void broke(Rule rule, String evidence) {
        violations.add(new Violation(rule, evidence));
    }

    void excuse(Rule rule, String evidence) {
        excused.add(new Violation(rule, evidence));
    }
}
