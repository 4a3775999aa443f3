package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.HeapBytes;
import org.jspecify.annotations.Nullable;

/** A value that is kept outside its leaf's page, so that writing a neighbour neither copies, hashes nor reads it. */
final class Blob extends Pageable {
    static final int OVERHEAD_BYTES = 88;

    final int length;

    private byte @Nullable [] contents;

    /** One that is on disk, or of which a proof gives only the hash. */
    Blob(int length, Decoder hash) {
        this.length = length;
        setHash(hash, OVERHEAD_BYTES + HeapBytes.of(length));
    }

    Blob(byte[] value, Decoder hash) {
        this(value.length, hash);
        contents = value;
    }

    byte[] value() {
        byte[] loaded = acquired(contents);
        touch();
        return loaded != null ? loaded : ((Blob) load()).value();
    }

    @Override
    boolean isLoaded() {
        return contents != null;
    }

    @Override
    long contentBytes() {
        return isLoaded() ? HeapBytes.of(length) : 0;
    }

    @Override
    void share(Pageable copy) {
        if (!isLoaded()) {
            contents = released(((Blob) copy).contents);
        }
    }

    @Override
    void dropContents() {
        contents = null;
    }
}
