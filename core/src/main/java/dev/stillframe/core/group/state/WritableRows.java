package dev.stillframe.core.group.state;

/** Rows that one thread may change. They keep no array that they are given, unless they say so. */
public interface WritableRows extends Rows {
    /** The key must have at most {@link #MAX_KEY_BYTES}. */
    void put(byte[] key, byte[] value);

    void delete(byte[] key);
}
