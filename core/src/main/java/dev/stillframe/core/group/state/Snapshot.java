package dev.stillframe.core.group.state;

import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One version of the state. It never changes, and any thread may read it. */
public final class Snapshot implements Rows {
    public static final Snapshot EMPTY = new Snapshot(Leaf.EMPTY);

    final Subtree root;

    Snapshot(Subtree root) {
        this.root = root;
    }

    public byte[] rootHash() {
        return root.hash();
    }

    /** About the heap that this version takes. It is a function of the tree, so all replicas agree on it. */
    public long bytes() {
        return root.bytes();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return root.get(key);
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes, boolean backward) {
        return new Scan(from, to, limit, maxBytes, backward).run(root);
    }

    /** Gives each key and value of that scan to a caller that copies only what it has room for, and changes none. */
    public void lend(
            byte[] from, byte[] to, int limit, long maxBytes, boolean backward, BiConsumer<byte[], byte[]> each) {
        new Scan(from, to, limit, maxBytes, backward).lend(root, each);
    }

    /** About the part of {@link #bytes} that the rows of a range take. */
    public long estimateBytes(byte[] from, byte[] to) {
        return RowEstimate.bytesOf(root, from, to);
    }

    /** About how many rows lie from {@code from} up to {@code to}. It is exact for a range within two leaves. */
    public long estimateRows(byte[] from, byte[] to) {
        return RowEstimate.of(root, from, to);
    }

    /** Any thread may edit a version, also while others edit theirs. */
    public Draft edit() {
        return edit(true);
    }

    /** {@code roomy} lets the tree take about a tenth more heap than {@link #bytes} says, to be hashed faster. */
    public Draft edit(boolean roomy) {
        return new Draft(this, roomy);
    }
}
