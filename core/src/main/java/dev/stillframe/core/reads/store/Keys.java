package dev.stillframe.core.reads.store;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Reads keys a word at a time. */
final class Keys {
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private Keys() {}

    /** A byte that hashes the end of a key, which is where neighbours differ. */
    static long tag(byte[] bytes, int offset, int length) {
        long end = length < Long.BYTES ? 0 : (long) LONG.get(bytes, offset + length - Long.BYTES);
        return (end * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - Byte.SIZE);
    }

    /** Whether some bytes of a key are those at an offset of an array, which has at least a word more. */
    static boolean match(byte[] key, int length, int from, int count, byte[] bytes, int offset) {
        if (count > Long.BYTES) {
            return Arrays.equals(key, from, from + count, bytes, offset, offset + count);
        }
        int halfShift = (Long.BYTES - count) * Byte.SIZE / 2;
        return (word(key, length, from) ^ (long) LONG.get(bytes, offset)) >>> halfShift >>> halfShift == 0;
    }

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
