package dev.stillframe.core.reads.proof;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of an {@link Extract}, for {@link ExtractedRows} to read. It holds only a page of the state at a time.
 *
 * <pre>
 * rows  = for each span of keys, in order: its first key as a bound, each row in it, the key after it as a bound
 * bound = key, 0
 * row   = key, the value's length plus one, the value
 * key   = how many bytes it shares with the last key, the length of the rest, the rest
 * </pre>
 */
final class ExtractWriter {
    private static final int PAGE_ROWS = 1024;
    private static final long PAGE_BYTES = 256 << 10;

    /** @param rows null if they are more than was to be kept */
    record Written(byte[] hash, int size, byte @Nullable [] rows) {}

    private final Rows state;
    private final int mostKept;
    private final Encoder out = new Encoder();
    private final MessageDigest sha256 = Sha256.create();
    private byte[] lastKey = new byte[0];
    private long droppedBytes;
    private long scannedBytes;

    private ExtractWriter(Rows state, int mostKept) {
        this.state = state;
        this.mostKept = mostKept;
    }

    /** Null if no proof could hold them. */
    static @Nullable Written write(Rows state, List<Range> ranges, int mostKept) {
        return new ExtractWriter(state, mostKept).write(ranges);
    }

    private @Nullable Written write(List<Range> ranges) {
        List<Range> seen = new ArrayList<>();
        for (Range range : ranges) {
            if (!range.isEmpty()) {
                seen.add(scan(range, _ -> {}));
            }
            if (scannedBytes > Proof.MOST_BYTES) {
                return null;
            }
        }
        // The spans hold the same rows, each once, so this pass stays within the limit as well.
        scannedBytes = 0;
        for (Range span : merged(seen)) {
            put(span.from(), null);
            var _ = scan(span, row -> put(row.key(), row.value()));
            put(span.to(), null);
        }
        long size = droppedBytes + out.size();
        sha256.update(out.buffer(), 0, out.size());
        return size > Proof.MOST_BYTES
                ? null
                : new Written(sha256.digest(), (int) size, droppedBytes == 0 ? out.toBytes() : null);
    }

    /** Returns the part of the range that its rows depend on, unless they are too many for a proof. */
    private Range scan(Range range, Consumer<Entry> each) {
        byte[] from = range.from();
        byte[] to = range.to();
        int left = range.limit();
        while (left > 0 && scannedBytes <= Proof.MOST_BYTES) {
            List<Entry> page = new Range(from, to, Math.min(left, PAGE_ROWS), range.backward()).scan(state, PAGE_BYTES);
            if (page.isEmpty()) {
                return range;
            }
            page.forEach(each);
            scannedBytes += Range.bytesOf(page);
            left -= page.size();
            byte[] last = page.getLast().key();
            from = range.backward() ? from : Range.of(last).to();
            to = range.backward() ? last : to;
        }
        return range.backward() ? span(to, range.to()) : span(range.from(), from);
    }

    /** In order, with those that overlap or touch made one. */
    private static List<Range> merged(List<Range> ranges) {
        ranges.sort(Comparator.comparing(Range::from, Arrays::compareUnsigned));
        List<Range> spans = new ArrayList<>();
        for (Range range : ranges) {
            if (spans.isEmpty() || Arrays.compareUnsigned(spans.getLast().to(), range.from()) < 0) {
                spans.add(span(range.from(), range.to()));
            } else if (Arrays.compareUnsigned(spans.getLast().to(), range.to()) < 0) {
                spans.add(span(spans.removeLast().from(), range.to()));
            }
        }
        return spans;
    }

    private static Range span(byte[] from, byte[] to) {
        return new Range(from, to, Integer.MAX_VALUE, false);
    }

    private void put(byte[] key, byte @Nullable [] value) {
        KeyDelta.write(lastKey, key, out);
        out.optionalBytes(value);
        lastKey = key;
        if (out.size() > mostKept) {
            sha256.update(out.buffer(), 0, out.size());
            droppedBytes += out.size();
            out.truncate(0);
        }
    }
}
