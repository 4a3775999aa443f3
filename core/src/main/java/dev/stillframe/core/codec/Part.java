package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import org.jspecify.annotations.Nullable;

/** The passes that every row or result of a read goes through, as a {@link RecordShape} makes them over a field. */
public abstract class Part {
    Part() {}

    /** Reads a value with its length. {@code depth} counts the enclosing containers. */
    abstract @Nullable Object decode(Decoder in, int depth);

    /**
     * An upper bound on the weight of a value that is plainly valid and immutable, or else at least {@link
     * Codec#SATURATED}. The value is null or of the declared class.
     */
    abstract long quickWeight(@Nullable Object value);

    abstract void print(@Nullable Object value, JsonOutput out);
}
