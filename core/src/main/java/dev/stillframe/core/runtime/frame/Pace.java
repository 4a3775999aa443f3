package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.runtime.time.Timers;

/** When to pass news on: as soon as a round is complete, and otherwise after a while, so that no straggler stops it. */
final class Pace {
    /** Longer than the time between a busy group's blocks, so that whole rounds come first. */
    private static final long PATIENCE_MICROS = 30_000;

    private static final long NEVER = Long.MAX_VALUE;

    private final Timers timers;
    private long round;
    private long version;
    private long dueAt = NEVER;

    Pace(Timers timers) {
        this.timers = timers;
    }

    /**
     * Returns whether to send now, and then takes it as sent.
     *
     * @param newRound the stamp of the newest complete round
     * @param newVersion differs whenever there is something to send
     */
    boolean take(long newRound, long newVersion, boolean urgent) {
        if (newVersion != version && dueAt == NEVER) {
            dueAt = timers.now() + PATIENCE_MICROS;
        }
        if (!urgent && newRound <= round && !timers.isDue(dueAt)) {
            return false;
        }
        round = newRound;
        version = newVersion;
        dueAt = NEVER;
        return true;
    }

    /** The round that was last sent. */
    long round() {
        return round;
    }
}
