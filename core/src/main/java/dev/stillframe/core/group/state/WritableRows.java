package dev.stillframe.core.group.state;

import org.jspecify.annotations.Nullable;

/** Rows that one thread may change. They keep no array that they are given, unless they say so. */
public interface WritableRows extends Rows {
    /** The key must have at most {@link #MAX_KEY_BYTES}. */
    void put(byte[] key, byte[] value);

    void delete(byte[] key);

    /** Puts a value, or deletes the row if there is none. */
    default void set(byte[] key, byte @Nullable [] value) {
        if (value == null) {
            delete(key);
        } else {
            put(key, value);
        }
    }
}
