package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The steps of reading and writing a record's body, which generated code strings together in the order of the tags. */
final class Fields {
    /** A number above every tag. */
    static final int PAST_THE_LAST = 1 << (8 * Component.TAG_BYTES);

    private static final VarHandle HEAD = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private Fields() {}

    /**
     * Moves to the value of a field, or stays before the first field with a higher tag and returns false. It steps over
     * fields that only another version knows.
     *
     * @param previous the tag that was sought last, or -1
     */
    static boolean seek(Decoder in, int end, int previous, int tag) {
        int next = peek(in, end);
        if (next < tag) {
            next = skipTo(in, end, previous, tag);
        }
        if (next != tag || tag == PAST_THE_LAST) {
            return false;
        }
        in.skip(Component.TAG_BYTES);
        return true;
    }

    /**
     * The length of a field's body, if the field comes next, in its usual form, and is that short. Otherwise -1.
     */
    private static int shortLength(Decoder in, int end, int tag, int mostBytes) {
        int at = in.position();
        int room = end - at - Integer.BYTES;
        if (room < 0) {
            return -1;
        }
        int length = headAt(in.buffer(), at) - (tag << Byte.SIZE) - 1;
        return length >= 0 && length <= mostBytes && length <= room ? length : -1;
    }

    /** A field of a primitive whole number that has so many bytes. */
    static long number(Decoder in, int end, int previous, int tag, int width, IntegerCodec codec) {
        int length = shortLength(in, end, tag, width);
        if (length >= 0) {
            return IntegerCodec.signedAt(in.buffer(), in.skip(Integer.BYTES + length) + Integer.BYTES, length);
        }
        return seek(in, end, previous, tag) ? readNumber(in, codec) : 0;
    }

    /** A whole number that is not null. Its codec is asked only about what is unusual. */
    static long readNumber(Decoder in, IntegerCodec codec) {
        byte[] bytes = in.buffer();
        int start = in.position();
        int length = in.remaining() == 0 ? -1 : bytes[start] - 1;
        if (length < 0 || length > codec.width) {
            if (!(codec.decode(in, 0) instanceof Number number)) {
                throw new MalformedException("a null is not in its shortest form");
            }
            return number.longValue();
        }
        in.skip(1 + length);
        return IntegerCodec.signedAt(bytes, start + 1, length);
    }

    /** As {@link Component#encode}, for a primitive whole number. */
    static void writeNumber(int tag, long number, Encoder out) {
        if (number != 0) {
            int length = IntegerCodec.lengthOf(number);
            IntegerCodec.writeLowBytes((long) tag << Byte.SIZE | (length + 1), Component.TAG_BYTES + 1, out);
            IntegerCodec.writeLowBytes(number, length, out);
        }
    }

    /** A tag, and below it the first byte of a length. */
    static int headAt(byte[] bytes, int at) {
        return (int) HEAD.get(bytes, at);
    }

    private static int peek(Decoder in, int end) {
        int at = in.position();
        if (at + Component.TAG_BYTES > end) {
            // What is left of a tag that was cut short makes the record end in the wrong place.
            return PAST_THE_LAST;
        }
        byte[] bytes = in.buffer();
        if (at + Integer.BYTES <= end) {
            return headAt(bytes, at) >>> Byte.SIZE;
        }
        return (bytes[at] & 0xFF) << 16 | (bytes[at + 1] & 0xFF) << 8 | (bytes[at + 2] & 0xFF);
    }

    private static int skipTo(Decoder in, int end, int previous, int tag) {
        int next = peek(in, end);
        for (int last = previous; next < tag; last = next, next = peek(in, end)) {
            if (next <= last) {
                throw new MalformedException("a record's fields are out of order");
            }
            in.skip(Component.TAG_BYTES);
            in.skip(Math.max(0, Codec.decodeLength(in)));
        }
        return next;
    }
}
