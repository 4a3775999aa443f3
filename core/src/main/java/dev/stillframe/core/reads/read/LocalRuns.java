package dev.stillframe.core.reads.read;

import dev.stillframe.core.runtime.time.Ration;

/**
 * Decides when a leader runs an update's reads that a reader could run. Here each costs a hundred times as much, mostly to the other
 * groups' replicas, which serve its rows. Readers mostly hand reads back because some group is late, so taking them all would make
 * every group later still.
 */
final class LocalRuns {
    /** The ration is one run in this time, and may be saved for {@link #SAVED_MICROS}. */
    private static final long MICROS_EACH = 50_000;

    private static final long SAVED_MICROS = 2_000_000;

    /** Readers that have done none of the reads for this long are not merely busy. */
    private static final long GONE_MICROS = 500_000;

    /** In their absence, only runs that do not end hold back others. Those wait for a late group, as the next would. */
    private static final int MOST_OPEN = 32;

    private final Ration ration = new Ration(SAVED_MICROS);
    private long unservedSince = Long.MAX_VALUE;
    private int open;

    void servedByReader() {
        unservedSince = Long.MAX_VALUE;
    }

    /** Whether the ration has room for one more, which is then taken from it. */
    boolean takeRation(long now) {
        boolean hasRoom = ration.hasRoom(now);
        if (hasRoom) {
            ration.spend(MICROS_EACH, now);
        }
        return hasRoom;
    }

    /** Hears that no reader has done some reads, and returns whether they may run here now. */
    boolean takeBack(long now) {
        unservedSince = Math.min(unservedSince, now);
        return (now - unservedSince >= GONE_MICROS && open < MOST_OPEN) || takeRation(now);
    }

    void began() {
        open++;
    }

    void ended() {
        open--;
    }
}
