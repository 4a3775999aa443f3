package dev.stillframe.core.runtime.host;

import java.io.IOException;
import java.util.List;

/** A replica's flat data folder. Calls block, so they belong to start-up or a {@link Worker}. */
public interface Disk {
    /** The names of the files, sorted. */
    List<String> list() throws IOException;

    /** Opens a file, and creates it if it is missing. */
    DiskFile open(String name) throws IOException;

    /** Atomically replaces {@code to}. */
    void rename(String from, String to) throws IOException;

    void delete(String name) throws IOException;

    /** Makes earlier creations, renames and deletions survive a power loss. */
    void syncFolder() throws IOException;

    /** What its files take now and may take besides, or {@link Long#MAX_VALUE} for a disk that is never full. */
    default long capacityBytes() throws IOException {
        return Long.MAX_VALUE;
    }

    /**
     * Whether the last {@link #capacityBytes} found the disk nearly full, with more than is left in deleted files that old snapshots
     * keep open. Whoever holds one for long must then let go. It does not block, and any thread may ask.
     */
    default boolean isCrowdedByOldSnapshots() {
        return false;
    }

    /**
     * Whether some call was under way at the last asking, and still is. It does not block, and only the replica's thread asks.
     */
    default boolean hasLingeringCall() {
        return false;
    }

    /**
     * Runs a job that uses this folder, for a thread that other folders' replicas need too.
     *
     * @throws FolderHangs if a call hangs, in this job or still in an earlier one. That job goes on, and its result is dropped
     */
    default <T> T unlessHung(Worker.Job<T> job) throws IOException {
        return job.run();
    }

    /** The part of {@link #capacityBytes} that its files take now, or 0 for a disk that is never full. */
    default long fileBytes() throws IOException {
        return 0;
    }
}
