package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Writes whole numbers as text, up to eight digits at a store. Each may overwrite a few bytes beyond its end. */
final class Digits {
    /** What a number may touch. */
    static final int MOST_BYTES = 24;

    private static final int SMALL_LIMIT = 1000;
    private static final int GROUP = 10_000;
    private static final long ZEROS = 0x3030_3030_3030_3030L;
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Up to three digits from the lowest byte up, and in the highest byte how many they are. */
    private static final int[] SMALL = new int[1024];

    /** Three digits, with leading zeros. */
    private static final int[] PADDED = new int[1024];

    static {
        for (int i = 0; i < SMALL_LIMIT; i++) {
            int length = i < 10 ? 1 : i < 100 ? 2 : 3;
            PADDED[i] = ('0' + i / 100) | ('0' + i / 10 % 10) << 8 | ('0' + i % 10) << 16;
            SMALL[i] = PADDED[i] >>> (Byte.SIZE * (3 - length)) | length << 24;
        }
    }

    private Digits() {}

    /** Returns where the text ends. */
    static int write(long value, byte[] into, int at) {
        if (value < 0 || value >= SMALL_LIMIT) {
            return writeLarge(value, into, at);
        }
        int small = SMALL[(int) value];
        WORD.set(into, at, (long) small);
        return at + (small >>> 24);
    }

    /** A reader does not inline this, so that the code for a record stays small. */
    private static int writeLarge(long value, byte[] into, int at) {
        if (value < 0 || value >= SMALL_LIMIT * SMALL_LIMIT) {
            return writeAny(value, into, at);
        }
        // This product and shift divide exactly.
        int thousands = (int) ((value * 274_877_907L) >>> 38);
        int first = SMALL[thousands & (SMALL.length - 1)];
        long last = PADDED[((int) value - thousands * SMALL_LIMIT) & (PADDED.length - 1)];
        WORD.set(into, at, (first & 0xFF_FFFF) | last << ((first >>> 24) * Byte.SIZE));
        return at + (first >>> 24) + 3;
    }

    /** For a loop. No jump depends on how many digits a usual number has, which no processor could foresee. */
    static int writeAny(long value, byte[] into, int at) {
        if (value < 0 || value >= GROUP * GROUP) {
            return NumberOutput.outputLong(value, into, at);
        }
        // Each step halves every group of digits. Its product and shift divide exactly, by 10,000, by 100 and by 10.
        long firstFour = (value * 109_951_163L) >>> 40;
        long fours = firstFour | (value - firstFour * GROUP) << 32;
        long firstTwos = ((fours * 10_486) >>> 20) & 0x7F_0000_007FL;
        long twos = firstTwos | (fours - firstTwos * 100) << 16;
        long tens = ((twos * 103) >>> 10) & 0x000F_000F_000F_000FL;
        long digits = tens | (twos - tens * 10) << 8;
        int leadingBits = Long.numberOfTrailingZeros(digits | 1L << 56) & -Byte.SIZE;
        WORD.set(into, at, (digits | ZEROS) >>> leadingBits);
        return at + Long.BYTES - (leadingBits >>> 3);
    }
}
