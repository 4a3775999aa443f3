package dev.stillframe.core.reads.store;

import dev.stillframe.core.codec.FlatReader;

/** The value that one thread has last copied out of a {@link HashIndex}. It lasts until that thread's next lookup. */
public final class HashedRow {
    final byte[] bytes = new byte[Bucket.WHOLE_LEAF + FlatReader.PADDING];
    int offset;
    int length;

    HashedRow() {}

    public byte[] buffer() {
        return bytes;
    }

    public int offset() {
        return offset;
    }

    public int length() {
        return length;
    }
}
