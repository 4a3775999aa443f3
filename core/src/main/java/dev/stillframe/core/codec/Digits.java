package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Writes whole numbers as text, up to eight digits at a store. Each may overwrite a few bytes beyond its end. */
final class Digits {
    /** What a number may touch. */
    static final int MOST_BYTES = 24;

    private static final int THOUSAND = 1000;
    private static final int GROUP = 10_000;
    private static final long ZEROS = 0x3030_3030_3030_3030L;
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Three digits from the lowest byte up, with leading zeros. They are numbers, and not yet characters. */
    private static final int[] THREES = new int[1024];

    static {
        for (int i = 0; i < THOUSAND; i++) {
            THREES[i] = i / 100 | i / 10 % 10 << 8 | i % 10 << 16;
        }
    }

    private Digits() {}

    /** Returns where the text ends. Up to a million, no jump depends on how many digits there are. */
    static int write(long value, byte[] into, int at) {
        if (Long.compareUnsigned(value, THOUSAND * THOUSAND) >= 0) {
            return writeLarge(value, into, at);
        }
        // This product and shift divide exactly.
        int thousands = (int) ((value * 274_877_907L) >>> 38);
        long digits = THREES[thousands & (THREES.length - 1)]
                | (long) THREES[((int) value - thousands * THOUSAND) & (THREES.length - 1)] << 24;
        return store(digits, 6, into, at);
    }

    /** A reader does not inline this, so that the code for a record stays small. */
    private static int writeLarge(long value, byte[] into, int at) {
        return writeAny(value, into, at);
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
        return store(tens | (twos - tens * 10) << 8, Long.BYTES, into, at);
    }

    /** So many digits, from the lowest byte up, without their leading zeros. */
    private static int store(long digits, int count, byte[] into, int at) {
        int leadingBits = Long.numberOfTrailingZeros(digits | 1L << (Byte.SIZE * (count - 1))) & -Byte.SIZE;
        WORD.set(into, at, (digits | ZEROS) >>> leadingBits);
        return at + count - (leadingBits >>> 3);
    }
}
