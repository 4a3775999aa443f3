package dev.stillframe.core.reads.store;

/** Takes the rows of a scan, in its order. */
public interface RowSink {
    /** The key is the start of its array. Both arrays are only lent, and the cursor must not be used meanwhile. */
    void row(byte[] key, int keyLength, byte[] value, int offset, int length);
}
