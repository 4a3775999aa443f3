package dev.stillframe.core.reads.store;

import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Rows;
import java.util.Arrays;
import java.util.Objects;

/**
 * One thread's scans of whole tables. An old version of a leaf that has since been split holds its neighbours' rows too,
 * so the range is narrowed after each leaf. That is also where a scan takes up again, if memory was reused under it.
 */
final class RangeScan {
    private static final int MOST_LEAVES_AHEAD = 16;

    private enum Outcome {
        DONE,
        UNKNOWN,
        DISTURBED
    }

    private final Cells cells;
    private final Position at;
    private final Lines lines;

    /** The key of the last row that was found, with room for a word more. */
    private final byte[] key = new byte[Rows.MAX_KEY_BYTES + Long.BYTES];

    private int keyLength;
    private int found;
    private long bytesLeft;

    RangeScan(Cells cells, Position at, Lines lines) {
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
                    ? walk(index, range, frame, generation, sink)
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

    private Outcome walk(Index index, Range range, long frame, int generation, RowSink sink) {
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
            if (!leaf.rewind(frame, generation)) {
                return cells.isStill(generation) ? Outcome.UNKNOWN : Outcome.DISTURBED;
            }
            key[keyLength] = 0;
            int first = found == 0 || backward
                    ? leaf.ceiling(from, from.length, skip)
                    : leaf.ceiling(key, keyLength + 1, skip);
            int end = found > 0 && backward ? leaf.ceiling(key, keyLength, skip) : leaf.ceiling(to, to.length, skip);
            int stemEnd = first < end ? leaf.copyStem(index.prefix, key) : 0;
            for (int i = 0; i < end - first; i++) {
                int mark = leaf.open(backward ? end - 1 - i : first + i);
                if (mark == Leaf.TOO_LARGE) {
                    return Outcome.UNKNOWN;
                }
                keyLength = leaf.copyRest(key, stemEnd);
                sink.row(key, keyLength, leaf.bytes(), leaf.valueStart(), Leaf.valueLength(mark));
                bytesLeft -= keyLength + Leaf.valueLength(mark);
                if (++found >= range.limit() || bytesLeft < 0) {
                    return Outcome.DONE;
                }
            }
            last |= !backward && end < leaf.count();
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
}
