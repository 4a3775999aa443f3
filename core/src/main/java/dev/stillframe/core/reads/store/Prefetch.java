package dev.stillframe.core.reads.store;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Brings many rows into the processor's cache, and leaves a {@link Hint} for each that has one. Java has no prefetch, but the processor
 * runs the loads of a short loop all at once, so the lookups go down the levels in step.
 */
final class Prefetch {
    private static final int MOST_ROWS = 64;
    private static final byte[] NO_KEY = {};

    private final Lines lines;
    private final @Nullable Hint[] hints = new Hint[MOST_ROWS];
    private final @Nullable Branch[] branches = new Branch[MOST_ROWS];
    private final byte[][] keys = new byte[MOST_ROWS][];
    private final long[] words = new long[MOST_ROWS];
    private final @Nullable Root[] roots = new Root[MOST_ROWS];
    private final long[] heads = new long[MOST_ROWS];
    private final boolean[] scans = new boolean[MOST_ROWS];
    private final int[] places = new int[MOST_ROWS];

    /** Keeps what was loaded, or the compiler would leave the loads out. */
    private final long[] loaded = new long[MOST_ROWS];

    private int count;

    Prefetch(Lines lines) {
        this.lines = lines;
    }

    void add(@Nullable Hint hint, Index index, long word, byte[] key, int length, boolean scan) {
        Root root = index.root();
        hints[count] = hint;
        roots[count] = root;
        branches[count] = root.top();
        keys[count] = root.needsKeys() ? Arrays.copyOf(key, length) : NO_KEY;
        words[count] = word;
        scans[count] = scan;
        if (hint != null) {
            hint.row = count;
        }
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
            if (scans[i] && places[i] + 1 < branch(i).count()) {
                // Even a short scan ends in the next leaf as often as not.
                lines.addCell(branch(i).number(places[i] + 1));
            }
            places[i] = branch(i).number(places[i]);
            lines.addCell(places[i]);
        }
        lines.load();
        for (int i = 0; i < count; i++) {
            Hint hint = hints[i];
            // Another key may have taken the hint since.
            if (hint != null && hint.row == i) {
                hint.cell = places[i];
            }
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
