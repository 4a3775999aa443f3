package dev.stillframe.core.reads.store;

/** A table of a service that is held whole, or is being copied, and what its memory is worth. For the store's writer. */
record WholeTable(GroupRows group, Table table, Index index) {
    /** A table is kept all in memory if that takes up to so many times its share, since hot rows alone save less and less. */
    private static final int WHOLE_FACTOR = 4;

    /** What it could send to disk. */
    long spareBytes() {
        return index.sizeBytes() - index.disk.stubBytes();
    }

    /** Of each byte that it has in memory. */
    double worth() {
        return Math.max((index.disk.heat + 1) / spareBytes(), worthInMemory());
    }

    /** Of each byte, if none lay on disk. */
    double worthInMemory() {
        return WHOLE_FACTOR * (index.disk.heat + 1) / table.wholeBytes();
    }
}
