package dev.stillframe.core.runtime.time;

/**
 * The part of a replica's turn that no block waits for. A busy replica has several turns for each block, and to ask every protocol in
 * each whether it has work would cost as much as the block. So a turn may leave its chores out. They then run when they have asked
 * to, after any event that may concern them, and within {@link #LATEST_MICROS} at all events.
 */
public final class Chores {
    private static final long PERIOD_MICROS = 20_000;

    /** Longer than any follower goes without an append, so that the thread seldom wakes for chores alone. */
    private static final long LATEST_MICROS = 150_000;

    private final Timers timers;
    private boolean due = true;
    private boolean wanted = true;
    private long ranAt;
    private long askedAt;

    Chores(Timers timers) {
        this.timers = timers;
    }

    /** Hears of an event that may concern them. The next turn has them. */
    public void want() {
        wanted = true;
    }

    /** Whether an event has called for them. */
    public boolean areWanted() {
        return wanted;
    }

    /** Whether a turn that began now would have them. */
    public boolean areDue() {
        return wanted || timers.now() >= Math.min(askedAt, ranAt + PERIOD_MICROS);
    }

    /** Decides whether this turn has them. */
    public void beginTurn(boolean mayWait) {
        due = !mayWait || areDue();
        wanted = false;
        if (due) {
            ranAt = timers.now();
            askedAt = Long.MAX_VALUE;
        } else {
            timers.wakeAt(Math.min(askedAt, ranAt + LATEST_MICROS));
        }
    }

    /** Runs one if this turn has them, and remembers when it next wants a turn. */
    public void run(Runnable chore) {
        if (due) {
            askedAt = Math.min(askedAt, timers.wishOf(chore));
        }
    }
}
