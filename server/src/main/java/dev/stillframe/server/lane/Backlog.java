package dev.stillframe.server.lane;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How long a new read would wait on one lane. One shared connection can bring more reads than its lane can run, so that lane
 * passes the excess to the others in use. Any lane's thread may call this.
 */
final class Backlog {
    /** A read that would wait less than this is not worth two changes of thread. */
    private static final long LEAST_GAIN_NANOS = 300_000;

    private final AtomicLong queuedNanos = new AtomicLong();

    /** Reads that others have passed to this lane, and that it has yet to see. */
    private final AtomicInteger coming = new AtomicInteger();

    /**
     * The place of the lane that should take a read, or -1 if that should stay. A lane keeps what it can run in the time for which it
     * gathers, so that its batches stay whole.
     */
    static int shortest(List<Backlog> lanes, int inUse, long ownNanos, long gatheringNanos, long nanosPerRead) {
        int best = -1;
        long leastNanos = ownNanos - ownNanos / 8 - LEAST_GAIN_NANOS;
        for (int place = 0; ownNanos > gatheringNanos && leastNanos > 0 && place < inUse; place++) {
            Backlog other = lanes.get(place);
            long nanos = other.queuedNanos.getOpaque() + other.coming.get() * nanosPerRead;
            if (nanos < leastNanos) {
                leastNanos = nanos;
                best = place;
            }
        }
        return best;
    }

    /** For its own lane. */
    void setQueued(long nanos) {
        queuedNanos.setOpaque(nanos);
    }

    void expectGuest() {
        coming.incrementAndGet();
    }

    void guestArrived() {
        coming.decrementAndGet();
    }
}
