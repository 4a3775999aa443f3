package dev.stillframe.core.reads.proof;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows that an {@link ExtractWriter} wrote. Each read either answers as the state that they came from would, or
 * throws {@link MalformedException}.
 */
public final class ExtractedRows implements Rows {
    /** More than the keys of a proof's ranges and rows can come to, once their shared starts are spelt out. */
    private static final long MOST_KEY_BYTES = 5L * Proof.MOST_BYTES;

    /** From each span's first key to the key after it. No two touch. */
    private final NavigableMap<byte[], byte[]> spans = new TreeMap<>(Arrays::compareUnsigned);

    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

    private ExtractedRows() {}

    public static ExtractedRows parse(byte[] written) {
        require(written.length <= Proof.MOST_BYTES, "they are more than a proof holds");
        ExtractedRows parsed = new ExtractedRows();
        Decoder in = new Decoder(written);
        byte[] key = new byte[0];
        byte[] spanFrom = null;
        long keyBytes = 0;
        while (in.remaining() > 0) {
            byte[] last = key;
            key = KeyDelta.read(last, in);
            keyBytes += key.length;
            require(keyBytes <= MOST_KEY_BYTES, "their keys are more than a proof holds");
            require(Arrays.compareUnsigned(last, key) <= 0, "their keys are out of order");
            byte[] value = in.optionalBytes();
            if (value != null) {
                require(spanFrom != null, "a row lies outside the ranges");
                parsed.rows.put(key, value);
            } else if (spanFrom == null) {
                spanFrom = key;
            } else {
                parsed.spans.put(spanFrom, key);
                spanFrom = null;
            }
        }
        require(spanFrom == null, "a range has no end");
        return parsed;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        List<Entry> found = Range.of(key).scan(this, Long.MAX_VALUE);
        return found.isEmpty() ? null : found.getFirst().value();
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes, boolean backward) {
        List<Entry> found = new ArrayList<>();
        if (new Range(from, to, limit, backward).isEmpty()) {
            return found;
        }
        NavigableMap<byte[], byte[]> within = rows.subMap(from, true, to, false);
        long bytesLeft = maxBytes;
        for (Map.Entry<byte[], byte[]> row : (backward ? within.descendingMap() : within).entrySet()) {
            byte[] key = row.getKey();
            found.add(new Entry(key.clone(), row.getValue().clone()));
            bytesLeft -= (long) key.length + row.getValue().length;
            if (found.size() == limit || bytesLeft < 0) {
                requireCovered(
                        backward ? key : from, backward ? to : Range.of(key).to());
                return found;
            }
        }
        requireCovered(from, to);
        return found;
    }

    private void requireCovered(byte[] from, byte[] to) {
        Map.Entry<byte[], byte[]> span = spans.floorEntry(from);
        require(
                span != null && Arrays.compareUnsigned(to, span.getValue()) <= 0,
                "the proof does not cover a key that was read");
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new MalformedException(otherwise);
        }
    }
}
