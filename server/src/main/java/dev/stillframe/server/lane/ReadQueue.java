package dev.stillframe.server.lane;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The reads that a lane has not begun, in the order of their arrival. It is bounded in time: a read that would wait too
 * long is refused as it arrives, when that costs least, and those that are let in stay prompt under any load.
 */
final class ReadQueue {
    /** For a burst or a pause, which the lane may well work off. */
    static final long LONGEST_WAIT_NANOS = 200_000_000;

    /** A backlog that has stood for {@link #BURST_NANOS} will not go away, and a long one serves no more than a short one. */
    static final long OVERLOADED_WAIT_NANOS = 100_000_000;

    private static final long BURST_NANOS = 2_000_000_000;

    /** A few slow reads, as on a node that has just started, are no overload. */
    static final int ALWAYS_ROOM_FOR = 64;

    /** One dear read, or one pause, says little about the next. */
    private static final long DEAREST_READ_NANOS = 5_000_000;

    /** A read that has waited this long is part of a backlog. */
    private static final long BACKLOG_NANOS = 20_000_000;

    /** The estimate follows about this much of the lane's recent work. */
    private static final long MEMORY_NANOS = 100_000_000;

    private final ArrayDeque<OpenRead> reads = new ArrayDeque<>();
    private long recentNanos;
    private long recentReads;
    private long promptAtNanos;
    private int taken;

    boolean isFull(long nowNanos) {
        boolean few = reads.size() < ALWAYS_ROOM_FOR;
        if (few || nowNanos - reads.element().arrivedNanos <= BACKLOG_NANOS) {
            promptAtNanos = nowNanos;
            if (few || recentReads < ALWAYS_ROOM_FOR) {
                return false;
            }
        }
        long allowedNanos = nowNanos - promptAtNanos < BURST_NANOS ? LONGEST_WAIT_NANOS : OVERLOADED_WAIT_NANOS;
        return reads.size() * recentNanos >= allowedNanos * recentReads;
    }

    void add(OpenRead read) {
        reads.add(read);
    }

    /** For a read that has had its wait. */
    void addFirst(OpenRead read) {
        reads.addFirst(read);
    }

    @Nullable
    OpenRead poll() {
        OpenRead read = reads.poll();
        taken += read == null ? 0 : 1;
        return read;
    }

    int size() {
        return reads.size();
    }

    /** Hears that the lane has worked for this long, on the reads that it has taken since, or on whatever held them up. */
    void spent(long nanos) {
        if (taken > 0 || !reads.isEmpty()) {
            recentNanos += Math.min(nanos, taken > 0 ? taken * DEAREST_READ_NANOS : BACKLOG_NANOS);
            recentReads += taken;
            taken = 0;
        }
        if (recentNanos > MEMORY_NANOS) {
            recentNanos /= 2;
            recentReads = (recentReads + 1) / 2;
        }
    }
}
