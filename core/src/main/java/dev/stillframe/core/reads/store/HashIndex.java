package dev.stillframe.core.reads.store;

import dev.stillframe.core.codec.KeyWord;

/**
 * Leads from a key to the newest version of its row in one cache miss, for a table that is held whole. The leaves remain
 * the truth, and answer whatever this cannot: a frame before its bucket's last change, and a row that found no room. So it
 * keeps no versions, never grows, and may be dropped at any time.
 */
final class HashIndex {
    /** A row lies in one of so many neighbouring buckets, and tries them in the order of {@code home ^ probe}. */
    static final int PROBES = 8;

    /** At this, about one row in 25 is not in its first bucket. */
    private static final int LOAD_PERCENT = 62;

    final int group;
    final long table;

    /** The length of the table's prefix. */
    final int skip;

    /** The first frame that it serves. Set before lanes can see the index. */
    long since;

    /** Whether any entry has ever pointed into a leaf. A lane that sees this late only prefetches less. */
    boolean hasPointers;

    /** Whether rows that lie on disk may have no entry. It is set before the first is taken out. */
    volatile boolean partial;

    private final GroupRows rows;
    private final Cells cells;
    private final int buckets;
    private long address;
    private long clearedBytes;
    private int spilled;
    private volatile boolean dropped;

    /** It takes no memory before {@link #reserve}. */
    HashIndex(Cells cells, GroupRows rows, long table, long entryBytes) {
        this.cells = cells;
        this.rows = rows;
        this.group = rows.number;
        this.table = table;
        this.skip = Table.prefixLength(table);
        int perSlab = cells.bytesPerSlab() / Bucket.BYTES;
        long wanted = entryBytes * 100 / LOAD_PERCENT / Bucket.ROOM_BYTES + 1;
        this.buckets = wanted < perSlab
                ? Math.max(PROBES, Integer.highestOneBit(2 * (int) wanted - 1))
                : (int) Math.min(Math.ceilDiv(wanted, perSlab) * perSlab, Cells.MOST_BYTES / Bucket.BYTES);
    }

    /** The window is read first, since an index that has been dropped misses the blocks that come later. */
    boolean serves(long frame) {
        return rows.window.covers(frame) && frame >= since && !dropped;
    }

    /** Gives a handle all that it needs for a frame, or returns false if the index does not serve that. */
    boolean open(TableHandle handle, long frame) {
        int drops = cells.drops();
        Window window = rows.window;
        if (!window.covers(frame) || !serves(frame)) {
            return false;
        }
        handle.address = address;
        handle.buckets = buckets;
        handle.hasPointers = hasPointers;
        handle.partial = partial;
        handle.open(Math.max(since, window.oldest()), window.newest(), drops);
        return true;
    }

    int homeOf(int form, long word) {
        return homeOf(form <= Long.BYTES ? word | 1L << (Byte.SIZE * (form - 1)) : word);
    }

    /** The same by a {@link KeyWord}. */
    int homeOf(long keyWord) {
        return homeAmong(buckets, keyWord);
    }

    static int homeAmong(int buckets, long keyWord) {
        long hash = (keyWord ^ (keyWord >>> 23)) * 0x9E3779B97F4A7C15L;
        return (int) (((hash >>> Integer.SIZE) * buckets) >>> Integer.SIZE);
    }

    long addressOf(int bucket) {
        return address + (long) bucket * Bucket.BYTES;
    }

    long sizeBytes() {
        return (long) buckets * Bucket.BYTES;
    }

    /** Returns false if there is no room. */
    boolean reserve() {
        address = Cells.offsetOf(cells.reserve(sizeBytes()));
        return address != Cells.NONE;
    }

    /** Whether its memory has been cleared, so that it can take entries. */
    boolean isCleared() {
        return clearedBytes == sizeBytes();
    }

    void clearSome() {
        long bytes = Math.min(cells.bytesPerSlab(), sizeBytes() - clearedBytes);
        cells.memory().asSlice(address + clearedBytes, bytes).fill((byte) 0);
        clearedBytes += bytes;
    }

    void countSpill() {
        spilled++;
    }

    /** Whether the table has grown or changed so much that a new index would be faster. */
    boolean isWorn() {
        return spilled > buckets / 2;
    }

    boolean isDropped() {
        return dropped;
    }

    /** Frees its memory. */
    void drop() {
        dropped = true;
        cells.countDrop();
        cells.free(Cells.cellAt(address), sizeBytes());
    }
}
