package dev.stillframe.core.reads.feed;

import dev.stillframe.core.reads.store.GroupRows;
import dev.stillframe.core.reads.store.Table;

/** What is known of one table, for the choice of those to hold whole. */
final class Holding {
    /** How long a table that the store had no room for is left alone. */
    private static final long REST_MICROS = 10_000_000;

    /** The time over which reads are averaged. */
    private static final double MEMORY_SECONDS = 10;

    private static final long UNUSED_MICROS = 60_000_000;
    private static final double MOST_CORRECTION = 2;

    final Filler filler;
    final Table table;

    /** Its size by its group's last {@link TableSizes}. */
    long listedBytes;

    /** Its place in the last plan. */
    int rank;

    private final GroupRows rows;
    private double recentReads;
    private boolean everRead;
    private long passedOverMicros;
    private long heldBytes;
    private long restUntil;

    /** By how much its listed size has proved too small. Without it, each new list would have it copied and dropped again. */
    private double correction = 1;

    Holding(Filler filler, GroupRows rows, Table table) {
        this.filler = filler;
        this.rows = rows;
        this.table = table;
    }

    /** Takes in the reads since the last time, and returns how many there were. */
    long count(long now, long elapsedMicros) {
        long reads = table.takeReads();
        recentReads = recentReads * StrictMath.exp(-elapsedMicros / 1e6 / MEMORY_SECONDS) + reads;
        everRead |= reads > 0;
        if (heldBytes > 0) {
            grew(now);
        }
        return reads;
    }

    /** About how many lookups it has had in the last ten seconds. */
    double recentReads() {
        return recentReads;
    }

    /** Hears that the node has been busy with reads for so much longer. */
    void othersWereRead(long elapsedMicros) {
        passedOverMicros += elapsedMicros;
    }

    /** Whether the node's reads have shown that they do without it. One read ends that for good, so a table is not copied over and over. */
    boolean isUnused() {
        return !everRead && passedOverMicros >= UNUSED_MICROS;
    }

    boolean isWhole() {
        return table.unfilledFrom() == null;
    }

    boolean isBegun() {
        return table.wholeBytes() > 0;
    }

    boolean isResting(long now) {
        return now < restUntil;
    }

    boolean isIdleAndEmpty() {
        return listedBytes == 0 && recentReads < 0.5 && table.id() < 0 && table.wholeBytes() <= Table.EMPTY_BYTES;
    }

    /** What it takes whole: exactly if it is held, and otherwise at a guess. */
    long bytes() {
        return isWhole()
                ? table.wholeBytes()
                : Math.max(Math.max((long) (listedBytes * correction), Table.EMPTY_BYTES), table.wholeBytes());
    }

    /** Notes its size, and returns false if the store has dropped it for want of room. */
    boolean grew(long now) {
        if (!isBegun()) {
            learnSize(heldBytes);
            restUntil = now + REST_MICROS;
        }
        heldBytes = table.wholeBytes();
        return isBegun();
    }

    void drop() {
        learnSize(table.wholeBytes());
        rows.dropWhole(table);
        emptied();
    }

    private void learnSize(long leastBytes) {
        // A table that has outgrown its listing is another matter: the next list will say so.
        correction = Math.clamp((double) leastBytes / Math.max(1, listedBytes), correction, MOST_CORRECTION);
        listedBytes = Math.max(listedBytes, (long) (leastBytes / correction));
    }

    void emptied() {
        heldBytes = 0;
    }
}
