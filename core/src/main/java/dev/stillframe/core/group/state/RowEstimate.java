package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.HeapBytes;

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
                return bytesOfRows(node.asLeaf(), Page.countBelow(node.page(), from), last);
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

    /** Each row gets its own large value, and an even share of the rest. */
    private static long bytesOfRows(Leaf leaf, int from, int to) {
        int count = leaf.count();
        long inRangeBytes = 0;
        long restBytes = leaf.bytes();
        for (int i = 0; i < count; i++) {
            Blob blob = leaf.blob(i);
            long blobBytes = blob == null ? 0 : HeapBytes.of(blob.length);
            restBytes -= blobBytes;
            inRangeBytes += from <= i && i < to ? blobBytes : 0;
        }
        return inRangeBytes + restBytes * Math.max(0, to - from) / Math.max(1, count);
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
