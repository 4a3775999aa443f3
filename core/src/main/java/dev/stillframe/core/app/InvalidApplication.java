package dev.stillframe.core.app;

import java.util.List;

/** A jar that cannot be deployed. The message lists each problem, where it is, and what to do instead. */
public final class InvalidApplication extends Exception {
    private final List<String> problems;

    private final boolean overBudget;
    private final List<String> outline;

    InvalidApplication(List<String> problems) {
        this(problems, false, List.of());
    }

    InvalidApplication(List<String> problems, boolean overBudget, List<String> outline) {
        super("the application was refused:\n  " + String.join("\n  ", problems));
        this.problems = problems;
        this.overBudget = overBudget;
        this.outline = outline;
    }

    /** Its {@link Program#outline}, if loading got that far, or else nothing. */
    public List<String> outline() {
        return outline;
    }

    /** Whether its static initializers ran out of their budget. */
    public boolean isOverBudget() {
        return overBudget;
    }

    public List<String> problems() {
        return problems;
    }
}
