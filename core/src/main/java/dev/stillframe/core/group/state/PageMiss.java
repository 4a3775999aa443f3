package dev.stillframe.core.group.state;

import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.base.thread.PlatformError;
import org.jspecify.annotations.Nullable;

/**
 * A thread that may not {@linkplain DiskWaits wait for the disk} needed a page that is not in memory. A read that misses has
 * changed nothing, and a draft that misses must be thrown away. It is an error so that no handler of exceptions makes an answer
 * of it. If nobody catches it the replica stops, which asserts that every caller is ready for rows on disk.
 */
public final class PageMiss extends PlatformError {
    /** Null if the snapshot has yet to be worked out. */
    private final transient @Nullable Pageable page;

    private transient @Nullable Snapshot snapshot;
    private transient @Nullable Scan scan;

    PageMiss(@Nullable Pageable page) {
        super("a thread that may not wait for the disk needed a page that is not in memory", isTraced());
        this.page = page;
    }

    /**
     * Reads what the get or scan that missed needs, and keeps it in memory until it is released. It blocks. Past {@code
     * mostBytes} of rows it takes only the very page that was missed, so each miss that is loaded and held is progress.
     */
    public HeldPages load(long mostBytes) {
        HeldPages held = new HeldPages();
        if (snapshot != null) {
            Subtree root = snapshot.root();
            if (scan != null) {
                scan.hold(root, mostBytes, held);
            }
        }
        if (page != null) {
            held.add(page);
        }
        return held;
    }

    PageMiss in(Snapshot state, @Nullable Scan read) {
        snapshot = state;
        scan = read;
        return this;
    }

    /** Misses are too common for stack traces, but a test must say where one went uncaught. */
    private static boolean isTraced() {
        return PageMiss.class.desiredAssertionStatus();
    }
}
