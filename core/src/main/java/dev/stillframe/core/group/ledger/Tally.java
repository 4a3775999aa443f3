package dev.stillframe.core.group.ledger;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.random.RandomGenerator;

/**
 * The replicated numbers that change with nearly every block, kept beside the tree so that an empty block leaves the
 * tree alone.
 *
 * @param wallMicros the leader's wall clock, from which a cluster that was wholly down tells for how long
 * @param runningMicros time for which the group has run, which a jump of the cluster clock cannot hurry
 * @param keyBytes the size of the idempotency keys and their replies
 * @param ids how many ids the group has handed out
 */
public record Tally(long wallMicros, long runningMicros, long keyBytes, long ids) {
    static final Tally ZERO = new Tally(0, 0, 0, 0);

    /** Ids from counts below this are under 2^53, so that every reader of JSON takes them exactly. */
    private static final long EXACT_COUNTS = 1L << 43;

    /** Ids from counts below this are positive. */
    private static final long ALL_COUNTS = 1L << 53;

    /** With less room than this for exact ids, being unique matters more. */
    private static final long LEAST_ROOM = 1L << 41;

    /** A count beyond all that a lost history can have reached from this one, by a random part of the room that is left. */
    public static long leapOfIds(long count, RandomGenerator random) {
        long longest = EXACT_COUNTS - count >= LEAST_ROOM ? (EXACT_COUNTS - count) / 4 : (ALL_COUNTS - count) / 64;
        return count + random.nextLong(longest / 8, longest);
    }

    /** More than a group draws in a second, on average. Four years of outages keep its ids exact. */
    private static final long COUNTS_PER_SECOND = 1 << 16;

    /**
     * A count beyond all that the group can have reached from this one in an outage, had it in truth run, and then gone back to old disks.
     * So that a wrong clock cannot use up the room, a vast skip gives way to a random one.
     */
    public static long idsAfterOutage(long count, long outageMicros, RandomGenerator random) {
        long longest = Math.max(EXACT_COUNTS - count, LEAST_ROOM / 16) / 64;
        long skip = outageMicros / 1000 * COUNTS_PER_SECOND / 1000;
        return count + (skip <= longest ? skip : random.nextLong(longest, 2 * longest));
    }

    static Tally read(Decoder in) {
        return new Tally(in.i64(), in.varint(), in.varint(), in.varint());
    }

    void write(Encoder out) {
        out.i64(wallMicros).varint(runningMicros).varint(keyBytes).varint(ids);
    }
}
