package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.Encoder;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a snapshot and remembers what was read, to write one pruned tree that proves it all to {@link ProvenRows}.
 * Besides the rows that were read, the tree shows the keys in the nodes on their paths, and the unsalted hashes of the
 * other values in their leaves.
 */
public final class Witness implements Rows {
    private final Subtree root;

    /** The hashes of the nodes that reads entered, and for a leaf the rows whose values they took. */
    private final Map<ByteBuffer, BitSet> entered = new HashMap<>();

    public Witness(Snapshot snapshot) {
        root = snapshot.root();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        cover(root, key, Page.successor(key));
        return root.get(key);
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes, boolean backward) {
        Scan scan = new Scan(from, to, limit, maxBytes, backward);
        List<Entry> rows = scan.run(root);
        if (scan.readsAnything()) {
            cover(root, scan.coveredFrom(), scan.coveredTo());
        }
        return rows;
    }

    /** The proof of every read so far. */
    public byte[] toBytes() {
        Encoder out = new Encoder();
        write(root, node -> entered.get(ByteBuffer.wrap(node.hash())), new Hasher(), out);
        return out.toBytes();
    }

    private void cover(Subtree node, byte[] from, byte[] to) {
        BitSet rows = entered.computeIfAbsent(ByteBuffer.wrap(node.hash()), _ -> new BitSet());
        int last = Page.countBelow(node.page(), to);
        if (node instanceof Inner inner) {
            for (int i = inner.indexFor(from); i <= last; i++) {
                cover(inner.children()[i], from, to);
            }
        } else {
            rows.set(Page.countBelow(node.page(), from), last);
        }
    }

    /** Prunes the nodes for which {@code shown} gives null, and hides the values of the rows that it leaves out. */
    static void write(Subtree node, Function<Subtree, @Nullable BitSet> shown, Hasher hasher, Encoder out) {
        BitSet rows = shown.apply(node);
        if (rows == null) {
            node.writeHash(out.u8(Subtree.PRUNED));
        } else if (node instanceof Inner inner) {
            Page.writeKeys(inner.page(), out.u8(Subtree.INNER));
            for (Subtree child : inner.children()) {
                write(child, shown, hasher, out);
            }
        } else {
            Leaf leaf = node.asLeaf();
            Page.writeKeys(leaf.page(), out.u8(Subtree.LEAF));
            for (int i = 0; i < leaf.count(); i++) {
                if (rows.get(i)) {
                    leaf.writeValue(i, 1, out);
                } else {
                    hasher.writeValueHash(leaf, i, out.u8(0));
                }
            }
        }
    }
}
