package dev.stillframe.core.group.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One {@link Rows#scan}. It enters no node beyond its last row, so a proof need not hold one. */
final class Scan {
    private final byte[] from;
    private final byte[] to;
    private final int limit;
    private final boolean backward;
    private final List<Entry> rows = new ArrayList<>();
    private long bytesLeft;
    private boolean stopped;

    Scan(byte[] from, byte[] to, int limit, long maxBytes, boolean backward) {
        this.from = from;
        this.to = to;
        this.limit = limit;
        this.bytesLeft = maxBytes;
        this.backward = backward;
    }

    List<Entry> run(Subtree root) {
        if (readsAnything()) {
            visit(root);
        }
        return rows;
    }

    boolean readsAnything() {
        return limit > 0 && Arrays.compareUnsigned(from, to) < 0;
    }

    /** The start of the range that the result depends on. */
    byte[] coveredFrom() {
        return stopped && backward ? rows.getLast().key() : from;
    }

    /** Its exclusive end. */
    byte[] coveredTo() {
        return stopped && !backward ? Page.successor(rows.getLast().key()) : to;
    }

    private void visit(Subtree node) {
        int last = Page.countBelow(node.page, to);
        if (node instanceof Inner inner) {
            int first = inner.indexFor(from);
            for (int i = 0; i <= last - first && !stopped; i++) {
                visit(inner.children[backward ? last - i : first + i]);
            }
        } else {
            Leaf leaf = node.asLeaf();
            int first = Page.countBelow(leaf.page, from);
            for (int i = 0; i < last - first && !stopped; i++) {
                add(leaf, backward ? last - 1 - i : first + i);
            }
        }
    }

    private void add(Leaf leaf, int index) {
        Entry row = new Entry(Page.key(leaf.page, index), leaf.value(index));
        rows.add(row);
        bytesLeft -= (long) row.key().length + row.value().length;
        stopped = rows.size() == limit || bytesLeft < 0;
    }
}
