package dev.stillframe.server.http;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** The bytes of one head that stay the same from one call of a method to the next. Its connection fills it anew for each head. */
final class HeadForm {
    static final int MOST_BYTES = 1024;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** A form that no later head changes. */
    @SuppressWarnings("ArrayRecordComponent") // It is compared only with a form that is being filled.
    record Kept(int hash, long[] words) {}

    private final byte[] bytes = new byte[MOST_BYTES + Long.BYTES];
    private final CRC32C checksum = new CRC32C();
    private int length;

    void clear() {
        length = 0;
    }

    boolean hasRoomFor(int moreBytes) {
        return length + moreBytes <= MOST_BYTES;
    }

    void add(byte[] source, int from, int count) {
        System.arraycopy(source, from, bytes, length, count);
        length += count;
    }

    void addShort(int value) {
        bytes[length++] = (byte) (value >> Byte.SIZE);
        bytes[length++] = (byte) value;
    }

    int hash() {
        checksum.reset();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }

    /** The last word is the length. */
    Kept keep() {
        long[] words = new long[pad() + 1];
        Arrays.setAll(words, word -> word == words.length - 1 ? length : (long) WORDS.get(bytes, word * Long.BYTES));
        return new Kept(hash(), words);
    }

    /** A form holds a client's key, so the time that this takes does not depend on where they differ. */
    boolean is(Kept kept) {
        long[] words = kept.words();
        if (words[words.length - 1] != length) {
            return false;
        }
        long difference = 0;
        for (int word = 0, count = pad(); word < count; word++) {
            difference |= words[word] ^ (long) WORDS.get(bytes, word * Long.BYTES);
        }
        return difference == 0;
    }

    /** Fills up the last word, and returns how many there are. */
    private int pad() {
        WORDS.set(bytes, length, 0L);
        return Math.ceilDiv(length, Long.BYTES);
    }
}
