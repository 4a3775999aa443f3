package dev.stillframe.core.reads.store;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import org.jspecify.annotations.Nullable;

/** What a store holds of one table of one group, and how much it is read. */
public final class Table {
    /** The id of keys that no store holds. */
    public static final long NONE = 0;

    /** The id of the table whose one row says which code a group runs. */
    public static final long DEPLOYMENT = 1;

    /** The id of the table whose one row gives a group's time of day. */
    public static final long SKEW = 2;

    /** What a table with no rows takes. */
    public static final long EMPTY_BYTES = 32;

    private final long id;
    private final byte[] prefix;
    private final byte[] end;

    /** Every row, from the first up to wherever the fill has come. */
    volatile @Nullable Index whole;

    /** A shorter way to the rows of {@link #whole}. */
    volatile @Nullable HashIndex hash;

    /** Rows that were fetched one by one. */
    volatile @Nullable Index hot;

    /** A sample of the lookups. Lanes add to it with no care for each other, since a lost one does no harm. */
    int sampledReads;

    // For HashIndexes: the same without scans, the rows changed meanwhile, and what it has made of those that it took.
    int sampledLookups;
    long changes;
    double recentLookups;

    /** The key at which the next hot rows are evicted. */
    byte[] hand;

    Table(long id) {
        this.id = id;
        this.prefix = prefixOf(id);
        this.end = StateKeys.after(prefix);
        this.hand = prefix;
    }

    /** A service's table is known by its prefix, which is negative. */
    static long idOf(byte[] key, int length) {
        if (length >= Long.BYTES && key[0] < 0) {
            return Keys.word(key, length, 0);
        }
        int space = length >= 2 && key[0] == 0 ? key[1] : -1;
        if (space == PlatformRow.DEPLOYMENT.spaceNumber()) {
            return DEPLOYMENT;
        }
        return space == PlatformRow.SKEW.spaceNumber() ? SKEW : NONE;
    }

    /** No key follows the prefix -1, so that table would have no end. */
    static boolean canBeHeld(long id) {
        return id < -1 || id == DEPLOYMENT || id == SKEW;
    }

    static int prefixLength(long id) {
        return id < 0 ? Long.BYTES : 2;
    }

    public static byte[] prefixOf(long id) {
        return id < 0
                ? new Encoder(Long.BYTES).i64(id).toBytes()
                : (id == SKEW ? PlatformRow.SKEW : PlatformRow.DEPLOYMENT).key().toBytes();
    }

    public boolean isOfPlatform() {
        return id > 0;
    }

    public long id() {
        return id;
    }

    /** The first key after the table. */
    public byte[] end() {
        return end;
    }

    /** The first key that the fill has not reached, or null if the table is held whole. */
    public byte @Nullable [] unfilledFrom() {
        Index index = whole;
        return index == null ? prefix : index.limit();
    }

    /** The bytes of the part that is filled, in memory and on disk. */
    public long wholeBytes() {
        Index index = whole;
        return index == null ? 0 : index.sizeBytes() + index.disk.pageBytes();
    }

    /** About how many lookups there have been since this was last called. A scan counts as several. */
    public long takeReads() {
        long reads = sampledReads;
        sampledReads = 0;
        return reads;
    }

    /** The index that may know of a key. */
    @Nullable
    Index indexFor(byte[] key, int length) {
        Index index = whole;
        return index != null && index.covers(key, length) ? index : hot;
    }

    byte[] prefix() {
        return prefix;
    }

    /** Also of an index that is still being built. */
    long hashBytes() {
        Index index = whole;
        return index == null || index.hash == null ? 0 : index.hash.sizeBytes();
    }

    /** Only new lookups earn it another. */
    void dropHash() {
        Index index = whole;
        if (index != null && index.hash != null) {
            hash = null;
            index.hash.drop();
            index.hash = null;
            recentLookups = 0;
        }
    }

    long hotBytes() {
        Index index = hot;
        return index == null ? 0 : index.sizeBytes();
    }
}
