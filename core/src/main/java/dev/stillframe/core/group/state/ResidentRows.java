package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Sha256;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The next version of a snapshot's resident rows, for one thread. It ignores writes of other keys, and hashes nothing. */
final class ResidentRows implements WritableRows {
    private static final byte[] NO_HASH = new byte[Sha256.BYTES];

    private final ResidentKeys keys;
    private Subtree root;

    ResidentRows(Subtree root, ResidentKeys keys) {
        this.root = root;
        this.keys = keys;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return root.get(key);
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes, boolean backward) {
        return new Scan(from, to, limit, maxBytes, backward).run(root);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        if (keys.has(key)) {
            keep(key, value.clone());
        }
    }

    /** A put that keeps the value's array, so that a jar is in memory only once. */
    void keep(byte[] key, byte[] value) {
        if (keys.has(key)) {
            root = value.length <= Leaf.MAX_INLINE_BYTES
                    ? Draft.with(root, key, value, null)
                    : Draft.with(root, key, Page.NO_VALUE, new Blob(value, new Decoder(NO_HASH)));
        }
    }

    @Override
    public void delete(byte[] key) {
        if (keys.has(key)) {
            root = Draft.without(root, key);
        }
    }

    Subtree freeze() {
        root.freeze();
        return root;
    }
}
