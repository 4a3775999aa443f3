package dev.stillframe.core.group.state;

/** Counts the rows at a range's two ends, and judges the subtrees between by their bytes and their first leaves. */
final class RowEstimate {
    private RowEstimate() {}

    static long of(Subtree node, byte[] from, byte[] to) {
        int last = Page.countBelow(node.page, to);
        if (!(node instanceof Inner inner)) {
            return Math.max(0, last - Page.countBelow(node.page, from));
        }
        int first = inner.indexFor(from);
        long rows = 0;
        for (int i = first; i <= last; i++) {
            rows += i == first || i == last ? of(inner.children[i], from, to) : ofWhole(inner.children[i]);
        }
        return rows;
    }

    static long bytesOf(Subtree node, byte[] from, byte[] to) {
        if (!(node instanceof Inner inner)) {
            return node.bytes() * of(node, from, to) / Math.max(1, node.asLeaf().count());
        }
        int first = inner.indexFor(from);
        int last = Page.countBelow(node.page, to);
        long bytes = 0;
        for (int i = first; i <= last; i++) {
            bytes += i == first || i == last ? bytesOf(inner.children[i], from, to) : inner.children[i].bytes();
        }
        return bytes;
    }

    private static long ofWhole(Subtree subtree) {
        Subtree node = subtree;
        while (node instanceof Inner inner) {
            node = inner.children[0];
        }
        return subtree.bytes() * node.asLeaf().count() / node.bytes();
    }
}
