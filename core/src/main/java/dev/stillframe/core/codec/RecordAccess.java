package dev.stillframe.core.codec;

import org.jspecify.annotations.Nullable;

/**
 * Takes one record class apart and puts it together. {@link AccessGenerator} makes a subclass for each. It reads fields,
 * not accessors: those are service code, and may return something else.
 */
abstract class RecordAccess {
    abstract @Nullable Object get(Object record, int index);

    /** The same for an {@code int} or a {@code long}, unboxed. */
    abstract long number(Object record, int index);

    /** Calls the canonical constructor, and throws what that throws. */
    abstract Object make(@Nullable Object[] components);
}
