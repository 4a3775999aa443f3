package dev.stillframe.core.reads.store;

import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Rows;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BinaryOperator;

/**
 * One thread's scans of whole tables. An old version of a leaf that has since been split holds its neighbours' rows too,
 * so the range is narrowed after each leaf. That is also where a scan takes up again, if memory was reused under it.
 */
final class RangeScan {
    private static final int MOST_LEAVES_AHEAD = 16;
    private static final int MOST_PAGES_AHEAD = 256;

    private static final BinaryOperator<byte[]> HIGHER = BinaryOperator.maxBy(Arrays::compareUnsigned);
    private static final BinaryOperator<byte[]> LOWER = BinaryOperator.minBy(Arrays::compareUnsigned);

    private enum Outcome {
        DONE,
        UNKNOWN,
        DISTURBED,
        /** Only of one leaf. */
        UNFINISHED
    }

    private final Cells cells;
    private final Position at;
    private final Lines lines;
    private final PageAccess pages;
    private final Overlay overlay;
    private final Leaf neighbour;

    /** The key of the last row that was found, with room for a word more. */
    private final byte[] key = new byte[Rows.MAX_KEY_BYTES + Long.BYTES];

    private int keyLength;
    private int found;
    private long bytesLeft;

    RangeScan(Cells cells, Position at, Lines lines, PageAccess pages) {
        this.pages = pages;
        this.overlay = new Overlay(cells);
        this.neighbour = new Leaf(cells);
        this.cells = cells;
        this.at = at;
        this.lines = lines;
    }

    /** The range is not empty, and starts in the table. Returns whether the sink has had all of the answer. */
    boolean run(GroupRows group, Table table, Range range, long frame, long maxBytes, RowSink sink) {
        found = 0;
        bytesLeft = maxBytes;
        Outcome outcome = Outcome.DISTURBED;
        for (int fruitless = 0; outcome == Outcome.DISTURBED && fruitless < Cursor.MOST_TRIES; ) {
            int before = found;
            int generation = cells.generation();
            Index index = group.window.covers(frame) ? table.whole : null;
            outcome = index != null && holds(table, index, range)
                    ? walk(group.number, index, range, frame, generation, sink)
                    : Outcome.UNKNOWN;
            fruitless = found > before ? 0 : fruitless + 1;
        }
        return outcome == Outcome.DONE;
    }

    private static boolean holds(Table table, Index index, Range range) {
        byte[] limit = index.limit();
        return (limit == null && endsInside(range))
                || Arrays.compareUnsigned(range.to(), Objects.requireNonNullElse(limit, table.end())) <= 0;
    }

    private static boolean endsInside(Range range) {
        return Table.idOf(range.to(), range.to().length) == Table.idOf(range.from(), range.from().length);
    }

    private Outcome walk(int group, Index index, Range range, long frame, int generation, RowSink sink) {
        boolean backward = range.backward();
        int skip = index.prefix.length;
        byte[] from = range.from();
        byte[] to = endsInside(range) ? range.to() : index.lastKey();
        byte[] start = backward ? to : from;
        Leaf leaf = at.leaf;
        boolean loaded = found == 0
                ? at.seek(index, start, start.length, generation)
                : at.seek(index, key, keyLength, generation);
        for (int leaves = 1, ahead = 0; loaded; leaves++) {
            boolean last = backward && leaf.compareFence(from, from.length, skip) <= 0;
            // Every version of a leaf has the same base.
            byte[] fence = leaf.base() == Page.NONE ? null : leaf.fence(index.prefix);
            if (!leaf.rewind(frame, generation)) {
                return cells.isStill(generation) ? Outcome.UNKNOWN : Outcome.DISTURBED;
            }
            key[keyLength] = 0;
            Outcome outcome = fence == null
                    ? takeLeaf(index, range, to, sink)
                    : takeWithBase(group, index, range, to, fence, generation, sink);
            if (outcome != Outcome.UNFINISHED) {
                return outcome;
            }
            if (last || !at.step(backward)) {
                return Outcome.DONE;
            }
            if (--ahead <= 0) {
                // The further it has come, the further it is likely to go.
                int wanted = Math.ceilDiv(range.limit() - found, Math.max(1, leaf.count()));
                ahead = Math.min(wanted, Math.min(4 * leaves, MOST_LEAVES_AHEAD));
                at.loadAhead(ahead, backward, lines);
            }
            loaded = at.load(generation);
        }
        return Outcome.DISTURBED;
    }

    private Outcome takeLeaf(Index index, Range range, byte[] to, RowSink sink) {
        boolean backward = range.backward();
        int skip = index.prefix.length;
        Leaf leaf = at.leaf;
        int first = found == 0 || backward
                ? leaf.ceiling(range.from(), range.from().length, skip)
                : leaf.ceiling(key, keyLength + 1, skip);
        int end = found > 0 && backward ? leaf.ceiling(key, keyLength, skip) : leaf.ceiling(to, to.length, skip);
        int stemEnd = first < end ? leaf.copyStem(index.prefix, key) : 0;
        for (int i = 0; i < end - first; i++) {
            int mark = leaf.open(backward ? end - 1 - i : first + i);
            if (mark == Leaf.TOO_LARGE) {
                return Outcome.UNKNOWN;
            }
            keyLength = leaf.copyRest(key, stemEnd);
            if (!give(leaf.bytes(), leaf.valueStart(), mark, range, sink)) {
                return Outcome.DONE;
            }
        }
        return !backward && end < leaf.count() ? Outcome.DONE : Outcome.UNFINISHED;
    }

    /** A page also has the rows of its leaf's neighbours, which may have changed them, so only those from the fence to the next count. */
    private Outcome takeWithBase(
            int group, Index index, Range range, byte[] to, byte[] fence, int generation, RowSink sink) {
        boolean backward = range.backward();
        byte[] end = at.end(index, neighbour, generation);
        if (end == null) {
            return Outcome.DISTURBED;
        }
        byte[] low = HIGHER.apply(fence, found == 0 || backward ? range.from() : Arrays.copyOf(key, keyLength + 1));
        byte[] high = LOWER.apply(end, found > 0 && backward ? Arrays.copyOf(key, keyLength) : to);
        if (Arrays.compareUnsigned(low, high) < 0) {
            byte[] page = pages.get(at.leaf.base(), group, low, low.length, true);
            if (page == null) {
                wantPagesAhead(group, index, range, to, generation);
                return Outcome.UNKNOWN;
            }
            if (!overlay.walk(
                    index.prefix, at.leaf, page, low, high, backward, (rows, row) -> give(rows, row, range, sink))) {
                return wantsMore(range) ? Outcome.UNKNOWN : Outcome.DONE;
            }
        }
        return !backward && Arrays.compareUnsigned(end, to) >= 0 ? Outcome.DONE : Outcome.UNFINISHED;
    }

    /** Asks for about as many more pages as the rest of the scan will need, so that they come in one round. */
    private void wantPagesAhead(int group, Index index, Range range, byte[] to, int generation) {
        Leaf leaf = at.leaf;
        int skip = index.prefix.length;
        byte[] from = range.from();
        long base = leaf.base();
        long rowsLeft = (long) range.limit() - found - index.disk.rowsPerPage / 2;
        long pagesLeft = Math.min(MOST_PAGES_AHEAD, bytesLeft / pages.blockBytes() + 1);
        while (rowsLeft > 0
                && pagesLeft > 0
                && !(range.backward() && leaf.compareFence(from, from.length, skip) <= 0)
                && at.step(range.backward())
                && at.load(generation)
                && leaf.compareFence(to, to.length, skip) < 0) {
            if (leaf.base() == Page.NONE) {
                rowsLeft -= leaf.count();
            } else if (leaf.base() != base) {
                base = leaf.base();
                byte[] fence = leaf.fence(index.prefix);
                var _ = pages.get(base, group, fence, fence.length, true);
                rowsLeft -= index.disk.rowsPerPage;
                pagesLeft--;
            }
        }
    }

    /** Also returns false at a row that is too large to be held. */
    private boolean give(RowList rows, int row, Range range, RowSink sink) {
        keyLength = rows.keyLength(row);
        System.arraycopy(rows.bytes(), rows.keyStart(row), key, 0, keyLength);
        return rows.mark(row) != Leaf.TOO_LARGE && give(rows.bytes(), rows.keyEnd(row), rows.mark(row), range, sink);
    }

    /** Gives the sink the row of {@link #key}, and returns whether the scan goes on. */
    private boolean give(byte[] value, int offset, int mark, Range range, RowSink sink) {
        sink.row(key, keyLength, value, offset, Leaf.valueLength(mark));
        bytesLeft -= keyLength + Leaf.valueLength(mark);
        found++;
        return wantsMore(range);
    }

    private boolean wantsMore(Range range) {
        return found == 0 || (found < range.limit() && bytesLeft >= 0);
    }
}
