package dev.stillframe.core.store;

import dev.stillframe.core.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts a {@link RowList} into leaves, and holds them, end to end, until they are written to their cells. */
final class Packer {
    // A lookup copies a whole leaf and walks half of it. These keep that to a few cache lines.
    static final int MOST_ROWS = 16;
    static final int MOST_ROW_BYTES = 480;

    private static final int ROW_OVERHEAD_BYTES = 3;
    private static final byte[] BLANK_HEADER = new byte[Leaf.HEADER_BYTES];

    private final Encoder out = new Encoder(512);
    private final List<byte[]> fences = new ArrayList<>();
    private int[] starts = new int[4];
    private int[] shared = new int[2 * MOST_ROWS];

    /**
     * @param skip the length of the table's prefix
     * @param ascending whether more rows are likely to follow the last, so that the leaves before it should be left full
     */
    void pack(RowList rows, int skip, boolean ascending) {
        out.truncate(0);
        fences.clear();
        if (shared.length < rows.count()) {
            shared = new int[2 * rows.count()];
        }
        for (int row = 0; row < rows.count(); row++) {
            shared[row] = rows.shared(row);
        }
        int first = 0;
        do {
            int end = fill(rows, first);
            if (!ascending && end < rows.count() && fill(rows, end) == rows.count()) {
                end = Math.min(end, first + (rows.count() - first + 1) / 2);
            }
            write(rows, first, end, skip);
            first = end;
        } while (first < rows.count());
    }

    int count() {
        return fences.size();
    }

    List<byte[]> fences() {
        return fences;
    }

    int sizeBytes() {
        return out.size();
    }

    /** Gives each leaf a cell, or else none of them, and returns null. */
    int @Nullable [] store(Cells cells, long stamp, int previous) {
        int[] stored = new int[count()];
        for (int leaf = 0; leaf < stored.length; leaf++) {
            int end = leaf + 1 < stored.length ? starts[leaf + 1] : out.size();
            Leaf.setVersion(out.buffer(), starts[leaf], stamp, previous);
            stored[leaf] = cells.write(out.buffer(), starts[leaf], end - starts[leaf]);
            if (stored[leaf] == Cells.NONE) {
                Arrays.stream(stored, 0, leaf).forEach(cells::free);
                return null;
            }
        }
        return stored;
    }

    /** The end of the fullest leaf that can start at a row. */
    private int fill(RowList rows, int first) {
        int bytes = 0;
        int end = first;
        while (end < rows.count() && end - first < MOST_ROWS) {
            bytes += ROW_OVERHEAD_BYTES + rows.keyLength(end) - shared[end] + Leaf.valueLength(rows.mark(end));
            if (bytes > MOST_ROW_BYTES && end > first) {
                break;
            }
            end++;
        }
        return end;
    }

    private void write(RowList rows, int first, int end, int skip) {
        if (count() == starts.length) {
            starts = Arrays.copyOf(starts, 2 * starts.length);
        }
        int start = out.size();
        starts[count()] = start;
        // A later leaf's fence is the shortest key that is above the row before it and not above its own first.
        byte[] fence = first == 0
                ? rows.key(RowList.FENCE)
                : Arrays.copyOfRange(rows.bytes(), rows.keyStart(first), rows.keyStart(first) + shared[first] + 1);
        fences.add(fence);
        out.raw(BLANK_HEADER).raw(fence, skip, fence.length - skip);
        for (int row = first; row < end; row++) {
            int same = row == first && first > 0 ? fence.length : shared[row];
            int rest = rows.keyLength(row) - same;
            out.varint(same).varint(rest).varint(rows.mark(row));
            out.raw(rows.bytes(), rows.keyStart(row) + same, rest + Leaf.valueLength(rows.mark(row)));
        }
        Leaf.setLengths(out.buffer(), start, out.size() - start, fence.length - skip);
    }
}
