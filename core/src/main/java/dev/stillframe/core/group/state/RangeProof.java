package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.base.wire.Sha256;
import java.security.MessageDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows from some key on, with just enough of the tree to show that they are a snapshot's, and that none is left out.
 * It is made for copying in bulk: the writer leaves the cache as it is, and the reader builds no tree.
 *
 * <pre>
 * node:  PRUNED, hash | INNER, separators, each child | LEAF, keys, each value
 * value: its length plus one, its bytes | 0, its hash
 * </pre>
 */
public final class RangeProof {
    /** Takes rows in order. The arrays are only lent. */
    public interface Sink {
        void row(byte[] key, int keyLength, byte[] value, int offset, int length);

        /** A row whose value was too long to be sent. */
        void withheld(byte[] key, int keyLength);
    }

    private static final int SHORT_VALUES = 1024;

    private final Decoder in;
    private final byte[] from;
    private final Sink sink;
    private final MessageDigest sha256 = Sha256.create();
    private final byte[] key = new byte[2 * (Rows.MAX_KEY_BYTES + 1)];
    private final Encoder valueHashes = new Encoder();
    private final Hasher hasher = new Hasher();

    // Flags and counts repeat, and hashing them is most of the work. A value is noted after a leading 1.
    private final long[] shortValues = new long[SHORT_VALUES];
    private final byte[][] shortHashes = new byte[SHORT_VALUES][];

    private byte[] end;

    private RangeProof(Decoder in, byte[] from, byte[] to, Sink sink) {
        this.in = in;
        this.from = from;
        this.end = to;
        this.sink = sink;
    }

    /** Writes the rows from one key up to another, or as many as take about {@code mostBytes}, and at least one leaf. */
    public static void write(Snapshot state, byte[] from, byte[] to, int mostBytes, int mostValueBytes, Encoder out) {
        int start = out.size();
        try {
            write(state.root(), from, to, (long) start + mostBytes, mostValueBytes, out);
        } catch (PageMiss miss) {
            out.truncate(start);
            throw miss.in(state, new Scan(from, to, Integer.MAX_VALUE, mostBytes, false));
        }
    }

    /**
     * Gives a sink the rows from {@code from} on, and returns the key up to which it has had them all, which is {@code to}
     * at most. The sink must keep nothing if this throws.
     *
     * @throws MalformedException unless the rows are those of the snapshot with this root hash
     */
    public static byte[] read(Decoder in, byte[] rootHash, byte[] from, byte[] to, Sink sink) {
        RangeProof proof = new RangeProof(in, from, to, sink);
        if (!Arrays.equals(proof.readNode(Page.NO_VALUE, null, 0), rootHash)) {
            throw new MalformedException("the rows are not those of the certified state");
        }
        if (Arrays.compareUnsigned(proof.end, from) <= 0) {
            throw new MalformedException("the proof covers no keys");
        }
        return proof.end;
    }

    private static void write(Subtree stored, byte[] from, byte[] to, long fullAt, int mostValueBytes, Encoder out) {
        Subtree node = (Subtree) stored.peek();
        if (node instanceof Inner inner) {
            Page.writeKeys(inner.page(), out.u8(Subtree.INNER));
            int first = inner.indexFor(from);
            int last = Page.countBelow(inner.page(), to);
            for (int i = 0; i < inner.children().length; i++) {
                if (i == first || (i > first && i <= last && out.size() < fullAt)) {
                    write(inner.children()[i], from, to, fullAt, mostValueBytes, out);
                } else {
                    inner.children()[i].writeHash(out.u8(Subtree.PRUNED));
                }
            }
            return;
        }
        Leaf leaf = node.asLeaf();
        Page.writeKeys(leaf.page(), out.u8(Subtree.LEAF));
        for (int i = 0; i < leaf.count(); i++) {
            Blob blob = leaf.blob(i);
            if (blob == null) {
                leaf.writeValue(i, 1, out);
            } else if (blob.length > mostValueBytes) {
                blob.writeHash(out.u8(0));
            } else {
                out.optionalBytes(((Blob) blob.peek()).value());
            }
        }
    }

    /** Returns the hash of the node whose keys lie from {@code low} up to {@code high}. */
    private byte[] readNode(byte[] low, byte @Nullable [] high, int depth) {
        if (depth > Subtree.MAX_DEPTH) {
            throw new MalformedException("the proof is too deep");
        }
        int start = in.position();
        return switch (in.u8()) {
            case Subtree.PRUNED -> {
                if ((high == null || Arrays.compareUnsigned(high, from) > 0) && Arrays.compareUnsigned(low, end) < 0) {
                    end = low;
                }
                yield in.raw(Sha256.BYTES);
            }
            case Subtree.INNER -> readInner(start, low, high, depth);
            case Subtree.LEAF -> readLeaf(start);
            default -> throw new MalformedException("a node has an unknown tag");
        };
    }

    private byte[] readInner(int start, byte[] low, byte @Nullable [] high, int depth) {
        byte[][] separators = Page.readKeys(in);
        Encoder preimage = new Encoder(1024).raw(in.buffer(), start, in.position() - start);
        for (int i = 0; i <= separators.length; i++) {
            preimage.raw(readNode(
                    i == 0 ? low : separators[i - 1], i == separators.length ? high : separators[i], depth + 1));
        }
        sha256.update(preimage.buffer(), 0, preimage.size());
        return sha256.digest();
    }

    private byte[] readLeaf(int start) {
        int count = in.below(Page.MAX_ROWS + 1);
        int prefix = in.below(Rows.MAX_KEY_BYTES + 1);
        System.arraycopy(in.buffer(), in.skip(prefix), key, 0, prefix);
        Decoder suffixes = new Decoder(in.buffer(), in.position(), in.remaining());
        for (int i = 0; i < count; i++) {
            in.skip(in.below(Rows.MAX_KEY_BYTES + 1));
        }
        int keysEnd = in.position();
        valueHashes.truncate(0);
        for (int i = 0; i < count; i++) {
            int suffix = (int) suffixes.varint();
            System.arraycopy(in.buffer(), suffixes.skip(suffix), key, prefix, suffix);
            readValue(prefix + suffix);
        }
        sha256.update(in.buffer(), start, keysEnd - start);
        sha256.update(valueHashes.buffer(), 0, valueHashes.size());
        return sha256.digest();
    }

    private byte[] hashOf(int offset, int length) {
        if (length >= Long.BYTES) {
            return hasher.hashValue(in.buffer(), offset, length);
        }
        long value = 1;
        for (int i = offset; i < offset + length; i++) {
            value = value << Byte.SIZE | (in.buffer()[i] & 0xFF);
        }
        int slot = (int) ((value * 0x9E3779B97F4A7C15L) >>> 32) & (SHORT_VALUES - 1);
        if (shortValues[slot] != value) {
            shortValues[slot] = value;
            shortHashes[slot] = hasher.hashValue(in.buffer(), offset, length).clone();
        }
        return shortHashes[slot];
    }

    private void readValue(int keyLength) {
        boolean wanted = Arrays.compareUnsigned(key, 0, keyLength, from, 0, from.length) >= 0
                && Arrays.compareUnsigned(key, 0, keyLength, end, 0, end.length) < 0;
        int length = in.below(in.remaining() + 1) - 1;
        if (length < 0) {
            valueHashes.raw(in.buffer(), in.skip(Sha256.BYTES), Sha256.BYTES);
            if (wanted) {
                sink.withheld(key, keyLength);
            }
            return;
        }
        int offset = in.skip(length);
        valueHashes.raw(hashOf(offset, length));
        if (wanted) {
            sink.row(key, keyLength, in.buffer(), offset, length);
        }
    }
}
