package dev.stillframe.core.fetch;

/**
 * Decides when a node on a grid asks for one group's changes. It follows a group only while it reads enough of its rows
 * to pay for that, so the changes that reach a node are bounded by its own reads, however large the cluster.
 */
final class Interest {
    static final long FOLLOW_MICROS = 40_000;

    private static final int CHANGES_PER_LOOKUP = 16;
    private static final int FREE_CHANGES = 256;
    private static final long TRIAL_MICROS = 2_000_000;
    private static final long PAUSE_MICROS = 10_000_000;

    private boolean wanted;
    private long followAt;
    private long trialEndsAt;
    private long credit;
    private boolean paused;

    void lookedUp(int rows) {
        wanted = true;
        credit += (long) rows * CHANGES_PER_LOOKUP;
    }

    void heard(Changes changes) {
        for (Changes.Block block : changes.blocks()) {
            credit -= block.written().keys().length;
        }
    }

    boolean isPaused() {
        return paused;
    }

    /** Returns whether to ask now. */
    boolean takeTurn(long now) {
        if (!wanted || now < followAt) {
            return false;
        }
        wanted = false;
        if (now >= trialEndsAt) {
            paused = credit < -FREE_CHANGES;
            credit = 0;
            trialEndsAt = now + (paused ? PAUSE_MICROS : TRIAL_MICROS);
        }
        followAt = paused ? trialEndsAt : now + FOLLOW_MICROS;
        return !paused;
    }
}
