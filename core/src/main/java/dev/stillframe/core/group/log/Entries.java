package dev.stillframe.core.group.log;

import dev.stillframe.core.base.wire.HeapBytes;
import java.util.Arrays;
import java.util.Objects;

/**
 * The entries in memory, in parallel arrays so that each costs the collector only its payload. Slot 0 stands for the
 * <em>start</em>: the last entry that was dropped, of which only the index and term remain. Only {@link Log} changes them.
 */
public final class Entries {
    /** Charged for each entry, so that a bound in bytes also bounds empty ones. */
    private static final int OVERHEAD_BYTES = 32;

    private static final int SPARE_SLOTS = 64;

    private long startIndex;
    private int count;
    private long heapBytes;
    private long[] terms = new long[SPARE_SLOTS];
    private long[] runningBytes = new long[SPARE_SLOTS];
    private byte[][] payloads = new byte[SPARE_SLOTS][];

    Entries() {}

    public long startIndex() {
        return startIndex;
    }

    public long lastIndex() {
        return startIndex + count;
    }

    public long lastTerm() {
        return terms[count];
    }

    public long termAt(long index) {
        return terms[slot(index)];
    }

    public byte[] payload(long index) {
        return payloads[1 + (int) Objects.checkIndex(index - startIndex - 1, count)];
    }

    public boolean holds(long index, long term) {
        return index >= startIndex && index <= lastIndex() && termAt(index) == term;
    }

    /** The size of the entries after {@code after}, up to and including {@code through}. */
    public long bytesBetween(long after, long through) {
        return runningBytes[slot(through)] - runningBytes[slot(after)];
    }

    /** What they all take of the heap. A full block is a little over 1 MiB, and takes 2. */
    public long heapBytes() {
        return heapBytes;
    }

    /** The last index up to {@code index} whose term is at most {@code term}, or else one before the start. */
    public long lastAtMost(long index, long term) {
        long low = startIndex - 1;
        long high = Math.min(index, lastIndex());
        while (low < high) {
            long middle = high - (high - low) / 2;
            if (termAt(middle) <= term) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** The entries after {@code after} that fit in {@code maxBytes}, but one at least if there is one. */
    public Slice sliceAfter(long after, long maxBytes) {
        long through = Math.min(after + 1, lastIndex());
        while (through < lastIndex() && bytesBetween(after, through + 1) <= maxBytes) {
            through++;
        }
        return slice(after, through);
    }

    public Slice slice(long after, long through) {
        int from = slot(after) + 1;
        int to = slot(through) + 1;
        return new Slice(
                after, terms[from - 1], Arrays.copyOfRange(terms, from, to), Arrays.copyOfRange(payloads, from, to));
    }

    void append(long term, byte[] payload) {
        if (count + 1 == terms.length) {
            reallocate(0, terms.length * 2);
        }
        count++;
        terms[count] = term;
        payloads[count] = payload;
        heapBytes += heapBytesOf(count, count);
        runningBytes[count] = runningBytes[count - 1] + payload.length + OVERHEAD_BYTES;
    }

    void dropAfter(long index) {
        int kept = slot(index);
        heapBytes -= heapBytesOf(kept + 1, count);
        Arrays.fill(payloads, kept + 1, count + 1, null);
        count = kept;
    }

    void dropThrough(long index) {
        int dropped = slot(index);
        heapBytes -= heapBytesOf(1, dropped);
        startIndex = index;
        count -= dropped;
        reallocate(dropped, count + SPARE_SLOTS);
        Arrays.fill(payloads, 0, 1, null);
    }

    void reset(long index, long term) {
        dropThrough(lastIndex());
        startIndex = index;
        terms[0] = term;
    }

    /** The lowest index after which the entries up to {@code through} take at most this much of the heap. */
    long startOfTail(long through, long mostHeapBytes) {
        long start = Math.max(through, startIndex);
        long bytes = 0;
        while (start > startIndex && (bytes += heapBytesOf(slot(start), slot(start))) <= mostHeapBytes) {
            start--;
        }
        return start;
    }

    private long heapBytesOf(int firstSlot, int lastSlot) {
        long bytes = 0;
        for (int slot = firstSlot; slot <= lastSlot; slot++) {
            bytes += HeapBytes.of(payloads[slot].length) + OVERHEAD_BYTES;
        }
        return bytes;
    }

    private void reallocate(int from, int capacity) {
        terms = Arrays.copyOfRange(terms, from, from + capacity);
        runningBytes = Arrays.copyOfRange(runningBytes, from, from + capacity);
        payloads = Arrays.copyOfRange(payloads, from, from + capacity);
    }

    private int slot(long index) {
        return (int) Objects.checkIndex(index - startIndex, count + 1L);
    }
}
