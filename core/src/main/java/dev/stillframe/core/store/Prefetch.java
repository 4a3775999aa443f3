package dev.stillframe.core.store;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Brings many rows into the processor's cache. Java has no prefetch, but the processor runs the loads of a short loop all
 * at once, so the lookups go down the levels in step. Nothing that they read is believed.
 */
final class Prefetch {
    private static final int MOST_ROWS = 64;

    private final Store store;
    private final @Nullable Branch[] branches = new Branch[MOST_ROWS];
    private final int[] keyEnds = new int[MOST_ROWS + 1];
    private final int[] skips = new int[MOST_ROWS];
    private final long[] heads = new long[MOST_ROWS];
    private final int[] places = new int[MOST_ROWS];

    /** Keeps what was loaded, or the compiler would leave the loads out. */
    private final long[] loaded = new long[MOST_ROWS];

    private byte[] keys = new byte[16 * MOST_ROWS];
    private int count;

    Prefetch(Store store) {
        this.store = store;
    }

    void add(int group, byte[] key, int length) {
        GroupRows rows = store.find(group);
        Table table = rows == null ? null : rows.tables.get(Table.idOf(key, 0, length));
        Index index = table == null ? null : table.whole;
        if (table != null && index == null) {
            index = table.hot;
        }
        if (index == null) {
            return;
        }
        int start = keyEnds[count];
        if (start + length > keys.length) {
            keys = Arrays.copyOf(keys, 2 * (start + length));
        }
        System.arraycopy(key, 0, keys, start, length);
        Root root = index.root();
        skips[count] = index.prefix.length;
        branches[count] = root.branch(root.placeOf(key, 0, length, index.prefix.length));
        keyEnds[++count] = start + length;
        if (count == MOST_ROWS) {
            run();
        }
    }

    void run() {
        for (int i = 0; i < count; i++) {
            loaded[i] = branch(i).count();
        }
        for (int i = 0; i < count; i++) {
            heads[i] = branch(i).head(keys, keyEnds[i], keyEnds[i + 1] - keyEnds[i], skips[i]);
            places[i] = branch(i).guess(heads[i]);
        }
        for (int i = 0; i < count; i++) {
            loaded[i] = branch(i).headAt(places[i]);
        }
        for (int i = 0; i < count; i++) {
            places[i] = branch(i).number(branch(i).floor(heads[i]));
        }
        for (int i = 0; i < count; i++) {
            loaded[i] = store.cells.touch(places[i]);
        }
        count = 0;
    }

    private Branch branch(int row) {
        return Objects.requireNonNull(branches[row]);
    }
}
