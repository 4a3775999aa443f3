package dev.stillframe.core.group.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The next version of a snapshot, for one thread. It copies an inner node the first time that it writes below it, and
 * hashes nodes only at {@link #commit}. It keeps no array that it is given.
 */
public final class Draft implements WritableRows {
    // A node below the first fill merges with a sibling, if the two stay below the second and so won't split at once.
    private static final int SPARSE_PERCENT = 35;
    private static final int MERGED_PERCENT = 85;

    private final Hasher hasher;
    private final long baseBytes;
    private Subtree root;

    Draft(Snapshot base, boolean roomy) {
        hasher = new Hasher(roomy);
        root = base.root;
        baseBytes = base.bytes();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return root.get(key);
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes, boolean backward) {
        return new Scan(from, to, limit, maxBytes, backward).run(root);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        if (key.length > MAX_KEY_BYTES) {
            throw new IllegalArgumentException("a key of " + key.length + " bytes is longer than " + MAX_KEY_BYTES);
        }
        root = value.length <= Leaf.MAX_INLINE_BYTES
                ? put(root, key, value, null)
                : put(root, key, Page.NO_VALUE, hasher.blob(value.clone()));
        if (root.isOverfull()) {
            root = Inner.above(root.split(key));
        }
    }

    @Override
    public void delete(byte[] key) {
        root = delete(root, key);
        while (root instanceof Inner inner && inner.children.length == 1) {
            root = inner.children[0];
        }
    }

    /** The state so far. The draft can go on, and does not change the snapshot. */
    public Snapshot commit() {
        return new Snapshot(hasher.hash(root));
    }

    /** The heap that this draft copied or dropped: what keeping the snapshot that it started from costs. */
    public long copiedBytes() {
        long growth = commit().bytes() - baseBytes;
        return hasher.allocatedBytes() - growth;
    }

    private static Subtree put(Subtree node, byte[] key, byte[] inline, @Nullable Blob blob) {
        if (!(node instanceof Inner inner)) {
            return node.asLeaf().with(key, inline, blob);
        }
        int index = inner.indexFor(key);
        Subtree child = put(inner.children[index], key, inline, blob);
        return child.isOverfull() ? inner.withSplitChild(index, child.split(key)) : inner.withChild(index, child);
    }

    /** Returns {@link Leaf#EMPTY}, at any level, if no row is left. */
    private static Subtree delete(Subtree node, byte[] key) {
        if (!(node instanceof Inner inner)) {
            Leaf leaf = node.asLeaf().without(key);
            return leaf.count() == 0 ? Leaf.EMPTY : leaf;
        }
        int index = inner.indexFor(key);
        Subtree[] children = inner.children;
        Subtree child = delete(children[index], key);
        if (child == children[index]) {
            return inner;
        }
        if (child != Leaf.EMPTY) {
            return withShrunkChild(inner, index, child);
        }
        if (children.length == 1) {
            return Leaf.EMPTY;
        }
        return index == 0 ? inner.withOneForTwo(0, children[1]) : inner.withOneForTwo(index - 1, children[index - 1]);
    }

    private static Inner withShrunkChild(Inner inner, int index, Subtree child) {
        Subtree[] children = inner.children;
        // Whether a node was copied depends on when commits fell. The shape must not, so only a lost child counts.
        boolean shrunk =
                !(child instanceof Inner below) || below.children.length < ((Inner) children[index]).children.length;
        if (shrunk && child.fill() < SPARSE_PERCENT) {
            int room = MERGED_PERCENT - child.fill();
            if (index > 0 && children[index - 1].fill() < room) {
                return inner.withOneForTwo(
                        index - 1, children[index - 1].merge(Page.key(inner.page, index - 1), child));
            }
            if (index + 1 < children.length && children[index + 1].fill() < room) {
                return inner.withOneForTwo(index, child.merge(Page.key(inner.page, index), children[index + 1]));
            }
        }
        return inner.withChild(index, child);
    }
}
