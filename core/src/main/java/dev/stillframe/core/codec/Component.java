package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Encoder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * One component of a record.
 *
 * @param index its place in the declaration
 * @param tag what stands for it in bytes: a hash of its name and kind, so that no version has to number its fields, and
 *     a name that returns with another type does not pick up old data
 * @param absent its value when stored data lacks it
 * @param required whether JSON must have it
 */
record Component(
        int index,
        String name,

        int tag,
        Codec codec,
        @Nullable Object absent,
        boolean required) {
    static final int TAG_BYTES = 3;

    static Component of(int index, String name, Codec codec, boolean added) {
        return new Component(
                index, name, tagOf(name, codec.kind), codec, codec.absent(), codec.isPrimitive() && !added);
    }

    static int tagOf(String name, String kind) {
        long hash = KeyCodec.fnv1a((name + ":" + kind).getBytes(StandardCharsets.UTF_8));
        return (int) (hash ^ hash >>> 24 ^ hash >>> 48) & 0xFF_FFFF;
    }

    /** Writes the tag and the value, or nothing if a reader would take this very value for a missing one. */
    void encode(@Nullable Object value, Encoder out) {
        int start = out.size();
        IntegerCodec.writeLowBytes(tag, TAG_BYTES, out);
        codec.encode(value, out);
        if (value == null ? absent == null : absent != null && out.size() == start + TAG_BYTES + 1) {
            out.truncate(start);
        }
    }
}
