package dev.stillframe.core.group.state;

/**
 * Counts the rows at a range's two ends, and judges the subtrees between by their bytes and their first leaves. Where it misses
 * a page at an end, it takes half of that subtree to lie in the range.
 */
final class RowEstimate {
    private static final int GUESSED_ROW_BYTES = 100;

    private RowEstimate() {}

    static long of(Subtree node, byte[] from, byte[] to) {
        try {
            int last = Page.countBelow(node.page(), to);
            if (!(node instanceof Inner inner)) {
                return Math.max(0, last - Page.countBelow(node.page(), from));
            }
            int first = inner.indexFor(from);
            long rows = 0;
            for (int i = first; i <= last; i++) {
                rows += i == first || i == last ? of(inner.child(i), from, to) : ofWhole(inner.child(i));
            }
            return rows;
        } catch (PageMiss _) {
            return node.bytes() / 2 / GUESSED_ROW_BYTES;
        }
    }

    static long bytesOf(Subtree node, byte[] from, byte[] to) {
        try {
            int last = Page.countBelow(node.page(), to);
            if (!(node instanceof Inner inner)) {
                int rows = Math.max(0, last - Page.countBelow(node.page(), from));
                return node.bytes() * rows / Math.max(1, node.asLeaf().count());
            }
            int first = inner.indexFor(from);
            long bytes = 0;
            for (int i = first; i <= last; i++) {
                Subtree child = inner.child(i);
                bytes += i == first || i == last ? bytesOf(child, from, to) : child.bytes();
            }
            return bytes;
        } catch (PageMiss _) {
            return node.bytes() / 2;
        }
    }

    private static long ofWhole(Subtree subtree) {
        try {
            Subtree node = subtree;
            while (node instanceof Inner inner) {
                node = inner.child(0);
            }
            return subtree.bytes() * node.asLeaf().count() / node.bytes();
        } catch (PageMiss _) {
            return subtree.bytes() / GUESSED_ROW_BYTES;
        }
    }
}
