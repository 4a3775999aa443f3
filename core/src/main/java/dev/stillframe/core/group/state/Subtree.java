package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A node of the tree, with all below it. Until it is hashed it belongs to one draft, which may change it. From then on its
 * contents never change, and any number of snapshots and threads share it.
 */
abstract sealed class Subtree permits Leaf, Inner, Pruned {
    // The tags that start a node in hashes, chunks and proofs.
    static final int LEAF = 1;
    static final int INNER = 2;
    static final int PRUNED = 3;

    /** What a parser accepts. A tree of a billion rows has about ten levels. */
    static final int MAX_DEPTH = 32;

    /** A node's own object and its page's array header. A constant, so that every JVM counts alike. */
    static final int OVERHEAD_BYTES = 84;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** The halves of an overfull node. Keys from {@code separator} up belong to {@code right}. */
    record Split(Subtree left, byte[] separator, Subtree right) {}

    final byte[] page;

    /** The heap that the subtree takes, or zero until it is hashed. */
    private long bytes;

    // The hash lives in the node, which saves an array and a cache miss for each child when its parent is hashed.
    private long hash0;
    private long hash1;
    private long hash2;
    private long hash3;

    Subtree(byte[] page) {
        this.page = page;
    }

    /** Whether the node must be split. */
    abstract boolean isOverfull();

    /** How full the node is, in percent. */
    abstract int fill();

    /** Splits a node that a put of {@code key} has made overfull. */
    abstract Split split(byte[] key);

    /** One node with the contents of this and of its right sibling. */
    abstract Subtree merge(byte[] separator, Subtree right);

    final boolean isHashed() {
        return bytes != 0;
    }

    final long bytes() {
        return bytes;
    }

    final void setHash(Decoder hash, long subtreeBytes) {
        hash0 = hash.i64();
        hash1 = hash.i64();
        hash2 = hash.i64();
        hash3 = hash.i64();
        bytes = subtreeBytes;
    }

    final Encoder writeHash(Encoder out) {
        return out.i64(hash0).i64(hash1).i64(hash2).i64(hash3);
    }

    final void copyHash(byte[] into, int offset) {
        LONG.set(into, offset, hash0);
        LONG.set(into, offset + 8, hash1);
        LONG.set(into, offset + 16, hash2);
        LONG.set(into, offset + 24, hash3);
    }

    final byte[] hash() {
        return writeHash(new Encoder()).toBytes();
    }

    final byte @Nullable [] get(byte[] key) {
        Leaf leaf = leafFor(key);
        int index = Page.search(leaf.page, key);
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
}
