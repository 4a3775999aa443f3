package dev.stillframe.core.reads.read;

/**
 * Tells from a lane's recent pace whether its queue is full. A long queue rides out a burst or a pause, but under overload
 * it serves no more than a short one, and everything late. So a queue that has once filled is kept short for a while.
 * {@code journal/overload.md} has the measurements.
 */
final class QueueDelay {
    static final long LONG_MICROS = 200_000;
    static final long SHORT_MICROS = 20_000;
    /** Shedding does not prolong this, or clients that ask again at once would keep the queue short for ever. */
    static final long OVERLOAD_MICROS = 2_000_000;

    /** A few slow reads are no overload while they can meet their deadlines, and on a new lane whatever they take. */
    private static final int FEW = 64;

    private static final long FEW_MICROS = 500_000;
    /** A lane's first reads load classes, and say nothing of the next. */
    private static final int FIRST_READS = 256;
    /** Enough to keep a lane at work. */
    private static final int LEAST = 4;

    /** The pace follows about this much of the lane's recent work. */
    private static final double MEMORY_MICROS = 50_000;
    /** One dear read, or one pause, says little about the next: a turn counts for this, or thrice what was expected. */
    private static final double SURPRISE_MICROS = 10_000;

    private double recentMicros;
    private double recentReads;
    private long allReads;
    private long overloadedUntil = Long.MIN_VALUE;

    /** Whether a read with so much time left would wait too long behind so many. */
    boolean isFull(Task.Sender sender, int queued, long leftMicros, long now) {
        boolean paceIsKnown = recentMicros > 2 * SURPRISE_MICROS && (queued >= FEW || allReads >= FIRST_READS);
        return queued >= LEAST
                && paceIsKnown
                && queued * microsPerRead() > (double) allowedMicros(sender, queued, leftMicros, now);
    }

    /** Hears that a read has been refused for want of room. */
    void overflowed(long now) {
        if (now >= overloadedUntil) {
            overloadedUntil = now + OVERLOAD_MICROS;
        }
    }

    /** Hears that the lane has worked for this long, on so many new reads or on whatever held them up. */
    void spent(long micros, int reads) {
        double counted = Math.min((double) micros, Math.max(SURPRISE_MICROS, 3 * reads * microsPerRead()));
        double kept = MEMORY_MICROS / (MEMORY_MICROS + counted);
        recentMicros = kept * recentMicros + counted;
        recentReads = kept * recentReads + reads;
        allReads += reads;
    }

    /** For a read whose turn has come: whether the pace has proved much slower than was thought when it arrived. */
    static boolean wasTooLong(Task.Sender sender, int queued, long waitedMicros) {
        return queued >= FEW && waitedMicros > longestMicros(sender) / 4 * 5;
    }

    /** A peer's read has been through a queue there too. */
    private static long longestMicros(Task.Sender sender) {
        return sender == Task.Sender.PEER ? LONG_MICROS / 2 : LONG_MICROS;
    }

    private long allowedMicros(Task.Sender sender, int queued, long leftMicros, long now) {
        if (now < overloadedUntil) {
            return SHORT_MICROS;
        }
        if (now < overloadedUntil + OVERLOAD_MICROS) {
            return LONG_MICROS / 2; // On probation.
        }
        return queued < FEW ? Math.max(FEW_MICROS, leftMicros / 2) : longestMicros(sender);
    }

    double microsPerRead() {
        return recentMicros / Math.max(1, recentReads);
    }
}
