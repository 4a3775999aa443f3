package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Encoder;

/**
 * A key of up to seven bytes, without its table's prefix, as one number: a set bit, and below it the bytes. Most keys fit, and
 * are then built, hashed and compared in a register.
 */
public final class KeyWord {
    /** Stands for a key that has no word, and so must be written as bytes. */
    public static final long NONE = 0;

    /** The key of no bytes. */
    public static final long EMPTY = 1;

    static final int MOST_BYTES = Long.BYTES - 1;

    private KeyWord() {}

    /** The word of a whole number, of any width. */
    public static long of(long number) {
        return NumberKey.wordOf(number);
    }

    /** The word of the first bytes of a big-endian number. */
    public static long ofHighBytes(long bytes, int length) {
        return length > MOST_BYTES ? NONE : (Long.MIN_VALUE | bytes >>> 1) >>> (Long.SIZE - 1 - Byte.SIZE * length);
    }

    public static long concat(long first, long second) {
        int length = length(second);
        return first == NONE || second == NONE || length(first) + length > MOST_BYTES
                ? NONE
                : ((first - 1) << (Byte.SIZE * length)) + second;
    }

    public static int length(long word) {
        return (Long.SIZE - 1 - Long.numberOfLeadingZeros(word)) >> 3;
    }

    /** The bytes, as the low ones of a big-endian number. */
    public static long bytes(long word) {
        return word ^ Long.highestOneBit(word);
    }

    public static void append(long word, Encoder out) {
        IntegerCodec.writeLowBytes(word, length(word), out);
    }
}
