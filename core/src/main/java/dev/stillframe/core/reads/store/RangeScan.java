package dev.stillframe.core.reads.store;

import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One thread's scans of whole tables. An old version of a leaf that has since been split holds its neighbours' rows too,
 * so the range is narrowed after each leaf. That is also where a scan takes up again, if memory was reused under it.
 */
final class RangeScan {
    private enum Outcome {
        DONE,
        UNKNOWN,
        DISTURBED
    }

    private final Cells cells;
    private final Position at;

    private List<Entry> found = List.of();
    private long bytesLeft;

    RangeScan(Cells cells, Position at) {
        this.cells = cells;
        this.at = at;
    }

    @Nullable
    List<Entry> run(GroupRows group, Table table, Range range, long frame, long maxBytes) {
        List<Entry> result = new ArrayList<>();
        found = result;
        bytesLeft = maxBytes;
        Outcome outcome = Outcome.DISTURBED;
        for (int fruitless = 0; outcome == Outcome.DISTURBED && fruitless < Cursor.MOST_TRIES; ) {
            int before = result.size();
            int generation = cells.generation();
            Index index = group.window.covers(frame) ? table.whole : null;
            byte[] end = index == null ? null : Objects.requireNonNullElse(index.limit(), table.end());
            boolean held = end != null && Arrays.compareUnsigned(range.to(), end) <= 0;
            outcome = index != null && held ? walk(index, range, frame, generation) : Outcome.UNKNOWN;
            fruitless = result.size() > before ? 0 : fruitless + 1;
        }
        found = List.of();
        return outcome == Outcome.DONE ? result : null;
    }

    private Outcome walk(Index index, Range range, long frame, int generation) {
        boolean backward = range.backward();
        Range rest = rest(range);
        byte[] start = backward ? rest.to() : rest.from();
        if (start.length < index.prefix.length
                || !Arrays.equals(start, 0, index.prefix.length, index.prefix, 0, index.prefix.length)) {
            start = lastKeyOf(index);
        }
        boolean loaded = at.seek(index, start, start.length, generation);
        while (loaded) {
            boolean last =
                    backward && at.leaf.compareFence(range.from(), range.from().length, index.prefix.length) <= 0;
            if (!at.leaf.rewind(frame, generation)) {
                return cells.isStill(generation) ? Outcome.UNKNOWN : Outcome.DISTURBED;
            }
            Leaf leaf = at.leaf;
            int first = leaf.ceiling(index.prefix, rest.from());
            int end = leaf.ceiling(index.prefix, rest.to());
            for (int i = 0; i < end - first; i++) {
                if (leaf.open(backward ? end - 1 - i : first + i) == Leaf.TOO_LARGE) {
                    return Outcome.UNKNOWN;
                }
                if (!take(leaf.entry(index.prefix), range.limit())) {
                    return Outcome.DONE;
                }
            }
            last |= !backward && end < leaf.count();
            if (last || !at.step(backward)) {
                return Outcome.DONE;
            }
            rest = rest(range);
            loaded = at.load(generation);
        }
        return Outcome.DISTURBED;
    }

    /** The part of a range that lies beyond the rows found so far. */
    private Range rest(Range range) {
        if (found.isEmpty()) {
            return range;
        }
        byte[] last = found.getLast().key();
        return range.backward()
                ? new Range(range.from(), last, range.limit(), true)
                : new Range(Arrays.copyOf(last, last.length + 1), range.to(), range.limit(), false);
    }

    /** Returns whether the scan wants more. */
    private boolean take(Entry entry, int limit) {
        found.add(entry);
        bytesLeft -= (long) entry.key().length + entry.value().length;
        return found.size() < limit && bytesLeft >= 0;
    }

    /** A key that is above every row of the table, and still has its prefix. */
    private static byte[] lastKeyOf(Index index) {
        byte[] key = Arrays.copyOf(index.prefix, StateKeys.MAX_BYTES + 2);
        Arrays.fill(key, index.prefix.length, key.length, (byte) 0xFF);
        return key;
    }
}
