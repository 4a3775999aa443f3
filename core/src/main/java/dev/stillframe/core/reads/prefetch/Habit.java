package dev.stillframe.core.reads.prefetch;

import dev.stillframe.core.group.catalog.Invocation;
import org.jspecify.annotations.Nullable;

/** What one method's calls tend to read. It takes a few lessons, makes a plan of them, and now and then starts again. */
public final class Habit {
    private static final int LESSONS = 24;
    private static final int CALLS_BETWEEN_COURSES = 100_000;

    /** A method whose calls seldom return is not watched for ever. */
    private static final int MOST_TRIES = 8 * LESSONS;

    private @Nullable Tally tally = new Tally();
    private Plan plan = Plan.NONE;
    private int calls;
    private final int spacing;
    private int untilWatched;

    public Habit() {
        this(1);
    }

    /** Watches one call in so many. Calls that follow one another share much by chance, such as their user, which misleads a plan. */
    public Habit(int spacing) {
        this.spacing = spacing;
    }

    public Plan plan() {
        return plan;
    }

    /** Counts a call, and returns a lesson if this one should be watched. */
    public @Nullable Lesson watch(Invocation call) {
        if (--untilWatched > 0) {
            return null;
        }
        untilWatched = spacing;
        calls++;
        if (tally != null && calls > MOST_TRIES) {
            tally = null;
        } else if (calls > CALLS_BETWEEN_COURSES / spacing) {
            tally = new Tally();
            calls = 0;
        }
        return tally == null ? null : new Lesson(this, call);
    }

    void learn(Lesson lesson) {
        if (tally != null && tally.add(lesson) == LESSONS) {
            plan = tally.plan();
            tally = null;
        }
    }
}
