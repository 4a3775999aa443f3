package dev.stillframe.core.group.ledger;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/** The keys from {@code from} up to but excluding {@code to}, of which a scan wants the first or last few. */
public record Range(byte[] from, byte[] to, int limit, boolean backward) {
    /** What a request is charged for each row that it touches, beside the row's bytes: about the heap that this takes. */
    public static final int ROW_OVERHEAD_BYTES = 128;

    public static Range read(Decoder in) {
        return new Range(in.bytes(), in.bytes(), in.below(Integer.MAX_VALUE), in.bool());
    }

    public void write(Encoder out) {
        out.bytes(from).bytes(to).varint(limit).bool(backward);
    }

    public boolean isEmpty() {
        return limit == 0 || Arrays.compareUnsigned(from, to) >= 0;
    }

    /** The rows, which stop early just after their {@link #bytesOf size} has passed {@code maxBytes}. */
    public List<Entry> scan(Rows rows, long maxBytes) {
        return isEmpty() ? List.of() : rows.scan(from, to, limit, maxBytes, backward);
    }

    /** The same, of rows that are sorted as unsigned bytes. The entries share their arrays. */
    public List<Entry> scan(NavigableMap<byte[], byte[]> rows, long maxBytes) {
        List<Entry> found = new ArrayList<>();
        if (isEmpty()) {
            return found;
        }
        NavigableMap<byte[], byte[]> within = rows.subMap(from, true, to, false);
        long leftBytes = maxBytes;
        for (Map.Entry<byte[], byte[]> row : (backward ? within.descendingMap() : within).entrySet()) {
            found.add(new Entry(row.getKey(), row.getValue()));
            leftBytes -= row.getKey().length + row.getValue().length;
            if (found.size() == limit || leftBytes < 0) {
                break;
            }
        }
        return found;
    }

    /** This range, cut off just after as many rows as an allocation could pay for. */
    public Range affordable(long bytes) {
        long most = bytes / ROW_OVERHEAD_BYTES + 1;
        return limit <= most ? this : new Range(from, to, (int) most, backward);
    }

    /** The part of this range that a scan's result depends on. */
    public Range seenBy(List<Entry> found) {
        if (found.isEmpty() || found.size() < limit) {
            return this;
        }
        byte[] last = found.getLast().key();
        return backward
                ? new Range(last, to, limit, true)
                : new Range(from, Arrays.copyOf(last, last.length + 1), limit, false);
    }

    /** The same for a scan that may have stopped at a size. */
    public Range seenBy(List<Entry> found, long maxBytes) {
        return (bytesOf(found) > maxBytes ? new Range(from, to, found.size(), backward) : this).seenBy(found);
    }

    /** What is left of a scan that has been through a first part, and has found so many rows. */
    public Range beyond(Range part, int rows) {
        return backward ? new Range(from, part.from, limit - rows, true) : new Range(part.to, to, limit - rows, false);
    }

    /** The range that holds one key and no other. */
    public static Range of(byte[] key) {
        return new Range(key, Arrays.copyOf(key, key.length + 1), 1, false);
    }

    public boolean isOfOneKey() {
        return to.length == from.length + 1 && to[from.length] == 0 && Arrays.mismatch(from, to) == from.length;
    }

    public static long bytesOf(List<Entry> rows) {
        long bytes = 0;
        for (Entry row : rows) {
            bytes += row.key().length + row.value().length;
        }
        return bytes;
    }
}
