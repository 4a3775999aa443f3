package dev.stillframe.core.base.cluster;

import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's heap. Each of its replicas has a budget, which its {@link Memory} divides and no neighbour can take from. A budget
 * may be too small for the largest call. Such a call borrows from the node's one reserve, so that many small budgets together
 * cannot outgrow the heap. Any thread may use this.
 */
public final class MemoryLedger {
    private final AtomicLong borrowedBytes = new AtomicLong();

    /** The {@link Settings#heapBytes} for each of a node's replicas. */
    public static long budgetBytes(long sharedHeapBytes, int replicas) {
        return sharedHeapBytes / Math.max(1, replicas);
    }

    /** The account for the budget that these settings give. It belongs to the calling thread. */
    public Memory open(Settings settings) {
        return new Memory(settings, this);
    }

    /** Gives back all that an account holds, on its own thread. */
    public void close(Memory memory) {
        for (Memory.Holder holder : Memory.Holder.values()) {
            memory.holds(holder, 0);
        }
    }

    long borrowedBytes() {
        return borrowedBytes.get();
    }

    void borrow(long moreBytes) {
        if (borrowedBytes.addAndGet(moreBytes) < 0) {
            throw new IllegalStateException("more of the reserve was given back than had been borrowed");
        }
    }
}
