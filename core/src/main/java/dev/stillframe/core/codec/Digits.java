package dev.stillframe.core.codec;

import com.fasterxml.jackson.core.io.NumberOutput;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Writes whole numbers as text, three digits at a store. Each may overwrite a few bytes beyond its end. */
final class Digits {
    /** What a number may touch. */
    static final int MOST_BYTES = 24;

    private static final int GROUP = 1000;
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    /** Three digits from the lowest byte up, and in the highest byte how many of their bits are leading zeros. */
    private static final int[] GROUPS = new int[1024];

    static {
        for (int i = 0; i < GROUP; i++) {
            int zeros = i < 10 ? 2 : i < 100 ? 1 : 0;
            GROUPS[i] = ('0' + i / 100) | ('0' + i / 10 % 10) << 8 | ('0' + i % 10) << 16 | (zeros * Byte.SIZE) << 24;
        }
    }

    private Digits() {}

    /** Returns where the text ends. */
    static int write(long value, byte[] into, int at) {
        if (value >= 0 && value < GROUP) {
            return leading((int) value, into, at);
        }
        return value > 0 && value < GROUP * GROUP * GROUP
                ? several(value, into, at)
                : NumberOutput.outputLong(value, into, at);
    }

    private static int several(long value, byte[] into, int start) {
        long thousands = divided(value);
        int at;
        if (thousands < GROUP) {
            at = leading((int) thousands, into, start);
        } else {
            long millions = divided(thousands);
            at = whole((int) (thousands - millions * GROUP), into, leading((int) millions, into, start));
        }
        return whole((int) (value - thousands * GROUP), into, at);
    }

    /** By a thousand, exactly, for any int that is not negative. */
    private static long divided(long value) {
        return (value * 274_877_907L) >>> 38;
    }

    private static int leading(int group, byte[] into, int at) {
        int digits = GROUPS[group & (GROUPS.length - 1)];
        int zeroBits = digits >>> 24;
        INT.set(into, at, digits >>> zeroBits);
        return at + 3 - (zeroBits >>> 3);
    }

    private static int whole(int group, byte[] into, int at) {
        INT.set(into, at, GROUPS[group & (GROUPS.length - 1)]);
        return at + 3;
    }
}
