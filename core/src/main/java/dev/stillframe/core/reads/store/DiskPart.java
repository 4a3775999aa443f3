package dev.stillframe.core.reads.store;

/** How much of a whole table lies on disk, and how far {@link DiskTier} has come in sending more. For the store's writer. */
final class DiskPart {
    /** The key from which the next leaves go. */
    byte[] hand;

    /** Whether anything has gone since the hand last began at the table's start. */
    boolean lapWasFruitful;

    /** What the table took in memory when a whole lap found nothing to send. */
    long exhaustedBytes;

    /** Its recent lookups and changes, each of which may cost a read of the disk. */
    double heat;

    /** Whether a page that is read comes back into memory whole. */
    boolean returns;

    /** Whether its last leaf has lately been split. */
    boolean growsAtEnd;

    /** About. Lanes read this with no care, to guess how many pages a scan needs. */
    int rowsPerPage = 1;

    private final PageFile pages;
    private final Leaf leaf;
    private boolean mayHaveBases;
    private volatile long pageBytes;
    private long stubBytes;

    DiskPart(Store store, byte[] prefix) {
        this.pages = store.pages;
        this.leaf = store.countedLeaf;
        this.hand = prefix;
    }

    /** Any thread. */
    boolean exists() {
        return pageBytes > 0;
    }

    long pageBytes() {
        return pageBytes;
    }

    /** What the leaves take that have a base and no rows. */
    long stubBytes() {
        return stubBytes;
    }

    /** Comes before the table's first leaf with a base. Until then, leaves need not be looked at. */
    void begin() {
        mayHaveBases = true;
    }

    /** Hears that a cell has become one of the table's newest leaves, or has ceased to be. */
    void count(int cell, int cellBytes, int sign) {
        if (!mayHaveBases) {
            return;
        }
        leaf.load(cell);
        long base = leaf.base();
        if (base != Page.NONE) {
            stubBytes += leaf.count() == 0 ? (long) sign * cellBytes : 0;
            if (pages.count(base, sign)) {
                long before = pageBytes;
                pageBytes = before + (long) sign * pages.bytesOf(base);
            }
        }
    }
}
