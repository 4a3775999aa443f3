package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The pruned tree that a {@link Witness} wrote. If {@link #rootHash} is a snapshot's, then each read either answers as
 * that snapshot would or throws {@link MalformedException}.
 */
public final class ProvenRows implements Rows {
    private final Subtree root;

    private ProvenRows(Subtree root) {
        this.root = root;
    }

    public static ProvenRows parse(byte[] proof) {
        Decoder in = new Decoder(proof);
        Hasher hasher = new Hasher();
        Subtree root = hasher.hash(readNode(in, hasher, 0));
        // A padded number or a shorter prefix would be a second spelling of the same proof.
        Encoder canonical = new Encoder(proof.length);
        Witness.write(root, ProvenRows::shownRows, hasher, canonical);
        if (!Arrays.equals(canonical.toBytes(), proof)) {
            throw new MalformedException("the proof is not in its canonical form");
        }
        return new ProvenRows(root);
    }

    public byte[] rootHash() {
        return root.hash();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return root.get(key);
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes, boolean backward) {
        return new Scan(from, to, limit, maxBytes, backward).run(root);
    }

    private static Subtree readNode(Decoder in, Hasher hasher, int depth) {
        if (depth > Subtree.MAX_DEPTH) {
            throw new MalformedException("the proof is too deep");
        }
        return switch (in.u8()) {
            case Subtree.PRUNED -> new Pruned(in);
            case Subtree.LEAF -> readLeaf(in, hasher);
            case Subtree.INNER -> {
                byte[][] separators = Page.readKeys(in);
                Subtree[] children = new Subtree[separators.length + 1];
                Arrays.setAll(children, _ -> readNode(in, hasher, depth + 1));
                yield new Inner(Page.ofKeys(separators), children);
            }
            default -> throw new MalformedException("a node has an unknown tag");
        };
    }

    /** Makes every value a blob, since a blob can be a hash alone. */
    private static Leaf readLeaf(Decoder in, Hasher hasher) {
        byte[][] keys = Page.readKeys(in);
        Blob[] blobs = new Blob[keys.length];
        for (int i = 0; i < keys.length; i++) {
            byte[] value = in.optionalBytes();
            blobs[i] = value == null ? new Blob(0, in) : hasher.blob(value);
        }
        return new Leaf(Page.ofKeys(keys), blobs);
    }

    private static @Nullable BitSet shownRows(Subtree node) {
        BitSet rows = new BitSet();
        if (node instanceof Leaf leaf) {
            for (int i = 0; i < leaf.count(); i++) {
                Blob blob = leaf.blob(i);
                rows.set(i, blob == null || blob.isLoaded());
            }
        }
        return node instanceof Pruned ? null : rows;
    }
}
