package dev.stillframe.core.runtime.time;

import dev.stillframe.core.base.thread.Owner;
import java.util.concurrent.TimeUnit;

/** The monotonic clock, pulled forward by every cluster clock and stamp that this node hears. */
public final class ClusterClock {
    /** How far the stamps leap when a group has lost blocks, so that every later stamp lies beyond all of the lost history's. */
    public static final long HISTORY_MICROS = TimeUnit.DAYS.toMicros(1_000);

    /** A leap falls short by as much as the clock was ahead of the wall clocks' account. */
    private static final long SHORTFALL_MICROS = TimeUnit.DAYS.toMicros(1);

    private static final long UNSET = Long.MIN_VALUE;

    /** The distance from the monotonic clock. Seats that share one hear at once whatever any of them hears. */
    public static final class Offset {
        private long micros = UNSET;
    }

    private final Owner owner = Owner.current();
    private final Timers timers;
    private final Offset offset;
    private final long startedAt;

    public ClusterClock(Timers timers, Offset offset) {
        this.offset = offset;
        this.timers = timers;
        this.startedAt = timers.now();
    }

    /** The time from one stamp to another, without the leaps between histories. It is only for what operators are shown. */
    public static long elapsedMicros(long from, long to) {
        return Math.max(0, (Math.max(0, to - from) + SHORTFALL_MICROS) % HISTORY_MICROS - SHORTFALL_MICROS);
    }

    /** Adds to a clock's reading the leaps between histories that a stamp shows it to lack. */
    public static long withLeapsOf(long stamp, long reading) {
        return reading + Math.max(0, stamp - reading + HISTORY_MICROS / 2) / HISTORY_MICROS * HISTORY_MICROS;
    }

    /** False from a start until a running peer is heard, or this node leads and has to tell the time itself. */
    public boolean isSet() {
        return offset.micros != UNSET;
    }

    /** Microseconds, or 0 while the clock is not set. */
    public long now() {
        owner.check();
        return isSet() ? timers.now() + offset.micros : 0;
    }

    /** When this seat started, on the monotonic clock. */
    public long startedAt() {
        return startedAt;
    }

    /** Takes another clock's reading, where 0 stands for none. */
    public void hear(long reading) {
        owner.check();
        if (reading > now()) {
            // The reading may be younger than this turn. Against the turn's time, every stall would put all clocks
            // ahead.
            timers.glance();
            offset.micros = Math.max(offset.micros, reading - timers.now());
        }
    }

    /** A token may be all that arrives from a group whose clock is ahead. It may also be old, so it sets no clock. */
    public void hearToken(long frame) {
        if (isSet()) {
            hear(frame);
        }
    }

    /** The distance from the monotonic clock, which only grows. */
    public long offset() {
        return offset.micros;
    }
}
