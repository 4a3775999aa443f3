package dev.stillframe.core.group.state;

import java.util.ArrayList;
import java.util.List;

/** Pages that stay in memory, for every snapshot that shares them, until they are released. Any thread may do that. */
public final class HeldPages {
    private final List<Pageable> pages = new ArrayList<>();
    private long bytes;

    HeldPages() {}

    /** About the heap that they take. */
    public synchronized long bytes() {
        return bytes;
    }

    /** Calling it again does nothing. */
    public synchronized void release() {
        pages.forEach(page -> page.addHolds(-1));
        pages.clear();
    }

    synchronized void add(Pageable page) {
        page.addHolds(1);
        pages.add(page);
        if (!page.isLoaded()) {
            var _ = page.load();
        }
        bytes += CacheSweep.bytesOf(page);
    }
}
