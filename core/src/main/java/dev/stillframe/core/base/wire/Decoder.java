package dev.stillframe.core.base.wire;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link Encoder} wrote. No length is believed beyond the bytes that remain. */
public final class Decoder {
    private static final int MOST_PRESUMED_ITEMS = 256;

    private final byte[] buffer;
    private final int end;
    private int position;

    public Decoder(byte[] buffer) {
        this(buffer, 0, buffer.length);
    }

    public Decoder(byte[] buffer, int offset, int length) {
        this.buffer = buffer;
        this.position = offset;
        this.end = offset + length;
    }

    public int u8() {
        return buffer[skip(1)] & 0xFF;
    }

    public boolean bool() {
        return below(2) == 1;
    }

    public long varint() {
        long value = 0;
        for (int shift = 0; shift < 64; shift += 7) {
            byte next = buffer[skip(1)];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new MalformedException("a number is longer than ten bytes");
    }

    /** A varint from 0 up to but excluding {@code bound}. */
    public int below(int bound) {
        long value = varint();
        if (value < 0 || value >= bound) {
            throw new MalformedException("expected a number below " + bound + ", found " + value);
        }
        return (int) value;
    }

    /** A length, or a count of items that take at least a byte each. */
    public int count() {
        return below(remaining());
    }

    public <E> E oneOf(E[] values) {
        return values[below(values.length)];
    }

    public long i64() {
        return (long) Encoder.LONG.get(buffer, skip(8));
    }

    public int i32() {
        return (u8() << 24) | (u8() << 16) | (u8() << 8) | u8();
    }

    public byte[] raw(int length) {
        int start = skip(length);
        return Arrays.copyOfRange(buffer, start, start + length);
    }

    public byte[] bytes() {
        return raw(count());
    }

    public byte @Nullable [] optionalBytes() {
        int marker = below(remaining() + 1);
        return marker == 0 ? null : raw(marker - 1);
    }

    public String string() {
        int length = count();
        return new String(buffer, skip(length), length, StandardCharsets.UTF_8);
    }

    public @Nullable String optionalString() {
        int length = below(remaining() + 1) - 1;
        return length < 0 ? null : new String(buffer, skip(length), length, StandardCharsets.UTF_8);
    }

    public <T> List<T> list(Function<Decoder, T> reader) {
        int count = count();
        List<T> items = new ArrayList<>(Math.min(count, MOST_PRESUMED_ITEMS));
        for (int left = count; left > 0; left--) {
            items.add(reader.apply(this));
        }
        return items;
    }

    public int[] ints() {
        int[] numbers = new int[count()];
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = (int) varint();
        }
        return numbers;
    }

    /** Steps over {@code length} bytes, and returns where they start in {@link #buffer}. */
    public int skip(int length) {
        if (length < 0 || length > end - position) {
            throw new MalformedException("the data ends early");
        }
        position += length;
        return position - length;
    }

    public byte[] buffer() {
        return buffer;
    }

    public int position() {
        return position;
    }

    public int remaining() {
        return end - position;
    }
}
