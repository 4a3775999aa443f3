package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.Decoder;

/** A subtree of which a proof or a chunk gives only the hash. No draft ever holds one. */
final class Pruned extends Subtree {
    Pruned(Decoder hash) {
        this(OVERHEAD_BYTES, hash);
    }

    Pruned(long bytes, Decoder hash) {
        super(Page.EMPTY);
        setHash(hash, bytes);
    }
}
