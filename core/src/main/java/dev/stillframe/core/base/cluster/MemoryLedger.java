package dev.stillframe.core.base.cluster;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A node's heap. Each of its replicas has a budget, which its {@link Memory} divides and no neighbour can take from while it is needed. A budget
 * may be too small for the largest call. Such a call borrows from the node's one reserve, so that many small budgets together
 * cannot outgrow the heap. Any thread may use this.
 */
public final class MemoryLedger {
    private final List<Memory> budgets = new CopyOnWriteArrayList<>();

    /** The {@link Settings#heapBytes} for each of a node's replicas. */
    public static long budgetBytes(long sharedHeapBytes, int replicas) {
        return sharedHeapBytes / Math.max(1, replicas);
    }

    /** The account for the budget that these settings give, now and after each {@link Settings#resize}. */
    public Memory open(Settings settings) {
        var memory = new Memory(settings, this);
        budgets.add(memory);
        return memory;
    }

    /** Gives back all that the account with these settings holds, and whatever its jobs go on to take. */
    public void close(Settings settings) {
        budgets.removeIf(memory -> memory.isOf(settings));
    }

    long spareKeyBytesBeside(Memory own) {
        long bytes = 0;
        for (Memory memory : budgets) {
            bytes += memory.equals(own) ? 0 : memory.spareKeyBytes();
        }
        return bytes;
    }

    /** What the others have of the reserve. */
    long borrowedBeside(Memory own) {
        long bytes = 0;
        for (Memory memory : budgets) {
            bytes += memory.equals(own) ? 0 : memory.borrowedBytes();
        }
        return bytes;
    }
}
