package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.MemoryPool;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Overload;

/**
 * What one read holds of its node's {@link Memory}. A small read that never waits is not counted, since a thread runs only one at a
 * time. One thread owns this at a time.
 */
public final class Reservation {
    private final Memory memory;
    private long bytes;
    private long countedBytes;

    public Reservation(Memory memory) {
        this.memory = memory;
    }

    /** Returns false if the node has no room for that much more. */
    public boolean add(long moreBytes) {
        bytes += moreBytes;
        return Memory.isSmall(bytes - countedBytes) || settle();
    }

    /** An empty one, of the same budget. */
    Reservation another() {
        return new Reservation(memory);
    }

    void subtract(long lessBytes) {
        bytes -= lessBytes;
    }

    /** Has all that it holds counted, as it must be before it waits. Returns false if there is no room. */
    public boolean settle() {
        MemoryPool reads = memory.pool(Memory.Holder.READS);
        long moreBytes = bytes - countedBytes;
        long allBytes = reads.add(moreBytes);
        if (moreBytes > 0 && allBytes > memory.roomForReads(bytes)) {
            reads.add(-moreBytes);
            return false;
        }
        countedBytes = bytes;
        return true;
    }

    public void release() {
        if (countedBytes != 0) {
            memory.add(Memory.Holder.READS, -countedBytes);
        }
        bytes = 0;
        countedBytes = 0;
    }

    /** Why it could not grow. To wait helps none that outgrows the share by itself. */
    public Failure full(String path) {
        long shareBytes = memory.pool(Memory.Holder.READS).shareBytes();
        if (bytes > shareBytes) {
            return new Failure(
                    Code.OVER_BUDGET,
                    path + " alone needs more than the " + (shareBytes >> 20)
                            + " MiB that this node's reads may hold: read less at a time, or give the nodes a larger heap");
        }
        return Overload.MEMORY.failure(
                "this node has no memory for " + path + ": its reads may hold " + (shareBytes >> 20)
                        + " MiB together, and its state and other calls leave "
                        + (Math.max(0, memory.roomForReads(Long.MAX_VALUE)) >> 20) + " MiB for large ones");
    }
}
