package dev.stillframe.core.reads.store;

/**
 * Leaves a disk alone for a while after it has cost a table, and for twice as long each time that this recurs. Otherwise one that is
 * full, failing or too slow would have the groups send the same tables over and over.
 */
final class DiskTrouble {
    private static final long FIRST_PAUSE_MICROS = 5_000_000;
    private static final long LAST_PAUSE_MICROS = 320_000_000;
    private static final long HUNG_MICROS = 2_000_000;

    private long now;
    private long heardAt;
    private long pauseMicros;
    private long growthAt;
    private long writesAt;

    /** @param silent whether the disk has work, and has ended none since the last call */
    void advanceTo(long micros, boolean silent) {
        now = micros;
        if (!silent) {
            heardAt = now;
        } else if (now - heardAt > HUNG_MICROS) {
            stopWrites();
        }
    }

    /** Whether more tables may be planned for than the disk has. */
    boolean allowsGrowth() {
        return now >= growthAt;
    }

    boolean allowsWrites() {
        return now >= writesAt;
    }

    void stopGrowth() {
        if (allowsGrowth()) {
            boolean recurs = now - growthAt < LAST_PAUSE_MICROS;
            pauseMicros = Math.clamp(recurs ? 2 * pauseMicros : 0, FIRST_PAUSE_MICROS, LAST_PAUSE_MICROS);
            growthAt = now + pauseMicros;
        }
    }

    void stopWrites() {
        stopGrowth();
        writesAt = growthAt;
    }
}
