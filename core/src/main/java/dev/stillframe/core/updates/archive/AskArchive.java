package dev.stillframe.core.updates.archive;

/**
 * What an archive asks of a replica.
 *
 * @param after {@link #FRAME}, or the height after which it wants blocks
 * @param behindMs the age of its newest moment that can be restored
 */
public record AskArchive(long after, long behindMs) {
    /** Asks for a {@link FrameOffer}. */
    public static final long FRAME = -1;

    /** Asks for a {@link BlockBatch} with only the newest certified header. */
    static final long NEWEST = Long.MAX_VALUE;
}
