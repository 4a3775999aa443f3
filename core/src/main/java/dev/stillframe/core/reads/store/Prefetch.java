package dev.stillframe.core.reads.store;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Brings many rows into the processor's cache, and leaves a {@link Hint} for each. Java has no prefetch, but the processor
 * runs the loads of a short loop all at once, so the lookups go down the levels in step.
 */
final class Prefetch {
    private static final int MOST_ROWS = 64;
    private static final byte[] NO_KEY = {};

    private final Cells cells;
    private final @Nullable Hint[] hints = new Hint[MOST_ROWS];
    private final @Nullable Branch[] branches = new Branch[MOST_ROWS];
    private final byte[][] keys = new byte[MOST_ROWS][];
    private final long[] words = new long[MOST_ROWS];
    private final @Nullable Root[] roots = new Root[MOST_ROWS];
    private final long[] heads = new long[MOST_ROWS];
    private final long[] lines = new long[MOST_ROWS * Cells.TOUCHED_LINES];
    private final int[] places = new int[MOST_ROWS];

    /** Keeps what was loaded, or the compiler would leave the loads out. */
    private final long[] loaded = new long[MOST_ROWS];

    private int count;

    Prefetch(Cells cells) {
        this.cells = cells;
    }

    void add(Hint hint, Index index, long word, byte[] key, int length) {
        Root root = index.root();
        hints[count] = hint;
        roots[count] = root;
        branches[count] = root.top();
        keys[count] = root.needsKeys() ? Arrays.copyOf(key, length) : NO_KEY;
        words[count] = word;
        hint.row = count;
        if (++count == MOST_ROWS) {
            run();
        }
    }

    void run() {
        if (count == 0) {
            return;
        }
        route();
        for (int i = 0; i < count; i++) {
            branches[i] = Objects.requireNonNull(roots[i]).branch(places[i]);
        }
        route();
        for (int i = 0; i < count; i++) {
            places[i] = branch(i).number(places[i]);
        }
        loaded[0] = cells.touch(places, count, lines);
        for (int i = 0; i < count; i++) {
            Hint hint = Objects.requireNonNull(hints[i]);
            // Another key may have taken the hint since.
            hint.cell = hint.row == i ? places[i] : hint.cell;
        }
        count = 0;
    }

    /** Finds each row's place in its branch. Where heads tie it may be too high, which a lookup notices. */
    private void route() {
        for (int i = 0; i < count; i++) {
            loaded[i] = branch(i).count();
        }
        for (int i = 0; i < count; i++) {
            heads[i] = branch(i).head(words[i], keys[i], keys[i].length);
            places[i] = branch(i).guess(heads[i]);
        }
        for (int i = 0; i < count; i++) {
            loaded[i] = branch(i).headAt(places[i]);
        }
        for (int i = 0; i < count; i++) {
            places[i] = branch(i).near(heads[i], places[i]);
            loaded[i] = branch(i).touch(places[i]);
        }
        for (int i = 0; i < count; i++) {
            places[i] = branch(i).floor(heads[i], places[i]);
        }
    }

    private Branch branch(int row) {
        return Objects.requireNonNull(branches[row]);
    }
}
