package dev.stillframe.core.group.state;

import dev.stillframe.core.base.thread.DiskWaits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The next version of a snapshot, for one thread. It copies an inner node the first time that it writes below it, and
 * hashes nodes only at {@link #commit}. It keeps no array that it is given.
 *
 * <p>A draft holds a copy of each page that it has changed, which may be a hundred times the size of its rows. So one that is
 * {@linkplain Snapshot#editInSlices sliced} writes its copies to the disk whenever they take a part of a full cache.
 */
public final class Draft implements WritableRows {
    // A node below the first fill merges with a sibling, if the two stay below the second and so won't split at once.
    private static final int SPARSE_PERCENT = 35;
    private static final int MERGED_PERCENT = 85;

    /** In place of a height, for a draft that keeps all its copies. */
    static final long UNSLICED = -1;

    private final Hasher hasher;
    private final Snapshot base;
    private final ResidentRows resident;
    private final List<Pageable> replaced = new ArrayList<>();
    private final long height;
    /** Pages that it has written, and that stay loaded for as long as any below them does. */
    private final List<Pageable> spilled = new ArrayList<>();

    private Subtree root;
    /** About the heap of the pages that it has changed since it last wrote any. */
    private long sliceBytes;

    private long blobBytes;
    private boolean missed;

    Draft(Snapshot base, boolean roomy, long height) {
        this.height = height;
        this.base = base;
        hasher = new Hasher(roomy);
        root = base.root();
        resident = new ResidentRows(base.resident, base.cache.resident);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        try {
            return base.cache.resident.has(key) ? resident.get(key) : root().get(key);
        } catch (PageMiss miss) {
            throw miss.in(base, Scan.of(key));
        }
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes, boolean backward) {
        if (base.cache.resident.hasAll(from, to)) {
            return resident.scan(from, to, limit, maxBytes, backward);
        }
        Scan scan = new Scan(from, to, limit, maxBytes, backward);
        try {
            return scan.run(root());
        } catch (PageMiss miss) {
            throw miss.in(base, scan);
        }
    }

    @Override
    public void put(byte[] key, byte[] value) {
        if (key.length > MAX_KEY_BYTES) {
            throw new IllegalArgumentException("a key of " + key.length + " bytes is longer than " + MAX_KEY_BYTES);
        }
        Blob blob = value.length <= Leaf.MAX_INLINE_BYTES ? null : hasher.blob(value.clone());
        try {
            noteReplaced(key);
            root = with(root(), key, blob == null ? value : Page.NO_VALUE, blob);
        } catch (PageMiss miss) {
            throw spoiledBy(miss, key);
        }
        resident.keep(key, blob == null ? value : blob.value());
        blobBytes += blob == null ? 0 : blob.bytes();
        sliceBytes += key.length + value.length;
        endSliceIfFull();
    }

    @Override
    public void delete(byte[] key) {
        try {
            noteReplaced(key);
            root = without(root(), key);
        } catch (PageMiss miss) {
            throw spoiledBy(miss, key);
        }
        resident.delete(key);
        endSliceIfFull();
    }

    /** The state so far. The draft can go on, and does not change the snapshot. */
    public Snapshot commit() {
        Subtree hashed = hasher.hash(root());
        if (!replaced.isEmpty()) {
            base.cache.replaced(replaced);
            replaced.clear();
        }
        // A large value takes heap even if it replaces another, since that may have been on disk.
        long addedBytes = Math.max(blobBytes, hashed.bytes() - base.bytes());
        return new Snapshot(hashed, resident.freeze(), base.cache, base.addedBytes + addedBytes);
    }

    /** The heap that this draft copied or dropped: what keeping the snapshot that it started from costs. */
    public long copiedBytes() {
        long growth = commit().bytes() - base.bytes();
        return hasher.allocatedBytes() - growth;
    }

    static Subtree with(Subtree root, byte[] key, byte[] inline, @Nullable Blob blob) {
        Subtree next = put(root, key, inline, blob);
        return next.isOverfull() ? Inner.above(next.split(key)) : next;
    }

    static Subtree without(Subtree root, byte[] key) {
        Subtree next = delete(root, key);
        while (next instanceof Inner inner && inner.count() == 1) {
            next = inner.child(0);
        }
        return next;
    }

    private Subtree root() {
        if (missed) {
            throw new IllegalStateException("a draft was used after one of its writes had missed a page");
        }
        return root;
    }

    /** Notes the written pages on the way to a key, which only older snapshots will have, so that the cache can evict them. */
    private void noteReplaced(byte[] key) {
        Pageable page = base.hasPagesOnDisk() ? root() : null;
        while (page != null) {
            sliceBytes += page.isHashed() && !(page instanceof Blob) ? copyBytes((Subtree) page) : 0;
            if (page.isWritten()) {
                replaced.add(page);
            }
            page = switch (page) {
                case Inner inner -> inner.childFor(key);
                case Leaf leaf -> leaf.blobOf(key);
                default -> null;
            };
        }
    }

    private static long copyBytes(Subtree node) {
        var _ = node.page();
        return CacheSweep.bytesOf(node);
    }

    private void endSliceIfFull() {
        if (height == UNSLICED || !base.cache.isFull() || sliceBytes < base.cache.sliceBytes()) {
            return;
        }
        if (!DiskWaits.areAllowed()) {
            missed = true;
            throw new PageMiss(null);
        }
        base.cache.spill(commit(), height, spilled);
        sliceBytes = 0;
    }

    private PageMiss spoiledBy(PageMiss miss, byte[] key) {
        missed = true;
        return miss.in(base, Scan.of(key));
    }

    private static Subtree put(Subtree node, byte[] key, byte[] inline, @Nullable Blob blob) {
        if (!(node instanceof Inner inner)) {
            return node.asLeaf().with(key, inline, blob);
        }
        int index = inner.indexFor(key);
        Subtree child = put(inner.child(index), key, inline, blob);
        return child.isOverfull() ? inner.withSplitChild(index, child.split(key)) : inner.withChild(index, child);
    }

    /** Returns {@link Leaf#EMPTY}, at any level, if no row is left. */
    private static Subtree delete(Subtree node, byte[] key) {
        if (!(node instanceof Inner inner)) {
            Leaf leaf = node.asLeaf().without(key);
            return leaf.count() == 0 ? Leaf.EMPTY : leaf;
        }
        int index = inner.indexFor(key);
        Subtree before = inner.child(index);
        Subtree child = delete(before, key);
        if (child == before) {
            return inner;
        }
        if (child != Leaf.EMPTY) {
            return withShrunkChild(inner, index, child);
        }
        if (inner.count() == 1) {
            return Leaf.EMPTY;
        }
        return index == 0
                ? inner.withOneForTwo(0, inner.child(1))
                : inner.withOneForTwo(index - 1, inner.child(index - 1));
    }

    private static Inner withShrunkChild(Inner inner, int index, Subtree child) {
        // Whether a node was copied depends on when commits fell. The shape must not, so only a lost child counts.
        boolean shrunk = !(child instanceof Inner below) || below.count() < ((Inner) inner.child(index)).count();
        if (shrunk && child.fill() < SPARSE_PERCENT) {
            int room = MERGED_PERCENT - child.fill();
            if (index > 0 && inner.child(index - 1).fill() < room) {
                return inner.withOneForTwo(
                        index - 1, inner.child(index - 1).merge(Page.key(inner.page(), index - 1), child));
            }
            if (index + 1 < inner.count() && inner.child(index + 1).fill() < room) {
                return inner.withOneForTwo(index, child.merge(Page.key(inner.page(), index), inner.child(index + 1)));
            }
        }
        return inner.withChild(index, child);
    }
}
