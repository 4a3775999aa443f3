package dev.stillframe.core.group.checkpoint;

import java.util.function.LongSupplier;

/**
 * A state that is kept while it is copied to a disk, a peer or a backup, and so keeps whatever has been overwritten since.
 *
 * @param overwritten about how much that is by now. It counts a row each time that it is written
 */
public record PinnedState(Checkpoint checkpoint, LongSupplier overwritten, long mostBytes) {
    public PinnedState(Checkpoint checkpoint, LongSupplier overwritten) {
        this(checkpoint, overwritten, checkpoint.state().mostPinnedBytes());
    }

    /** The heap that keeping it costs. */
    public long bytes() {
        return Math.min(overwritten.getAsLong(), mostBytes);
    }
}
