package dev.stillframe.core.group.ledger;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import java.util.Arrays;
import java.util.List;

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

    /** The range that holds one key and no other. */
    public static Range of(byte[] key) {
        return new Range(key, Arrays.copyOf(key, key.length + 1), 1, false);
    }

    public static long bytesOf(List<Entry> rows) {
        long bytes = 0;
        for (Entry row : rows) {
            bytes += row.key().length + row.value().length;
        }
        return bytes;
    }
}
