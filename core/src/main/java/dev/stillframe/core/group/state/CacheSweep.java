package dev.stillframe.core.group.state;

import org.jspecify.annotations.Nullable;

/**
 * One walk through the loaded part of a tree, which counts and ages it, and perhaps a second that evicts the oldest pages. A
 * node goes only after all below it have gone, so a page that is held or unwritten keeps its whole path.
 */
final class CacheSweep {
    private static final int OLDEST = 63;

    /** The bytes that can be evicted, by the sweeps since they or anything below them was used. */
    private final long[] bytesByAge = new long[OLDEST + 1];

    private long loadedBytes;
    private long unwrittenBytes;

    // Pages above this age go, and so many bytes of those that have it.
    private int evictedAge = OLDEST;
    private long bytesToEvict;

    CacheSweep(Pageable root) {
        count(root);
    }

    /** The heap that evicting a page frees, once its parts have been evicted. */
    static long bytesOf(Pageable page) {
        long bytes = page.contentBytes();
        for (Pageable part : page.loadedParts()) {
            bytes += part == null ? 0 : part.handleBytes();
        }
        return bytes;
    }

    /** Evicts all that it can of a subtree. */
    static void evictAll(Pageable root) {
        new CacheSweep(root).evictDownTo(root, 0);
    }

    long loadedBytes() {
        return loadedBytes;
    }

    long unwrittenBytes() {
        return unwrittenBytes;
    }

    void evictDownTo(Pageable root, long mostBytes) {
        bytesToEvict = loadedBytes - mostBytes;
        while (evictedAge > 1 && bytesToEvict > bytesByAge[evictedAge]) {
            bytesToEvict -= bytesByAge[evictedAge--];
        }
        evict(root);
    }

    /** Returns the page's age, which is zero if it cannot go. */
    private int count(Pageable page) {
        int age = page.mayBeEvicted() ? Math.min(OLDEST, page.age + 1) : 0;
        for (Pageable part : page.loadedParts()) {
            if (part != null && part.isLoaded()) {
                age = Math.min(age, count(part));
            }
        }
        long bytes = bytesOf(page);
        page.age = (byte) age;
        page.counted = true;
        bytesByAge[age] += bytes;
        loadedBytes += bytes;
        unwrittenBytes += page.isWritten() ? 0 : bytes;
        return age;
    }

    /** Returns whether the page is no longer loaded. */
    private boolean evict(@Nullable Pageable page) {
        if (page == null || !page.isLoaded()) {
            return true;
        }
        boolean bare = true;
        for (Pageable part : page.loadedParts()) {
            bare &= evict(part);
        }
        int age = page.age;
        if (!bare || age < evictedAge || (age == evictedAge && bytesToEvict <= 0)) {
            return false;
        }
        long bytes = bytesOf(page);
        if (!page.evict()) {
            return false;
        }
        bytesToEvict -= age == evictedAge ? bytes : 0;
        loadedBytes -= bytes;
        return true;
    }
}
