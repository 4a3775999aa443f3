package dev.stillframe.core.runtime.time;

import org.jspecify.annotations.Nullable;

/** How busy a node's replica thread is. */
public final class Load {
    private static final long WINDOW_MICROS = 100_000;
    private static final long CROWDED_MICROS = 500_000;
    private static final int AT_EASE_PERCENT = 50;
    private static final int SATURATED_PERCENT = 85;

    private long windowStart;
    private long workedMicros;
    private long unseenMicros;
    private int busyPercent;
    private int turnsPercent;
    private @Nullable Load shared;
    private long crowdedUntil;
    private long now;

    Load() {}

    /** Notes that enough reads overlap for batching their fetches to pay. A few clients in closed loops never get this far. */
    public void crowded(long atMicros) {
        crowdedUntil = atMicros + CROWDED_MICROS;
    }

    /** Notes work that the clock did not show, as in a simulated turn. */
    public void workedUnseen(long micros) {
        workedMicros += micros;
        unseenMicros += micros;
    }

    /** Notes a stretch of work, from the first event after one turn to the end of the next. */
    public void worked(long fromMicros, long toMicros) {
        now = toMicros;
        workedMicros += toMicros - fromMicros;
        long windowMicros = now - windowStart;
        if (windowMicros >= WINDOW_MICROS) {
            busyPercent = (int) (busyPercent + 100 * workedMicros / windowMicros) / 2;
            turnsPercent = (int) (turnsPercent + 100 * (workedMicros - unseenMicros) / windowMicros) / 2;
            unseenMicros = 0;
            windowStart = now;
            workedMicros = 0;
        }
    }

    /** Whether fetches should gather between their rounds. */
    public boolean isPaced() {
        return now < crowdedUntil;
    }

    /** The share of recent time that the replica's thread has worked, or waited for a core to work on. */
    public int busyPercent() {
        return busyPercent;
    }

    /**
     * For a held replica, how busy all of its node's seats keep their thread, and for any other 0. Workers' jobs do not count,
     * since the thread takes those only while it has time for them.
     */
    public int sharedPercent() {
        return shared == null ? 0 : Math.min(100, shared.turnsPercent);
    }

    public void shareThreadWith(Load node) {
        shared = node;
    }

    public boolean isAtEase() {
        return busyPercent < AT_EASE_PERCENT;
    }

    /** Whether more work would only queue. */
    public boolean isSaturated() {
        return busyPercent >= SATURATED_PERCENT;
    }
}
