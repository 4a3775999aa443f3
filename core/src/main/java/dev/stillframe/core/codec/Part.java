package dev.stillframe.core.codec;

import org.jspecify.annotations.Nullable;

/** The two passes that every result of a read goes through, as a {@link RecordShape} makes them over a field. */
abstract class Part {
    /**
     * An upper bound on the weight of a value that is plainly valid and immutable, or else at least {@link
     * Codec#SATURATED}. The value is null or of the declared class.
     */
    abstract long quickWeight(@Nullable Object value);

    abstract void print(@Nullable Object value, JsonOutput out);
}
