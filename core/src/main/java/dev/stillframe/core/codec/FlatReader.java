package dev.stillframe.core.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A quicker way for compiled reads to decode one type. Positions stay in registers, and whole words are loaded with no regard for where
 * a value ends. It gives the same values as its {@link Codec}, runs the same constructors, and counts the same heap. It counts that in
 * other steps, though, so updates do not use it.
 *
 * <p>The JIT trusts a record's fields, so through a constant one it reaches the type's own code with no virtual call.
 */
public record FlatReader(Shortcuts general, Body body) {
    /** So many bytes of any kind must follow a value in its array, or the general codec reads it. */
    public static final int PADDING = 16;

    /** No longer value is read this way, so its parts can be built before they are counted. */
    static final int MOST_BYTES = (1 << 14) - 1;

    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** Reads the body of a value that is not null, and counts its heap. {@link #PADDING} bytes follow it. */
    public interface Body {
        /** {@code depth} counts the enclosing containers. */
        Object read(byte[] bytes, int start, int length, int depth);
    }

    /** As {@link Codec#fromBytes}. */
    public @Nullable Object fromBytes(byte[] bytes, int offset, int length) {
        if (length <= MOST_BYTES && offset + length <= bytes.length - PADDING) {
            int start = bodyStart(bytes, offset);
            int bodyLength = bodyLength(bytes, offset);
            if (bodyLength >= 0 && start + bodyLength == offset + length) {
                return body.read(bytes, start, bodyLength, 0);
            }
        }
        return general.fromBytes(bytes, offset, length);
    }

    /** The length of the value that starts here. It is -1 for null, and less for one that takes more than two bytes to say. */
    static int bodyLength(byte[] bytes, int at) {
        int first = bytes[at];
        return (first >= 0 ? first : bytes[at + 1] << 7 | (first & 0x7F)) - 1;
    }

    static int bodyStart(byte[] bytes, int at) {
        return at + 1 + (bytes[at] >>> (Integer.SIZE - 1));
    }

    /** Eight bytes, as a big-endian number. */
    static long wordAt(byte[] bytes, int at) {
        return (long) WORD.get(bytes, at);
    }

    /** A signed number of up to eight bytes. */
    static long numberAt(byte[] bytes, int at, int length) {
        return IntegerCodec.signedIn(wordAt(bytes, at), length);
    }
}
