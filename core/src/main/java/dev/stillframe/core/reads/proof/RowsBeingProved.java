package dev.stillframe.core.reads.proof;

import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.reads.chain.Extras;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The size of the large proofs that a node has under way. A read learns from it, before it has done its work, that no proof
 * could follow. Any thread may use it.
 */
public final class RowsBeingProved {
    private final AtomicLong totalBytes = new AtomicLong();

    /** How much a read that begins now may see. One that is alone may see anything, and is refused only if no proof could hold that. */
    public long mostRowBytes() {
        long bytes = totalBytes.get();
        return bytes == 0 ? Extras.ANY_ROWS : Math.max(Memory.SMALL_CALL_BYTES, Proof.MOST_BYTES - bytes);
    }

    /** How much it may see without taking its turn. Reads on several lanes may count on the same room. */
    public long mostRowBytesOutOfTurn() {
        return Math.max(Memory.SMALL_CALL_BYTES, (Proof.MOST_BYTES - totalBytes.get()) / 2);
    }

    public void add(Proven read) {
        totalBytes.addAndGet(read.largeRowBytes());
    }

    public void remove(Proven read) {
        totalBytes.addAndGet(-read.largeRowBytes());
    }
}
