package dev.stillframe.core.base.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A growing buffer that {@link Decoder} can read back. */
public final class Encoder {
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private static final int MOST_SLACK_BYTES = 4 << 10;

    /** A shorter text is copied faster than an array is made for it. */
    private static final int MOST_COPIED_CHARS = 24;

    private byte[] buffer;
    private int size;

    public Encoder() {
        this(64);
    }

    public Encoder(int capacity) {
        buffer = new byte[capacity];
    }

    public Encoder u8(int value) {
        reserve(1);
        buffer[size++] = (byte) value;
        return this;
    }

    public Encoder bool(boolean value) {
        return u8(value ? 1 : 0);
    }

    /** One byte for each seven bits, so ten for a negative value. */
    public Encoder varint(long value) {
        if (buffer.length - size < 10) {
            reserve(varintBytes(value));
        }
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            buffer[size++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        buffer[size++] = (byte) rest;
        return this;
    }

    private static int varintBytes(long value) {
        return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value | 1), 7);
    }

    /** What {@link #bytes} writes for an array of this length. */
    public static int countedBytes(int length) {
        return varintBytes(length) + length;
    }

    /** Eight bytes, big-endian, so that non-negative values sort as their bytes do. */
    public Encoder i64(long value) {
        reserve(8);
        LONG.set(buffer, size, value);
        size += 8;
        return this;
    }

    /** The last so many bytes of what {@link #i64} would write, from one to eight. Copying so few from an array costs more. */
    public Encoder lowBytes(long value, int count) {
        reserve(Long.BYTES);
        LONG.set(buffer, size, value << (Long.SIZE - Byte.SIZE * count));
        size += count;
        return this;
    }

    public Encoder i32(int value) {
        return u8(value >>> 24).u8(value >>> 16).u8(value >>> 8).u8(value);
    }

    /** Overwrites eight bytes that {@link #i64} wrote. */
    public void setI64(int offset, long value) {
        LONG.set(buffer, offset, value);
    }

    public Encoder raw(byte[] bytes) {
        return raw(bytes, 0, bytes.length);
    }

    public Encoder raw(byte[] bytes, int offset, int length) {
        reserve(length);
        System.arraycopy(bytes, offset, buffer, size, length);
        size += length;
        return this;
    }

    /** Eight bytes from an offset, of which those beyond {@link #size} mean nothing. */
    public long wordAt(int offset) {
        reserve(Long.BYTES);
        return (long) LONG.get(buffer, offset);
    }

    /** Writes a text up to its first character that is below {@code least} or not ASCII, and returns how many that was. */
    public int asciiStart(String text, int least) {
        reserve(text.length());
        byte[] bytes = buffer;
        int start = size;
        int count = 0;
        for (int length = text.length(); count < length; count++) {
            char next = text.charAt(count);
            if (((next - least) | (0x7F - next)) < 0) {
                break;
            }
            bytes[start + count] = (byte) next;
        }
        size += count;
        return count;
    }

    /** The length, then the bytes. */
    public Encoder bytes(byte[] bytes) {
        return varint(bytes.length).raw(bytes);
    }

    /** Zero for null, or else the length plus one and the bytes. */
    public Encoder optionalBytes(byte @Nullable [] bytes) {
        return bytes == null ? u8(0) : varint(bytes.length + 1L).raw(bytes);
    }

    public Encoder string(String text) {
        if (text.length() <= MOST_COPIED_CHARS) {
            int start = size;
            if (u8(text.length()).asciiStart(text, 0) == text.length()) {
                return this;
            }
            size = start;
        }
        return bytes(text.getBytes(StandardCharsets.UTF_8));
    }

    public Encoder optionalString(@Nullable String text) {
        return optionalBytes(text == null ? null : text.getBytes(StandardCharsets.UTF_8));
    }

    /** The count, then each item. */
    public <T> Encoder list(Collection<T> items, BiConsumer<T, Encoder> writer) {
        varint(items.size());
        for (T item : items) {
            writer.accept(item, this);
        }
        return this;
    }

    /** The count, then each number as an unsigned varint. */
    public Encoder ints(int[] numbers) {
        varint(numbers.length);
        for (int number : numbers) {
            varint(Integer.toUnsignedLong(number));
        }
        return this;
    }

    public int size() {
        return size;
    }

    /** The live buffer, of which the first {@link #size} bytes are written. */
    public byte[] buffer() {
        return buffer;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(buffer, size);
    }

    /** The same for an encoder that is not used again. It needs no copy if its capacity was exact. */
    public byte[] finish() {
        return size == buffer.length ? buffer : toBytes();
    }

    /** Drops everything after the first {@code keep} bytes. */
    public Encoder truncate(int keep) {
        size = keep;
        return this;
    }

    /** Makes room for so many bytes in one step. */
    public void reserve(int more) {
        if (more > buffer.length - size) {
            grow(more);
        }
    }

    private void grow(int more) {
        // A few bytes usually follow a large value, and must not cost a copy of twice its size.
        int needed = Math.addExact(size, more);
        buffer = Arrays.copyOf(buffer, Math.max(needed + Math.min(needed / 16, MOST_SLACK_BYTES), buffer.length * 2));
    }
}
