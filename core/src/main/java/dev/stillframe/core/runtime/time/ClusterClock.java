package dev.stillframe.core.runtime.time;

import dev.stillframe.core.base.thread.Owner;

/** The monotonic clock, pulled forward by every cluster clock and stamp that this node hears. */
public final class ClusterClock {
    private static final long UNSET = Long.MIN_VALUE;

    private final Owner owner = Owner.current();
    private final Timers timers;
    private long offset = UNSET;

    public ClusterClock(Timers timers) {
        this.timers = timers;
    }

    /** False from a start until a running peer is heard, or this node leads and has to tell the time itself. */
    public boolean isSet() {
        return offset != UNSET;
    }

    /** Microseconds, or 0 while the clock is not set. */
    public long now() {
        owner.check();
        return isSet() ? timers.now() + offset : 0;
    }

    /** Takes another clock's reading, where 0 stands for none. */
    public void hear(long reading) {
        owner.check();
        if (reading > 0) {
            offset = Math.max(offset, reading - timers.now());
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
        return offset;
    }
}
