package dev.stillframe.core.reads.store;

import dev.stillframe.core.base.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Cuts a {@link RowList} into leaves, and holds them, end to end, until they are written to their cells. */
final class Packer {
    /** A lookup copies a whole leaf. This keeps that to a few cache lines. */
    static final int MOST_ROW_BYTES = 512;

    private static final int ROW_OVERHEAD_BYTES = Leaf.SLOT_BYTES + 2;
    private static final byte[] BLANK = new byte[Leaf.HEADER_BYTES + Leaf.SLOT_BYTES * Leaf.MOST_ROWS];

    private final Encoder out;
    private final List<byte[]> fences = new ArrayList<>();
    private int[] starts = new int[4];

    Packer() {
        this(MOST_ROW_BYTES);
    }

    Packer(int expectedBytes) {
        this.out = new Encoder(expectedBytes);
    }

    /**
     * @param skip the length of the table's prefix
     * @param ascending whether more rows are likely to follow the last, so that the leaves before it should be left full
     */
    void pack(RowList rows, int skip, boolean ascending) {
        pack(rows, skip, ascending, Page.NONE, false);
    }

    /** The same for leaves that all have one base, if it is not {@link Page#NONE}. */
    void pack(RowList rows, int skip, boolean ascending, long base, boolean differsFromBase) {
        out.truncate(0);
        fences.clear();
        int first = 0;
        do {
            int end = fill(rows, first);
            if (!ascending && end < rows.count() && fill(rows, end) == rows.count()) {
                end = Math.min(end, first + (rows.count() - first + 1) / 2);
            }
            write(rows, first, end, skip, base, differsFromBase);
            first = end;
        } while (first < rows.count());
    }

    /** Adds a leaf that has no base, as it is. */
    void add(Leaf leaf, byte[] prefix) {
        noteStart();
        fences.add(leaf.fence(prefix));
        out.raw(leaf.bytes(), 0, leaf.sizeBytes());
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

    List<byte[]> leaves() {
        return IntStream.range(0, count())
                .mapToObj(leaf -> Arrays.copyOfRange(out.buffer(), starts[leaf], endOf(leaf)))
                .toList();
    }

    /** Gives each leaf a cell, or else none of them, and returns null. */
    int @Nullable [] store(Cells cells, long stamp, int previous) {
        int[] stored = new int[count()];
        for (int leaf = 0; leaf < stored.length; leaf++) {
            Leaf.setVersion(out.buffer(), starts[leaf], stamp, previous);
            stored[leaf] = cells.write(out.buffer(), starts[leaf], endOf(leaf) - starts[leaf]);
            if (stored[leaf] == Cells.NONE) {
                Arrays.stream(stored, 0, leaf).forEach(cells::free);
                return null;
            }
        }
        return stored;
    }

    private void noteStart() {
        if (count() == starts.length) {
            starts = Arrays.copyOf(starts, 2 * starts.length);
        }
        starts[count()] = out.size();
    }

    private int endOf(int leaf) {
        return leaf + 1 < count() ? starts[leaf + 1] : out.size();
    }

    /** The end of the fullest leaf that can start at a row. */
    private int fill(RowList rows, int first) {
        int most = Math.min(rows.count(), first + Leaf.MOST_ROWS);
        if (most == first || bytesOf(rows, first, most) <= MOST_ROW_BYTES) {
            return most;
        }
        int end = first + 1;
        while (end < most && bytesOf(rows, first, end + 1) <= MOST_ROW_BYTES) {
            end++;
        }
        return end;
    }

    /** About what some rows take in one leaf. */
    private static int bytesOf(RowList rows, int first, int end) {
        return rows.sizeBytes(first, end) + (end - first) * (ROW_OVERHEAD_BYTES - rows.shared(first - 1, end - 1));
    }

    private void write(RowList rows, int first, int end, int skip, long base, boolean differsFromBase) {
        int start = out.size();
        noteStart();
        // A later leaf's fence is the shortest key that is above the row before it and not above its own first.
        byte[] fence = first == 0
                ? rows.key(RowList.FENCE)
                : Arrays.copyOfRange(
                        rows.bytes(), rows.keyStart(first), rows.keyStart(first) + rows.shared(first - 1, first) + 1);
        fences.add(fence);
        int stem = first == end ? skip : rows.sharedWith(end - 1, fence);
        int form = formOf(rows, first, end, stem);
        out.raw(BLANK, 0, Leaf.headBytes(form, end - first)).raw(fence, skip, fence.length - skip);
        Leaf.setShape(out.buffer(), start, fence.length - skip, stem - skip, form, end - first);
        if (base != Page.NONE) {
            Leaf.setBased(out.i64(base).buffer(), start, differsFromBase);
        }
        int rowsStart = out.size();
        for (int row = first; row < end; row++) {
            int rest = rows.keyLength(row) - stem;
            if (form == Leaf.WIDE) {
                out.varint(rest).varint(rows.mark(row));
            }
            out.raw(rows.bytes(), rows.keyStart(row) + stem, rest + Leaf.valueLength(rows.mark(row)));
            int tag = (int) Keys.tag(rows.bytes(), rows.keyStart(row), rows.keyLength(row));
            Leaf.setSlot(out.buffer(), start, row - first, tag, out.size() - rowsStart);
        }
    }

    private static int formOf(RowList rows, int first, int end, int stem) {
        if (first == end || rows.sizeBytes(first, end) - (end - first) * stem > Leaf.MOST_NARROW_BYTES) {
            return Leaf.WIDE;
        }
        for (int row = first; row < end; row++) {
            if (rows.keyLength(row) != rows.keyLength(first) || rows.mark(row) < Leaf.FIRST_LENGTH) {
                return Leaf.WIDE;
            }
        }
        int form = rows.keyLength(first) - stem + 1;
        return form <= Leaf.MOST_FORM ? form : Leaf.WIDE;
    }
}
