package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rebuilds and hashes a snapshot from its {@link Chunks}, given in order. For one thread at a time. */
public final class ChunkReader {
    private record OpenInner(byte[] page, List<Subtree> children) {}

    /** A leaf whose blobs are still arriving. The rows before {@code next} are complete. */
    private static final class OpenLeaf {
        final byte[] page;
        final int[] lengths;
        final @Nullable Blob[] blobs;
        int next;

        OpenLeaf(byte[] page, int[] lengths) {
            this.page = page;
            this.lengths = lengths;
            this.blobs = new Blob[lengths.length];
        }
    }

    private final Hasher hasher = new Hasher();
    private final ArrayDeque<OpenInner> path = new ArrayDeque<>();
    private final Encoder blobSoFar = new Encoder();
    private @Nullable OpenLeaf leaf;
    private @Nullable Subtree root;
    private int leafDepth = -1;

    /** Reads all that remains of {@code chunk}. After a {@link MalformedException} the reader is of no more use. */
    public void read(Decoder chunk) {
        while (chunk.remaining() > 0) {
            if (root != null) {
                throw new MalformedException("data follows the end of the tree");
            }
            if (leaf == null) {
                switch (chunk.u8()) {
                    case Subtree.INNER -> openInner(chunk);
                    case Subtree.LEAF -> leaf = openLeaf(chunk);
                    default -> throw new MalformedException("a node has an unknown tag");
                }
            }
            if (leaf != null && readBlobs(leaf, chunk)) {
                close(new Leaf(leaf.page, leaf.blobs));
                leaf = null;
            }
        }
    }

    /** The snapshot, if it is complete and has this root hash. */
    public Snapshot finish(byte[] rootHash) {
        if (root == null) {
            throw new MalformedException("the tree ends early");
        }
        if (!Arrays.equals(root.hash(), rootHash)) {
            throw new MalformedException("the tree does not have the root hash that was recorded for it");
        }
        return new Snapshot(root);
    }

    private void openInner(Decoder in) {
        if (path.size() == Subtree.MAX_DEPTH) {
            throw new MalformedException("the tree is too deep");
        }
        path.push(new OpenInner(Page.ofKeys(Page.readKeys(in)), new ArrayList<>()));
    }

    private OpenLeaf openLeaf(Decoder in) {
        if (leafDepth >= 0 && leafDepth != path.size()) {
            throw new MalformedException("the tree's leaves are at different depths");
        }
        leafDepth = path.size();
        byte[][] keys = Page.readKeys(in);
        int[] lengths = new int[keys.length];
        List<Entry> rows = new ArrayList<>(keys.length);
        for (int i = 0; i < keys.length; i++) {
            lengths[i] = in.below(Integer.MAX_VALUE);
            rows.add(new Entry(keys[i], lengths[i] <= Leaf.MAX_INLINE_BYTES ? in.raw(lengths[i]) : Page.NO_VALUE));
        }
        return new OpenLeaf(Page.of(rows), lengths);
    }

    /** Whether the leaf is now complete. Memory grows with the bytes that arrive, not with the length that is claimed. */
    private boolean readBlobs(OpenLeaf open, Decoder in) {
        for (; open.next < open.lengths.length; open.next++) {
            int length = open.lengths[open.next];
            if (length > Leaf.MAX_INLINE_BYTES) {
                int part = Math.min(length - blobSoFar.size(), in.remaining());
                if (blobSoFar.raw(in.buffer(), in.skip(part), part).size() < length) {
                    return false;
                }
                open.blobs[open.next] = hasher.blob(blobSoFar.toBytes());
                blobSoFar.truncate(0);
            }
        }
        return true;
    }

    /** Hands a finished node to its parent, which it may finish in turn. */
    private void close(Subtree node) {
        hasher.hash(node);
        OpenInner parent = path.peek();
        if (parent == null) {
            root = node;
            return;
        }
        parent.children().add(node);
        if (parent.children().size() > Page.count(parent.page())) {
            path.pop();
            close(new Inner(parent.page(), parent.children().toArray(new Subtree[0])));
        }
    }
}
