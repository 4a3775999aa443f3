package dev.stillframe.core.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads keys a word at a time. */
final class Keys {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private Keys() {}

    /** Eight bytes of a key, with zeros for those past its end. As unsigned numbers, words are in the order of their keys. */
    static long word(byte[] key, int length, int from) {
        if (length >= Long.BYTES) {
            int start = Math.min(from, length - Long.BYTES);
            int halfShift = (from - start) * Byte.SIZE / 2;
            return (long) LONG.get(key, start) << halfShift << halfShift;
        }
        long word = 0;
        for (int i = from; i < length; i++) {
            word |= (key[i] & 0xFFL) << (Long.SIZE - Byte.SIZE * (i - from + 1));
        }
        return word;
    }
}
