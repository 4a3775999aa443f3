package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.Encoder;

/**
 * Cuts a snapshot into chunks, from which a {@link ChunkReader} rebuilds the same tree.
 *
 * <p>Lay the nodes out in preorder, each followed by its blobs, and give each the length that it counts for in {@link
 * Snapshot#bytes}. A chunk holds the nodes that start in its stretch of that line, and the parts of blobs that lie in
 * it. Every node knows its subtree's bytes, so any chunk can be written at any time, with no cursor to keep.
 */
public final class Chunks {
    /** The stretch of one chunk. Its encoding is shorter, but for the one node that may reach past its end. */
    public static final int CHUNK_BYTES = 256 << 10;

    private final long from;
    private final long to;
    private final Encoder out;

    private Chunks(long from, long to, Encoder out) {
        this.from = from;
        this.to = to;
        this.out = out;
    }

    public static int count(Snapshot snapshot) {
        return Math.toIntExact(Math.ceilDiv(snapshot.bytes(), CHUNK_BYTES));
    }

    public static void write(Snapshot snapshot, int index, Encoder out) {
        new Chunks((long) index * CHUNK_BYTES, (index + 1L) * CHUNK_BYTES, out).write(snapshot.root, 0);
    }

    private void write(Subtree node, long start) {
        if (start >= to || start + node.bytes() <= from) {
            return;
        }
        if (node instanceof Inner inner) {
            if (start >= from) {
                Page.writeKeys(inner.page, out.u8(Subtree.INNER));
            }
            long next = start + inner.ownBytes();
            for (Subtree child : inner.children) {
                write(child, next);
                next += child.bytes();
            }
        } else {
            Leaf leaf = node.asLeaf();
            if (start >= from) {
                writeRows(leaf);
            }
            writeBlobs(leaf, start + leaf.ownBytes());
        }
    }

    private void writeRows(Leaf leaf) {
        Page.writeKeys(leaf.page, out.u8(Subtree.LEAF));
        for (int i = 0; i < leaf.count(); i++) {
            Blob blob = leaf.blob(i);
            if (blob == null) {
                leaf.writeValue(i, 0, out);
            } else {
                out.varint(blob.value().length);
            }
        }
    }

    private void writeBlobs(Leaf leaf, long start) {
        long next = start;
        for (int i = 0; i < leaf.count(); i++) {
            Blob blob = leaf.blob(i);
            if (blob != null) {
                byte[] value = blob.value();
                int first = Math.clamp(from - next, 0, value.length);
                out.raw(value, first, Math.clamp(to - next, 0, value.length) - first);
                next += blob.bytes();
            }
        }
    }
}
