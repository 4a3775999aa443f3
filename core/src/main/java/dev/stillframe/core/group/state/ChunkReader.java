package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Rebuilds and hashes a snapshot from its {@link Chunks}, given in order. For one thread at a time. */
public final class ChunkReader {
    /** Takes finished subtrees out of memory. It may put others with the same hashes and sizes in their places. */
    interface Spill {
        void take(List<Subtree> finished) throws IOException;
    }

    private record OpenInner(byte[] page, KeyRange keys, List<Subtree> children) {}

    /** A leaf whose blobs are still arriving. The rows before {@code next} are complete. */
    private static final class OpenLeaf {
        final Leaf.Outline rows;
        final @Nullable Blob[] blobs;
        int next;

        OpenLeaf(Leaf.Outline rows) {
            this.rows = rows;
            this.blobs = new Blob[rows.lengths().length];
        }
    }

    private final KnownTree known;
    private final Spill spill;
    private final Hasher hasher = new Hasher();
    private final ArrayDeque<OpenInner> path = new ArrayDeque<>();
    private final Encoder blobSoFar = new Encoder();
    private PageCache cache = PageCache.NONE;
    private @Nullable ResidentRows resident;
    private @Nullable OpenLeaf leaf;
    private @Nullable Subtree root;
    private @Nullable Consumer<byte[]> keys;
    private int leafDepth = -1;

    /** A reader that keeps the whole tree in memory. */
    public ChunkReader() {
        this(new KnownTree(Snapshot.EMPTY), _ -> {});
    }

    /** A reader that keeps only some rows. Its snapshot has the whole tree's hash, but no other row can be read from it. {@code keys} hears of every row. */
    public ChunkReader(ResidentKeys kept, @Nullable Consumer<byte[]> keys) {
        this(
                new KnownTree(Snapshot.EMPTY),
                nodes -> nodes.replaceAll(node -> new Pruned(node.bytes(), new Decoder(node.hash()))));
        cache = new PageCache(() -> Long.MAX_VALUE, kept, () -> false);
        resident = new ResidentRows(Leaf.EMPTY, kept);
        this.keys = keys;
    }

    ChunkReader(KnownTree known, Spill spill) {
        this.known = known;
        this.spill = spill;
    }

    /** Reads all that remains of {@code chunk}. After a {@link MalformedException} the reader is of no more use. */
    public void read(Decoder chunk) throws IOException {
        while (chunk.remaining() > 0) {
            if (root != null) {
                throw new MalformedException("data follows the end of the tree");
            }
            if (leaf == null) {
                switch (chunk.u8()) {
                    case Subtree.INNER -> openInner(chunk);
                    case Subtree.LEAF -> leaf = openLeaf(chunk);
                    case Chunks.SPARSE_LEAF -> leaf = withKnownValues(openLeaf(chunk), chunk);
                    case Subtree.PRUNED -> close(known.find(new Pruned(chunk.varint(), chunk), nextKeys()));
                    default -> throw new MalformedException("a node has an unknown tag");
                }
            }
            if (leaf != null && readBlobs(leaf, chunk)) {
                close(new Leaf(leaf.rows.page(), leaf.blobs));
                leaf = null;
            }
        }
        for (OpenInner open : path) {
            spill.take(open.children());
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
        return new Snapshot(root, resident == null ? Leaf.EMPTY : resident.freeze(), cache, 0);
    }

    private void openInner(Decoder in) {
        if (path.size() == Subtree.MAX_DEPTH) {
            throw new MalformedException("the tree is too deep");
        }
        path.push(new OpenInner(Page.ofKeys(Page.readKeys(in)), nextKeys(), new ArrayList<>()));
    }

    private OpenLeaf openLeaf(Decoder in) {
        if (leafDepth >= 0 && leafDepth != path.size()) {
            throw new MalformedException("the tree's leaves are at different depths");
        }
        leafDepth = path.size();
        Leaf.Outline rows = Leaf.readRows(in);
        for (int i = 0; keys != null && i < rows.lengths().length; i++) {
            keys.accept(Page.key(rows.page(), i));
        }
        return new OpenLeaf(rows);
    }

    private OpenLeaf withKnownValues(OpenLeaf open, Decoder in) {
        for (int i = 0; i < open.blobs.length; i++) {
            if (open.rows.hasBlob(i) && in.bool()) {
                open.blobs[i] = known.findValue(Page.key(open.rows.page(), i));
            }
        }
        return open;
    }

    /** The keys that belong to the node that comes next. */
    private KeyRange nextKeys() {
        OpenInner parent = path.peek();
        return parent == null
                ? KeyRange.ALL
                : parent.keys().ofChild(parent.page(), parent.children().size());
    }

    /** Whether the leaf is now complete. Memory grows with the bytes that arrive, not with the length that is claimed. */
    private boolean readBlobs(OpenLeaf open, Decoder in) {
        for (; open.next < open.blobs.length; open.next++) {
            int length = open.rows.lengths()[open.next];
            if (open.rows.hasBlob(open.next) && open.blobs[open.next] == null) {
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
        if (resident != null && node instanceof Leaf) {
            Scan.of(KeyRange.ALL).lend(node, resident::keep);
        }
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
