package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import java.security.DigestException;
import java.security.MessageDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Defines the tree's hashes. A tag keeps the three kinds apart.
 *
 * <pre>
 * value: SHA-256(0, the value)
 * leaf:  SHA-256(1, the keys, each value's hash)
 * inner: SHA-256(2, the separators, each child's hash)
 * </pre>
 */
final class Hasher {
    private static final byte VALUE = 0;

    private final MessageDigest sha256 = Sha256.create();
    private final Encoder preimage = new Encoder(1024);
    private final byte[] hash = new byte[Sha256.BYTES];

    /** A short value behind its tag, which is zero. Each call of the digest costs about as much as hashing such a value. */
    private final byte[] tagged = new byte[128];

    private final boolean keepsPreimages;
    private long allocatedBytes;

    Hasher() {
        this(false);
    }

    Hasher(boolean keepsPreimages) {
        this.keepsPreimages = keepsPreimages;
    }

    /** The heap that the nodes and blobs hashed so far have added. */
    long allocatedBytes() {
        return allocatedBytes;
    }

    /** Hashes whatever part of the subtree has no hash yet, which freezes it. */
    <T extends Subtree> T hash(T node) {
        if (!node.isHashed()) {
            long bytes;
            if (node instanceof Inner inner && inner.preimage != null) {
                bytes = patchPreimage(inner, inner.preimage);
                sha256.update(inner.preimage);
                inner.preimage = keepsPreimages ? inner.preimage : null;
            } else {
                bytes = node instanceof Inner inner ? writePreimage(inner) : writePreimage(node.asLeaf());
                sha256.update(preimage.buffer(), 0, preimage.size());
            }
            node.setHash(new Decoder(finish()), bytes);
        }
        return node;
    }

    /** Whether a page's contents still come to its hash. It changes nothing. */
    boolean matches(Pageable page) {
        switch (page) {
            case Blob blob -> {
                return Arrays.equals(hashValue(blob.value(), 0, blob.length), blob.hash());
            }
            case Inner inner -> gather(inner);
            case Subtree leaf -> writePreimage(leaf.asLeaf());
        }
        sha256.update(preimage.buffer(), 0, preimage.size());
        return Arrays.equals(finish(), page.hash());
    }

    /** Takes over the array. */
    Blob blob(byte[] value) {
        Blob blob = new Blob(value, new Decoder(hashValue(value, 0, value.length)));
        allocatedBytes += blob.bytes();
        return blob;
    }

    void writeValueHash(Leaf leaf, int index, Encoder out) {
        Blob blob = leaf.blob(index);
        if (blob == null) {
            writeInlineHash(leaf.page(), index, ShortValues.ofThisThread(), out);
        } else {
            blob.writeHash(out);
        }
    }

    private void writeInlineHash(byte[] page, int index, ShortValues known, Encoder out) {
        int start = Page.valueStart(page, index);
        int length = Page.valueLength(page, index);
        if (length <= ShortValues.MOST_BYTES) {
            known.writeHash(page, start, length, this, out);
        } else {
            out.raw(hashValue(page, start, length), 0, Sha256.BYTES);
        }
    }

    /** Returns the subtree's bytes. */
    private long writePreimage(Inner inner) {
        long bytes = inner.ownBytes();
        Subtree[] slots = inner.slots();
        for (int i = 0; i < slots.length; i++) {
            Subtree slot = slots[i];
            bytes += slot instanceof StoredChildren stored
                    ? stored.bytesOf(i)
                    : hash(slot).bytes();
        }
        gather(inner);
        if (keepsPreimages && inner.sharesPage) {
            // A node that is only loaded may never be hashed again.
            inner.preimage = preimage.toBytes();
        }
        allocatedBytes += inner.allocatedBytes();
        return bytes;
    }

    private void gather(Inner inner) {
        Page.writeKeys(inner.page(), preimage.truncate(0).u8(Subtree.INNER));
        Subtree[] slots = inner.slots();
        for (int i = 0; i < slots.length; i++) {
            Subtree slot = slots[i];
            if (slot instanceof StoredChildren stored) {
                stored.writeHashOf(i, preimage);
            } else {
                slot.writeHash(preimage);
            }
        }
    }

    /** Brings an older version's preimage up to date, and returns the subtree's bytes. */
    private long patchPreimage(Inner inner, byte[] older) {
        long bytes = inner.unchangedBytes;
        for (int rest = inner.changed; rest != 0; rest &= rest - 1) {
            int index = Integer.numberOfTrailingZeros(rest);
            Subtree child = hash(inner.child(index));
            child.copyHash(older, older.length - (inner.count() - index) * Sha256.BYTES);
            bytes += child.bytes();
        }
        allocatedBytes += inner.allocatedBytes();
        return bytes;
    }

    private long writePreimage(Leaf leaf) {
        byte[] page = leaf.page();
        @Nullable Pageable[] blobs = leaf.parts();
        ShortValues known = ShortValues.ofThisThread();
        long bytes = leaf.ownBytes();
        allocatedBytes += bytes;
        Page.writeKeys(page, preimage.truncate(0).u8(Subtree.LEAF));
        for (int i = 0, count = Page.count(page); i < count; i++) {
            Pageable blob = blobs.length == 0 ? null : blobs[i];
            if (blob == null) {
                writeInlineHash(page, i, known, preimage);
            } else {
                blob.writeHash(preimage);
                bytes += blob.bytes();
            }
        }
        return bytes;
    }

    byte[] hashValue(byte[] bytes, int offset, int length) {
        if (length < tagged.length) {
            System.arraycopy(bytes, offset, tagged, 1, length);
            sha256.update(tagged, 0, 1 + length);
        } else {
            sha256.update(VALUE);
            sha256.update(bytes, offset, length);
        }
        return finish();
    }

    /** Returns an array that the next hash overwrites. */
    private byte[] finish() {
        try {
            sha256.digest(hash, 0, hash.length);
            return hash;
        } catch (DigestException e) {
            throw new IllegalStateException("the array fits a hash", e);
        }
    }
}
