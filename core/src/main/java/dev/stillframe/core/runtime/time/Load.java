package dev.stillframe.core.runtime.time;

/** How busy a node's replica thread is. */
public final class Load {
    private static final long WINDOW_MICROS = 100_000;
    private static final long CROWDED_MICROS = 500_000;
    private static final int AT_EASE_PERCENT = 50;
    private static final int SATURATED_PERCENT = 85;

    private long windowStart;
    private long workedMicros;
    private int busyPercent;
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
    }

    /** Notes a stretch of work, from the first event after one turn to the end of the next. */
    public void worked(long fromMicros, long toMicros) {
        now = toMicros;
        workedMicros += toMicros - fromMicros;
        long windowMicros = now - windowStart;
        if (windowMicros >= WINDOW_MICROS) {
            busyPercent = (int) (busyPercent + 100 * workedMicros / windowMicros) / 2;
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

    public boolean isAtEase() {
        return busyPercent < AT_EASE_PERCENT;
    }

    /** Whether more work would only queue. */
    public boolean isSaturated() {
        return busyPercent >= SATURATED_PERCENT;
    }
}
