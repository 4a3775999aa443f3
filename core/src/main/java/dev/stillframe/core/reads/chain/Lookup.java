package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.reads.store.RowSink;
import dev.stillframe.core.runtime.call.Failure;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One row or range that a chain lacks. It is filled or failed once, on the chain's thread. */
public final class Lookup {
    /** What an {@link Entry} and its two arrays take beside their contents. */
    private static final long ENTRY_BYTES = 64;

    private final ChainState chain;
    private final Reading reading;
    private final boolean scans;
    private final long maxBytes;
    private final Consumer<Reading> forget;

    private boolean awaited;
    private long height = -1;
    private int servedBy;
    private byte @Nullable [] value;
    private List<Entry> entries = List.of();

    Lookup(ChainState chain, Reading reading, boolean scans, long maxBytes, Consumer<Reading> forget) {
        this.chain = chain;
        this.reading = reading;
        this.scans = scans;
        this.maxBytes = maxBytes;
        this.forget = forget;
    }

    public int group() {
        return reading.group();
    }

    public Terms terms() {
        return chain.terms;
    }

    public long frame() {
        return chain.terms.frame();
    }

    public long deadlineAt() {
        return chain.terms.deadlineAt();
    }

    /** Whether it is of a {@link #range}, and not of one {@link #key}. */
    public boolean scans() {
        return scans;
    }

    public byte[] key() {
        return reading.range().from();
    }

    public Range range() {
        return reading.range();
    }

    /** The size after which a scan stops. */
    public long maxBytes() {
        return maxBytes;
    }

    /** False once it is filled, or its chain has ended. */
    public boolean isWanted() {
        return !isFilled() && !chain.hasEnded();
    }

    /** Gives the row, or null for its absence, with the group's height in the frame and the node that served it. */
    public void fill(byte @Nullable [] row, long atHeight, int node) {
        if (isWanted()) {
            value = row;
            filled(row == null ? 0 : HeapBytes.of(row.length), atHeight, node);
        }
    }

    public void fill(List<Entry> rows, long atHeight, int node) {
        if (isWanted()) {
            entries = rows;
            filled(heapBytesOf(rows) + ENTRY_BYTES * rows.size(), atHeight, node);
        }
    }

    /** Fills it from the node's store or state. {@code scan} and this return false if the rows are unknown there. */
    public boolean copy(Predicate<RowSink> scan, long atHeight, int node) {
        var copies = new CopiedRows(chain.memory.another());
        boolean known = scan.test(copies);
        copies.stopCounting();
        if (known && copies.areWhole()) {
            fill(copies.rows(), atHeight, node);
        } else if (known) {
            chain.holdFetched(copies.heapBytes() + ENTRY_BYTES * copies.count());
            chain.abortAsFull();
        }
        return known;
    }

    public void fail(Failure failure) {
        if (awaited) {
            chain.abort(failure);
        } else {
            forget.accept(reading);
        }
    }

    /** Holds the chain's next pass back until it is filled. */
    void await() {
        if (!awaited && !isFilled()) {
            awaited = true;
            chain.await();
        }
    }

    boolean isFilled() {
        return height >= 0;
    }

    long height() {
        return height;
    }

    int servedBy() {
        return servedBy;
    }

    byte @Nullable [] value() {
        return value;
    }

    List<Entry> entries() {
        return entries;
    }

    /** Whether the scan stopped at its size, and not at the end of its range. */
    boolean isCutShort() {
        return Range.bytesOf(entries) > maxBytes;
    }

    static long heapBytesOf(List<Entry> rows) {
        long bytes = 0;
        for (Entry row : rows) {
            bytes += row.key().length + HeapBytes.of(row.value().length);
        }
        return bytes;
    }

    private void filled(long bytes, long atHeight, int node) {
        height = atHeight;
        servedBy = node;
        chain.holdFetched(Range.ROW_OVERHEAD_BYTES + bytes);
        if (chain.hasEnded()) {
            // Nothing counts them now, and the lane may fill many more before this chain's turn.
            value = null;
            entries = List.of();
        }
        if (awaited) {
            chain.arrived();
        }
    }
}
