package dev.stillframe.core.group.state;

/** Hashes a stretch of a tree again, to find memory that has changed since it was hashed. */
public final class Scrub {
    private final Hasher hasher = new Hasher();
    private final long from;
    private final long to;

    private Scrub(long from, long to) {
        this.from = from;
        this.to = to;
    }

    /** Whether the nodes that start in one of a snapshot's {@link Chunks} still have their hashes. */
    public static boolean isIntact(Snapshot snapshot, int chunk) {
        return new Scrub((long) chunk * Chunks.CHUNK_BYTES, (chunk + 1L) * Chunks.CHUNK_BYTES)
                .isIntact(snapshot.root, 0);
    }

    /** For a replica that has no peer to rebuild from. It must stop, and make its state again from its disk. */
    public static void requireIntact(Snapshot snapshot, int chunk) {
        if (!isIntact(snapshot, chunk)) {
            throw new IllegalStateException(
                    "its state has been damaged in memory. A restart makes it again from the disk");
        }
    }

    private boolean isIntact(Subtree node, long start) {
        if (start >= to || start + node.bytes() <= from) {
            return true;
        }
        if (start >= from && !hasher.matches(node)) {
            return false;
        }
        if (node instanceof Inner inner) {
            long next = start + inner.ownBytes();
            for (Subtree child : inner.children) {
                if (!isIntact(child, next)) {
                    return false;
                }
                next += child.bytes();
            }
        }
        return true;
    }
}
