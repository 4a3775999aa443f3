package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;

/**
 * One thread's memory of the hashes of short values. A write hashes all the values of its leaf again, and counts, flags and the
 * entries of indexes have few different ones.
 */
final class ShortValues {
    /** With its length, such a value fits in a long. */
    static final int MOST_BYTES = 7;

    private static final int SLOT_BITS = 8;
    private static final ThreadLocal<ShortValues> OWN = ThreadLocal.withInitial(ShortValues::new);

    /** Zero marks an empty slot. */
    private final long[] values = new long[1 << SLOT_BITS];

    private final byte[] hashes = new byte[values.length * Sha256.BYTES];

    private ShortValues() {}

    static ShortValues ofThisThread() {
        return OWN.get();
    }

    void writeHash(byte[] page, int offset, int length, Hasher hasher, Encoder out) {
        long value = (1L << (Byte.SIZE * length)) | Page.shortRun(page, offset, length);
        int slot = (int) ((value * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
        if (values[slot] != value) {
            values[slot] = 0;
            System.arraycopy(hasher.hashValue(page, offset, length), 0, hashes, slot * Sha256.BYTES, Sha256.BYTES);
            values[slot] = value;
        }
        out.raw(hashes, slot * Sha256.BYTES, Sha256.BYTES);
    }
}
