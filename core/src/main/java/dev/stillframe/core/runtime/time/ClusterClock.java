package dev.stillframe.core.runtime.time;

import dev.stillframe.core.base.thread.Owner;

/** The monotonic clock, pulled forward by every cluster clock and stamp that this node hears. */
public final class ClusterClock {
    private static final long UNSET = Long.MIN_VALUE;

    /** The distance from the monotonic clock. Seats that share one hear at once whatever any of them hears. */
    public static final class Offset {
        private long micros = UNSET;
    }

    private final Owner owner = Owner.current();
    private final Timers timers;
    private final Offset offset;

    public ClusterClock(Timers timers, Offset offset) {
        this.offset = offset;
        this.timers = timers;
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

    /** Takes another clock's reading, where 0 stands for none. */
    public void hear(long reading) {
        owner.check();
        if (reading > 0) {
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
