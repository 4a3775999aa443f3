package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * What compiled code needs of a {@link Codec}. The JIT trusts a record's fields, so through a constant one it reaches the
 * type's own code with no test and no virtual call.
 *
 * @param plain whether {@link Part#quickWeight} can vouch for the type's values
 */
public record Shortcuts(Class<?> type, boolean plain, long maxWeight, Part part) {
    /** Whether a value is plainly valid, immutable and within a size, so that {@link Codec#admit} would do nothing. */
    public boolean passesAsItIs(@Nullable Object value, long maxBytes) {
        if (!plain || value == null || (value.getClass() != type && !type.isInstance(value))) {
            return false;
        }
        long most = Math.min(maxBytes, Walk.MAX_WEIGHT);
        return maxWeight <= most || part.quickWeight(value) <= most;
    }

    /** As {@link Codec#read}. */
    public @Nullable Object read(Decoder in) {
        return part.decode(in, 0);
    }

    /** Reads a value that is all of these bytes. */
    public @Nullable Object fromBytes(byte[] bytes, int offset, int length) {
        Decoder in = new Decoder(bytes, offset, length);
        Object value = read(in);
        if (in.remaining() != 0) {
            throw new MalformedException("bytes follow the value");
        }
        return value;
    }
}
