package dev.stillframe.core.runtime.time;

import java.util.function.LongSupplier;

/**
 * How busy a node is, and so how long it lets work gather. A batch or a wake-up costs far more than anything that it is
 * for, so under load a node has fewer of both.
 */
public final class Load {
    private static final long WINDOW_MICROS = 100_000;
    private static final long CROWDED_MICROS = 500_000;
    private static final long PACE_MICROS = 500;

    private static final int MOST_STRAIN = 8;

    private static final int SATURATED_PERCENT = 85;

    // Shares of the time for which the thread had work and no core.
    private static final int EASED_PERCENT = 15;
    private static final int STRAINED_PERCENT = 30;

    private final LongSupplier cpuClock;
    private long windowStart;
    private long windowCpuMicros;
    private long workedMicros;
    private int busyPercent;
    private int cpuPercent;

    /** How many times longer than usual the pace is. Where cores are short, fewer and fuller turns are the remedy. */
    private int strain = 1;

    private long crowdedUntil;
    private long now;

    /** {@code cpuClock} gives the microseconds of processor that the replica's thread has used. */
    Load(LongSupplier cpuClock) {
        this.cpuClock = cpuClock;
    }

    /** Notes that enough calls overlap for batching to pay. A few clients in closed loops never get this far. */
    public void crowded(long atMicros) {
        crowdedUntil = atMicros + CROWDED_MICROS;
    }

    /** Notes that the thread got a core this much later than it had asked to. */
    public void overslept(long micros) {
        workedMicros += micros;
    }

    /** Notes a stretch of work, from the first event after one turn to the end of the next. */
    public void worked(long fromMicros, long toMicros) {
        now = toMicros;
        workedMicros += toMicros - fromMicros;
        long windowMicros = now - windowStart;
        if (windowMicros < WINDOW_MICROS) {
            return;
        }
        long cpuMicros = cpuClock.getAsLong();
        busyPercent = (int) (busyPercent + 100 * workedMicros / windowMicros) / 2;
        cpuPercent = (cpuPercent + Math.clamp(100 * (cpuMicros - windowCpuMicros) / windowMicros, 0, 100)) / 2;
        int waitingPercent = busyPercent - cpuPercent;
        if (waitingPercent >= STRAINED_PERCENT || waitingPercent < EASED_PERCENT) {
            strain = Math.clamp(strain + (waitingPercent >= STRAINED_PERCENT ? 1 : -1), 1, MOST_STRAIN);
        }
        windowStart = now;
        windowCpuMicros = cpuMicros;
        workedMicros = 0;
    }

    public boolean isPaced() {
        return now < crowdedUntil;
    }

    /** The least time between turns, or zero while the node answers each event at once. */
    public long paceMicros() {
        return isPaced() ? PACE_MICROS * strain : 0;
    }

    /** The share of recent time that the replica's thread has worked, or waited for a core to work on. */
    public int busyPercent() {
        return busyPercent;
    }

    /** Whether more work would only queue. */
    public boolean isSaturated() {
        return busyPercent >= SATURATED_PERCENT;
    }
}
