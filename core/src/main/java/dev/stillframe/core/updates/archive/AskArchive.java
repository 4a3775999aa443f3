package dev.stillframe.core.updates.archive;

import org.jspecify.annotations.Nullable;

/**
 * What an archive asks of a replica.
 *
 * @param after {@link #FRAME}, or the height after which it wants blocks
 * @param saved null unless the replica's group may have restarted since the archive's last moment
 */
public record AskArchive(
        long after, Progress progress, @Nullable Saved saved) {
    /** The stamp of the group's last block in the archive of that cluster. A group that lacks the block has gone back. */
    public record Saved(String cluster, long stamp) {}

    /**
     * How the archive fares, for the replica's gauges.
     *
     * @param behindMs the age of its newest moment that can be restored
     * @param failedBases its tries at a base since the last that succeeded
     */
    public record Progress(long behindMs, long failedBases) {}

    /** Asks for a {@link FrameOffer}. */
    public static final long FRAME = -1;

    /** Asks for a {@link BlockBatch} with only the newest certified header. */
    static final long NEWEST = Long.MAX_VALUE;
}
