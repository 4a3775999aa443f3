package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** Bytes, shorts, ints and longs, in as few bytes of two's complement as they need: none for zero. */
final class IntegerCodec extends ScalarCodec implements Textual {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    final int width;
    final boolean widened;
    private final long max;

    IntegerCodec(Class<?> declared, int width) {
        this(declared, declared, width);
    }

    private IntegerCodec(Class<?> declared, Class<?> storedAs, int width) {
        super(declared, storedAs.getSimpleName(), width);
        this.widened = declared != storedAs;
        this.width = width;
        this.max = Long.MAX_VALUE >> (64 - 8 * width);
    }

    /** A number's bytes do not depend on its width, so a long of an int's {@link #kind} has all of that int's tags, keys and values. */
    static IntegerCodec widened(Class<?> declared) {
        return new IntegerCodec(declared, declared.isPrimitive() ? int.class : Integer.class, Long.BYTES);
    }

    static int lengthOf(long number) {
        return number == 0 ? 0 : (64 - Long.numberOfLeadingZeros(number ^ (number >> 63))) / 8 + 1;
    }

    static void writeLowBytes(long number, int length, Encoder out) {
        writeHighBytes(number << (Long.SIZE - 8 * length), length, out);
    }

    /** One store, where a loop would have a length that the processor cannot foresee. */
    static void writeHighBytes(long word, int length, Encoder out) {
        int end = out.size() + length;
        out.i64(word).truncate(end);
    }

    static long readSigned(Decoder in, int length) {
        if (length > Long.BYTES) {
            throw new MalformedException("a number is longer than eight bytes");
        }
        return signedAt(in.buffer(), in.skip(length), length);
    }

    static long signedAt(byte[] bytes, int start, int length) {
        if (start > bytes.length - Long.BYTES) {
            return signedAtEnd(bytes, start, length);
        }
        return signedIn((long) WORD.get(bytes, start), length);
    }

    /** The number in the high bytes of a word. */
    static long signedIn(long word, int length) {
        // Java shifts by 64 as it does by 0, so an empty number is masked.
        return (word >> (Long.SIZE - 8 * length)) & (-length >> 31);
    }

    private static long signedAtEnd(byte[] bytes, int start, int length) {
        long number = length == 0 ? 0 : bytes[start];
        for (int i = 1; i < length; i++) {
            number = number << 8 | (bytes[start + i] & 0xFF);
        }
        return number;
    }

    long fitting(long number) {
        if (!fits(number)) {
            throw new UnknownNameException(number + " is out of range for " + kind);
        }
        return number;
    }

    Object box(long stored) {
        long number = fitting(stored);
        return switch (width) {
            case Long.BYTES -> (Object) number;
            case Integer.BYTES -> (Object) (int) number;
            case Short.BYTES -> (Object) (short) number;
            default -> (Object) (byte) number;
        };
    }

    /** {@link #decode} for some items of a list, without its calls. Returns how many it has had to box. */
    int decodeItems(Decoder in, @Nullable Object[] items, int from, int to) {
        byte[] bytes = in.buffer();
        int at = in.position();
        int end = at + in.remaining();
        int boxes = 0;
        for (int i = from; i < to; i++) {
            int length = at < end ? bytes[at] - 1 : -1;
            if (length >= 0 && length <= width && length < end - at) {
                long number = signedAt(bytes, at + 1, length);
                items[i] = width == Integer.BYTES ? (Object) (int) number : box(number);
                // The JVM shares the boxes of numbers that fit in a byte.
                boxes += length > 1 ? 1 : 0;
                at += 1 + length;
            } else {
                in.skip(at - in.position());
                items[i] = decode(in, 0);
                at = in.position();
            }
        }
        in.skip(at - in.position());
        return boxes;
    }

    boolean fits(long number) {
        return number <= max && number >= ~max;
    }

    @Override
    void encodeBody(Object value, Encoder out) {
        long number = ((Number) value).longValue();
        writeLowBytes(number, lengthOf(number), out);
    }

    @Override
    Object decodeBody(Decoder in, int length, int depth) {
        return box(readSigned(in, length));
    }

    @Override
    void printBody(Object value, JsonOutput out) {
        out.number(((Number) value).longValue());
    }

    @Override
    Object parseBody(JsonInput in, int depth) throws IOException {
        in.expect(JsonToken.VALUE_NUMBER_INT, "a whole number");
        if (in.parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
            throw outOfRange();
        }
        return checked(in.parser.getLongValue());
    }

    @Override
    public String toText(Object value) {
        return value.toString();
    }

    @Override
    public Object fromText(String text) {
        long number;
        try {
            number = Long.parseLong(text);
        } catch (NumberFormatException e) {
            throw outOfRange();
        }
        if (!Long.toString(number).equals(text) && !Version5.rulesApply()) {
            throw new BadValueException("expected a whole number in its plain form, such as \"" + number + "\"");
        }
        return checked(number);
    }

    private Object checked(long number) {
        if (!fits(number)) {
            throw outOfRange();
        }
        return box(number);
    }

    private BadValueException outOfRange() {
        return new BadValueException("out of range: expected a whole number from " + ~max + " to " + max);
    }

    @Override
    void compare(Codec writer, String path, Comparison comparison) {
        if (writer instanceof IntegerCodec written && written.width > width) {
            comparison.lacks(path, "an int cannot hold every long");
        }
    }

    @Override
    void describe(JsonGenerator out, Schemas named) throws IOException {
        out.writeStringField("type", "integer");
        out.writeStringField("format", "int" + 8 * width);
    }
}
