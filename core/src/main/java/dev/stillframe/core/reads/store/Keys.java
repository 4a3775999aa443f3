package dev.stillframe.core.reads.store;

import dev.stillframe.core.codec.KeyWord;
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

    /** The first word of some bytes, as {@link #word} gives it. Their array has at least a word more. */
    static long head(byte[] bytes, int offset, int count) {
        int halfShift = Math.min(count, Long.BYTES) * Byte.SIZE / 2;
        return (long) LONG.get(bytes, offset) & ~(-1L >>> halfShift >>> halfShift);
    }

    /** Copies between arrays that both have at least a word more, and may overwrite that. */
    static void copy(byte[] from, int offset, byte[] into, int at, int count) {
        if (count <= Long.BYTES) {
            LONG.set(into, at, (long) LONG.get(from, offset));
        } else {
            System.arraycopy(from, offset, into, at, count);
        }
    }

    static void setWord(byte[] bytes, int offset, long word) {
        LONG.set(bytes, offset, word);
    }

    static long hash(byte[] key, int length) {
        long hash = length;
        for (int from = 0; from < length; from += Long.BYTES) {
            hash = mix(hash ^ word(key, length, from));
        }
        return hash;
    }

    /** Of a key that starts with a table's eight bytes. A short one has the same hash by its {@link KeyWord}. */
    static long hashOfRow(byte[] key, int length) {
        long keyWord = KeyWord.ofHighBytes(word(key, length, Long.BYTES), length - Long.BYTES);
        return keyWord == KeyWord.NONE ? hash(key, length) : hashOfWord(word(key, length, 0), keyWord);
    }

    static long hashOfWord(long table, long keyWord) {
        return mix(table * 0xD6E8FEB86659FD93L + keyWord);
    }

    /** Each bit of the number moves the result's upper half. */
    static long mix(long number) {
        long hash = (number ^ number >>> Integer.SIZE) * 0x9E3779B97F4A7C15L;
        return (hash ^ hash >>> Integer.SIZE) * 0xBF58476D1CE4E5B9L;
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
