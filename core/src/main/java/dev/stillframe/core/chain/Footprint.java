package dev.stillframe.core.chain;

import dev.stillframe.core.call.Code;
import dev.stillframe.core.call.Failure;
import dev.stillframe.core.cluster.Memory;

/** About how much memory a node's chains hold together. A budget bounds one request, and this bounds their sum. */
final class Footprint {
    private static final int HEAP_PERCENT = 20;
    private static final long LEAST_SHARE_BYTES = 16 << 20;

    private final long shareBytes;
    private final Memory memory;
    private long bytes;

    Footprint(long heapBytes, Memory memory) {
        this.memory = memory;
        this.shareBytes = Math.max(LEAST_SHARE_BYTES, heapBytes / 100 * HEAP_PERCENT);
    }

    /** Takes more for a chain that holds {@code ownBytes} already, unless there is no room. */
    boolean grow(long ownBytes, long moreBytes) {
        long total = bytes + moreBytes;
        // A small chain may use a reserve of half the share, so that large ones cannot crowd it out.
        long mostBytes = Memory.isSmall(ownBytes + moreBytes) ? shareBytes + shareBytes / 2 : shareBytes;
        boolean fits = total <= mostBytes && memory.mayGrow(ownBytes, moreBytes);
        if (fits) {
            count(total);
        }
        return fits;
    }

    void release(long ownBytes) {
        count(bytes - ownBytes);
    }

    long answerBytes() {
        return memory.answerBytes();
    }

    private void count(long total) {
        bytes = total;
        memory.holds(Memory.Holder.CHAINS, total);
    }

    /** Why a chain could not grow to {@code wantedBytes}. To wait helps none that outgrows the share by itself. */
    Failure full(String path, long wantedBytes) {
        if (wantedBytes > shareBytes) {
            return new Failure(
                    Code.OVER_BUDGET,
                    path + " alone needs more than the " + (shareBytes >> 20)
                            + " MiB that this node's reads may hold: read less at a time, or give the nodes a larger heap");
        }
        return new Failure(
                Code.OVERLOADED,
                "this node has no memory for " + path + ": its reads may hold " + (shareBytes >> 20)
                        + " MiB together, and its state leaves " + (memory.largeBytes() >> 20)
                        + " MiB for all large calls");
    }
}
