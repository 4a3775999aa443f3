package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * A node of the tree, with all below it. Until it is hashed it belongs to one draft, which may change it. From then on its
 * contents never change, and any number of snapshots and threads share it.
 */
abstract sealed class Subtree extends Pageable permits Leaf, Inner, Pruned, StoredChildren {
    // The tags that start a node in hashes, chunks and proofs.
    static final int LEAF = 1;
    static final int INNER = 2;
    static final int PRUNED = 3;

    /** What a parser accepts. A tree of a billion rows has about ten levels. */
    static final int MAX_DEPTH = 32;

    /** A node's own object and its page's array header. A constant, so that every JVM counts alike. */
    static final int OVERHEAD_BYTES = 84;

    private static final int ARRAY_BYTES = 16;
    private static final int REFERENCE_BYTES = 8;

    /** The halves of an overfull node. Keys from {@code separator} up belong to {@code right}. */
    record Split(Subtree left, byte[] separator, Subtree right) {}

    private byte @Nullable [] page;

    Subtree(byte @Nullable [] page) {
        this.page = page;
    }

    /** Whether the node must be split. */
    boolean isOverfull() {
        throw notEditable();
    }

    /** How full the node is, in percent. */
    int fill() {
        throw notEditable();
    }

    /** Splits a node that a put of {@code key} has made overfull. */
    Split split(byte[] key) {
        throw notEditable();
    }

    /** One node with the contents of this and of its right sibling. */
    Subtree merge(byte[] separator, Subtree right) {
        throw notEditable();
    }

    final byte[] page() {
        byte[] loaded = loadedPage();
        touch();
        return loaded != null ? loaded : ((Subtree) load()).page();
    }

    final byte @Nullable [] loadedPage() {
        return acquired(page);
    }

    @Override
    final boolean isLoaded() {
        return loadedPage() != null;
    }

    @Override
    long contentBytes() {
        byte[] loaded = loadedPage();
        return loaded == null ? 0 : ARRAY_BYTES + loaded.length + (long) REFERENCE_BYTES * loadedParts().length;
    }

    /** The page comes last and goes first, so that a node that is loaded has all its contents. */
    @Override
    void share(Pageable copy) {
        if (!isLoaded()) {
            page = released(((Subtree) copy).page);
        }
    }

    @Override
    void dropContents() {
        page = null;
    }

    final byte @Nullable [] get(byte[] key) {
        Leaf leaf = leafFor(key);
        int index = Page.search(leaf.page(), key);
        return index < 0 ? null : leaf.value(index);
    }

    final Leaf leafFor(byte[] key) {
        Subtree node = this;
        while (node instanceof Inner inner) {
            node = inner.childFor(key);
        }
        return node.asLeaf();
    }

    final Leaf asLeaf() {
        if (this instanceof Leaf leaf) {
            return leaf;
        }
        throw new MalformedException("the proof does not cover a key that was read");
    }

    /**
     * The index of the first row to go right, when row {@code written} has overfilled a page. Cutting in the middle
     * would leave every page of an ascending load half empty. So a row that is last starts a page of its own, and a row
     * that is the last with its prefix, such as a table's, gets the end of a page.
     */
    static int cut(byte[] page, int written) {
        int count = Page.count(page);
        int half = count / 2;
        if (written >= count - 1) {
            return count - 1;
        }
        if (written < half) {
            return half;
        }
        byte[] key = Page.key(page, written);
        int sharedWithFirst = Page.sharedBytes(Page.key(page, 0), key);
        return Page.sharedBytes(key, Page.key(page, written + 1)) < sharedWithFirst ? written + 1 : half;
    }

    private static IllegalStateException notEditable() {
        return new IllegalStateException("only a leaf or an inner node can be edited");
    }
}
