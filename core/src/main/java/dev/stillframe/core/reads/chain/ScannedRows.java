package dev.stillframe.core.reads.chain;

import dev.stillframe.api.Row;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.run.Tables;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.reads.store.RowSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one scan, between their finding and their decoding, which must wait until they have been paid for. One thread
 * uses it over and over. The first rows lie end to end in one buffer, and so take no objects.
 */
public final class ScannedRows implements RowSink {
    private static final int BUFFER_BYTES = 32 << 10;
    private static final int BUFFER_ROWS = 1024;

    private static final Entry DECODED = new Entry(new byte[0], new byte[0]);

    private final byte[] buffer = new byte[BUFFER_BYTES];

    /** Where each buffered row's key starts, then its value, and last where the next would. */
    private final int[] starts = new int[2 * BUFFER_ROWS + 1];

    private int buffered;
    private final CopiedRows later;

    ScannedRows(Memory memory) {
        later = new CopiedRows(new Reservation(memory));
    }

    @Override
    public void row(byte[] key, int keyLength, byte[] value, int offset, int length) {
        int start = starts[2 * buffered];
        if (later.count() > 0 || buffered == BUFFER_ROWS || length > BUFFER_BYTES - start - keyLength) {
            later.row(key, keyLength, value, offset, length);
            return;
        }
        System.arraycopy(key, 0, buffer, start, keyLength);
        System.arraycopy(value, offset, buffer, start + keyLength, length);
        starts[2 * buffered + 1] = start + keyLength;
        starts[2 * ++buffered] = start + keyLength + length;
    }

    /** Takes these rows in place of any that it has. */
    public void set(List<Entry> rows) {
        clear();
        later.set(rows);
    }

    public void clear() {
        buffered = 0;
        later.clear();
    }

    void paidFor(long bytes) {
        later.paidFor(bytes);
    }

    /** Leaves the counting to their chain. Returns false if there was no room to copy them all. */
    boolean handOver() {
        later.stopCounting();
        return later.areWhole();
    }

    int count() {
        return buffered + later.count();
    }

    long bytes() {
        return starts[2 * buffered] + later.bytes();
    }

    long heapBytes() {
        return starts[2 * buffered] + later.heapBytes();
    }

    /** The part of a range that these rows of it depend on. */
    Range partOf(Range scanned) {
        if (count() == 0 || count() < scanned.limit()) {
            return scanned;
        }
        Entry last = later.count() > 0 ? later.rows().getLast() : bufferedRow(buffered - 1);
        return new Range(scanned.from(), scanned.to(), 1, scanned.backward()).seenBy(List.of(last));
    }

    /** Gives up its rows. If there was no room to copy them all, it returns null and stays as it is. */
    @Nullable
    List<Entry> take() {
        if (!later.areWhole()) {
            return null;
        }
        List<Entry> rows = new ArrayList<>(count());
        for (int row = 0; row < buffered; row++) {
            rows.add(bufferedRow(row));
        }
        rows.addAll(later.rows());
        clear();
        return rows;
    }

    private Entry bufferedRow(int row) {
        return new Entry(
                Arrays.copyOfRange(buffer, starts[2 * row], starts[2 * row + 1]),
                Arrays.copyOfRange(buffer, starts[2 * row + 1], starts[2 * row + 2]));
    }

    List<Row<Object, Object>> decode(TableType table) {
        List<Row<Object, Object>> rows = new ArrayList<>(count());
        CompiledTable compiled = CompiledTable.of(table);
        for (int at = 0; at < 2 * buffered; at += 2) {
            rows.add(compiled.decode(buffer, starts[at], starts[at + 1], starts[at + 2]));
        }
        // Each goes once it is decoded, since only the larger of its two forms is counted.
        List<Entry> copies = later.rows();
        for (int i = 0; i < copies.size(); i++) {
            rows.add(Tables.decode(table, copies.set(i, DECODED)));
        }
        return Collections.unmodifiableList(rows);
    }
}
