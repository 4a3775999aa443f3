package dev.stillframe.core.fetch;

import dev.stillframe.core.cache.RowCache;

/**
 * Where a node keeps the tables that it copies whole. They have a cache of their own, because the flood of rows that are
 * read once would wash them out of the other.
 */
final class Copies {
    final RowCache cache;
    private long freeBytes;

    Copies(long bytes) {
        this.cache = new RowCache(bytes, false);
        // The ring needs the other half for rows that change.
        this.freeBytes = cache.capacity() / 2;
    }

    /** Makes room for a table, if there is any. */
    boolean reserve(long bytes) {
        boolean fits = bytes <= freeBytes;
        freeBytes -= fits ? bytes : 0;
        return fits;
    }

    void release(long bytes) {
        freeBytes += bytes;
    }
}
