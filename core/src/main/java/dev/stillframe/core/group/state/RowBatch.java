package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds many rows at once, in any snapshots. A lone search spends most of its time waiting for memory. These descend in
 * step, so that their cache misses overlap.
 */
public final class RowBatch {
    /** Enough to keep the memory system busy, and few enough that their nodes stay in the nearest cache. */
    private static final int STRIDE = 32;

    private static final int CACHE_LINE_BYTES = 64;

    private final List<byte[]> keys = new ArrayList<>();
    private final List<Snapshot> states = new ArrayList<>();
    private final Subtree[] nodes = new Subtree[STRIDE];
    private final int[] scratch = new int[STRIDE];
    private int descended = -1;
    private int missedStride = -1;

    /** How many searches there are, which is the number of the next. */
    public int size() {
        return keys.size();
    }

    /** Adds a search. All are added before the first value is copied. */
    public void add(Snapshot snapshot, byte[] key) {
        keys.add(key);
        states.add(snapshot);
    }

    /** Writes what {@code out.optionalBytes(snapshot.get(key))} would. It is quickest in the order of the numbers. */
    public void copyValue(int number, Encoder out) {
        if (number / STRIDE != missedStride) {
            try {
                copyFromLeaf(number, out);
                return;
            } catch (PageMiss _) {
                missedStride = number / STRIDE;
                descended = -1;
            }
        }
        // A search misses only for want of its own pages.
        out.optionalBytes(states.get(number).get(keys.get(number)));
    }

    private void copyFromLeaf(int number, Encoder out) {
        Leaf leaf = leafOf(number);
        int index = Page.search(leaf.page(), keys.get(number));
        if (index < 0) {
            out.u8(0);
        } else {
            leaf.writeValue(index, 1, out);
        }
    }

    private Leaf leafOf(int number) {
        int first = number - number % STRIDE;
        if (first != descended) {
            descend(first, Math.min(STRIDE, keys.size() - first));
        }
        return nodes[number - first].asLeaf();
    }

    private void descend(int first, int count) {
        descended = first;
        for (int i = 0; i < count; i++) {
            nodes[i] = states.get(first + i).rootFor(keys.get(first + i));
        }
        // Java has no prefetch, but the processor runs the loads of a short loop all at once.
        while (step(first, count)) {
            for (int i = 0; i < count; i++) {
                scratch[i] = nodes[i].page().length;
            }
            for (int i = 0; i < count; i++) {
                scratch[i] = touch(nodes[i]);
            }
        }
    }

    /** Takes each search down a level, and returns false once all are at their leaves. */
    private boolean step(int first, int count) {
        boolean moved = false;
        for (int i = 0; i < count; i++) {
            if (nodes[i] instanceof Inner inner) {
                nodes[i] = inner.childFor(keys.get(first + i));
                moved = true;
            }
        }
        return moved;
    }

    /** Brings a node's arrays into the processor's cache. The result means nothing. */
    private static int touch(Subtree node) {
        byte[] page = node.page();
        int last = page.length - 1;
        int sum = node instanceof Inner inner ? inner.count() : 0;
        for (int line = 1; line <= Leaf.MAX_PAGE_BYTES / CACHE_LINE_BYTES; line++) {
            sum += page[Math.min(last, line * CACHE_LINE_BYTES)];
        }
        return sum;
    }
}
