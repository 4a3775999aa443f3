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

    @Override
    boolean isOverfull() {
        return false;
    }

    @Override
    int fill() {
        return 0;
    }

    @Override
    Split split(byte[] key) {
        throw new IllegalStateException("a proof cannot be edited");
    }

    @Override
    Subtree merge(byte[] separator, Subtree right) {
        throw new IllegalStateException("a proof cannot be edited");
    }
}
