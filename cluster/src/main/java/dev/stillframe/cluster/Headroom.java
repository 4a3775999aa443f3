package dev.stillframe.cluster;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps a folder's writes from outrunning the collector. {@link DeletedFiles} count as free room, so a write that may need their room
 * waits for it. To try a failed write again would not do, since a network file system may report an earlier write's loss only once.
 * Any thread may use this.
 */
final class Headroom {
    /** The disk is looked at each time that so much has been written. */
    private static final long LOOK_BYTES = 512 << 10;

    /** Enough for what all of a node's folders write between two looks. */
    private static final long LEAST_FREE_BYTES = 16 << 20;

    /** Files are closed a moment after the collection. One that is still open by then is in use. */
    private static final int MOST_WAIT_MILLIS = 200;

    /** A look at the disk. */
    interface FreeSpace {
        long bytes() throws IOException;
    }

    private final FreeSpace free;
    private final AtomicLong unseenBytes = new AtomicLong();

    Headroom(FreeSpace free) {
        this.free = free;
    }

    void beforeWriting(int bytes) throws IOException {
        if (unseenBytes.addAndGet(bytes) < LOOK_BYTES) {
            return;
        }
        unseenBytes.set(0);
        if (isHeldByDeletedFiles()) {
            System.gc();
            for (int waited = 0; waited < MOST_WAIT_MILLIS && isHeldByDeletedFiles(); waited++) {
                LockSupport.parkNanos(1_000_000);
            }
        }
    }

    private boolean isHeldByDeletedFiles() throws IOException {
        long deletedBytes = DeletedFiles.bytes();
        return deletedBytes > 0 && free.bytes() < Math.min(deletedBytes, LEAST_FREE_BYTES);
    }
}
