package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.reads.store.RowSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Copies a scan's rows out of the store, and has each counted first. Once there is no room it only measures them, so that the
 * refusal can say whether waiting would help.
 */
final class CopiedRows implements RowSink {
    private final Reservation memory;
    private List<Entry> rows = new ArrayList<>();
    private int count;
    private long bytes;
    private long heapBytes;
    private long paidBytes;

    CopiedRows(Reservation memory) {
        this.memory = memory;
    }

    @Override
    public void row(byte[] key, int keyLength, byte[] value, int offset, int length) {
        long moreBytes = keyLength + HeapBytes.of(length);
        if (areWhole() && (heapBytes < paidBytes || memory.add(Range.ROW_OVERHEAD_BYTES + moreBytes))) {
            rows.add(new Entry(Arrays.copyOf(key, keyLength), Arrays.copyOfRange(value, offset, offset + length)));
        } else {
            forget();
        }
        count++;
        bytes += keyLength + length;
        heapBytes += moreBytes;
    }

    /** So much is counted already, for an earlier pass of the same run. */
    void paidFor(long bytes) {
        paidBytes = bytes;
    }

    /** Takes rows that are on the heap already, in place of any that it has. */
    void set(List<Entry> held) {
        clear();
        rows.addAll(held);
        count = held.size();
        bytes = Range.bytesOf(held);
        heapBytes = Lookup.heapBytesOf(held);
    }

    void clear() {
        forget();
        count = 0;
        bytes = 0;
        heapBytes = 0;
    }

    /** For when their chain is about to count them. */
    void stopCounting() {
        memory.release();
    }

    boolean areWhole() {
        return rows.size() == count;
    }

    /** The list is the caller's to change. */
    List<Entry> rows() {
        return rows;
    }

    int count() {
        return count;
    }

    long bytes() {
        return bytes;
    }

    long heapBytes() {
        return heapBytes;
    }

    private void forget() {
        memory.release();
        if (!rows.isEmpty()) {
            rows = new ArrayList<>();
        }
    }
}
