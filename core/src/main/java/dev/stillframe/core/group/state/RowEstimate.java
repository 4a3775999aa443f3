package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.HeapBytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Counts the rows at a range's two ends, and judges the subtrees between by their bytes and their first leaves. It reads only a
 * few of those leaves from the disk, and takes the other subtrees to be like them. Where it misses a page at an end, it takes half
 * of that subtree to lie in the range.
 */
final class RowEstimate {
    private static final int GUESSED_ROW_BYTES = 100;
    private static final int MOST_COLD_SAMPLES = 3;

    private final List<Subtree> between = new ArrayList<>();

    // What has been counted or sampled, and what has not.
    private long rows;
    private long knownBytes;
    private long unknownBytes;

    private RowEstimate() {}

    static long of(Subtree node, byte[] from, byte[] to) {
        var estimate = new RowEstimate();
        estimate.countEnds(node, from, to);
        estimate.between.sort(Comparator.comparingLong(Subtree::bytes).reversed());
        for (int i = 0; i < estimate.between.size(); i++) {
            estimate.sample(estimate.between.get(i), i < MOST_COLD_SAMPLES);
        }
        double rowsPerByte =
                estimate.rows == 0 ? 1.0 / GUESSED_ROW_BYTES : (double) estimate.rows / (double) estimate.knownBytes;
        return estimate.rows + Math.round((double) estimate.unknownBytes * rowsPerByte);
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

    private void countEnds(Subtree node, byte[] from, byte[] to) {
        try {
            int last = Page.countBelow(node.page(), to);
            if (!(node instanceof Inner inner)) {
                int first = Page.countBelow(node.page(), from);
                knownBytes += bytesOfRows(node.asLeaf(), first, last);
                rows += Math.max(0, last - first);
                return;
            }
            int first = inner.indexFor(from);
            for (int i = first; i <= last; i++) {
                if (i == first || i == last) {
                    countEnds(inner.child(i), from, to);
                } else {
                    between.add(inner.child(i));
                }
            }
        } catch (PageMiss _) {
            unknownBytes += node.bytes() / 2;
        }
    }

    private void sample(Subtree subtree, boolean mayLoad) {
        try {
            Subtree node = subtree;
            while (node instanceof Inner inner && (mayLoad || node.isLoaded())) {
                node = inner.child(0);
            }
            if (node instanceof Leaf && (mayLoad || node.isLoaded())) {
                rows += subtree.bytes() * node.asLeaf().count() / node.bytes();
                knownBytes += subtree.bytes();
                return;
            }
        } catch (PageMiss _) {
            // It is judged by the others.
        }
        unknownBytes += subtree.bytes();
    }
}
