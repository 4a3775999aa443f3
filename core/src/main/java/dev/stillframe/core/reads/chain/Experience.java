package dev.stillframe.core.reads.chain;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.reads.prefetch.Habit;

/** What one thread has learnt of one method. No answer depends on it. */
final class Experience {
    /** So many reads in a row may fall back before any is held back, since one miss says little. */
    private static final int FORGIVEN = 3;

    /** At most one read in 64 then runs twice, however many would fall back. */
    private static final int MOST_DOUBLINGS = 6;

    final ServiceMethod method;
    final Habit habit = new Habit();

    private int fallbacks;
    private int pausedReads;

    Experience(ServiceMethod method) {
        this.method = method;
    }

    /** Counts a read that begins at the method, and returns whether it should go straight to the general engine. */
    boolean isPaused() {
        if (pausedReads == 0) {
            return false;
        }
        pausedReads--;
        return true;
    }

    void succeeded() {
        fallbacks = Math.max(0, Math.min(fallbacks, FORGIVEN + 1) - 1);
    }

    void fellBack() {
        fallbacks = Math.min(fallbacks + 1, FORGIVEN + MOST_DOUBLINGS);
        pausedReads = (1 << Math.max(0, fallbacks - FORGIVEN)) - 1;
    }
}
