package dev.stillframe.core.group.state;

import org.jspecify.annotations.Nullable;

/**
 * A walk through one of a snapshot's {@link Chunks}. Lay the nodes out in preorder, each followed by its large values, and give
 * each the length that it counts for in {@link Snapshot#bytes}. A chunk is a stretch of that line. Every node knows its
 * subtree's bytes, so any chunk can be walked at any time, with no cursor to keep.
 */
abstract class Stretch {
    final long from;
    final long to;

    Stretch(int chunk) {
        from = (long) chunk * Chunks.CHUNK_BYTES;
        to = from + Chunks.CHUNK_BYTES;
    }

    /** Takes a page that reaches into the stretch, itself or by what is below it. It may not be loaded. */
    abstract void visit(Pageable page, long start, KeyRange keys);

    /** Whether such a page is worth a visit. */
    boolean needs(Pageable page, long start) {
        return true;
    }

    final void walk(Snapshot snapshot) {
        visit(snapshot.root(), 0, KeyRange.ALL);
    }

    final boolean startsHere(long start) {
        return start >= from;
    }

    final void visitParts(Pageable loaded, long start, KeyRange keys) {
        if (!(loaded instanceof Subtree node)) {
            return;
        }
        @Nullable Pageable[] parts = node.parts();
        long next = start
                + (node instanceof Inner inner
                        ? inner.ownBytes()
                        : node.asLeaf().ownBytes());
        for (int i = 0; i < parts.length && next < to; i++) {
            Pageable part = parts[i];
            if (part != null) {
                if (next + part.bytes() > from && needs(part, next)) {
                    visit(
                            part,
                            next,
                            part instanceof Blob
                                    ? KeyRange.of(Page.key(node.page(), i))
                                    : keys.ofChild(node.page(), i));
                }
                next += part.bytes();
            }
        }
    }
}
