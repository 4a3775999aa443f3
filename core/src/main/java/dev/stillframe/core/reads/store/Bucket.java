package dev.stillframe.core.reads.store;

import dev.stillframe.core.codec.KeyWord;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The layout of a bucket of a {@link HashIndex}, which is one cache line and is read where it lies.
 *
 * <pre>
 * the stamp of its last change, and whether a row ever found it full (8 bytes) | entries | zeros
 * entry: the key's form and the value's length (1) | the key's word | the value, or a pointer into its leaf (6)
 * </pre>
 *
 * A key of up to 8 bytes after its table's prefix is its own word. A longer one has a hash of 5 bytes in its place, and
 * always points to its leaf, which tells it from others. Any bytes at all can be searched without harm. A field is read as
 * the word that ends with it, which never reaches into another line.
 */
final class Bucket {
    static final int BYTES = 64;
    static final int ROOM_BYTES = BYTES - Long.BYTES;

    /** Three of the largest fit in a bucket. */
    static final int MOST_ENTRY_BYTES = ROOM_BYTES / 3;

    /** A value that {@link #copyValue} has copied ends here. */
    static final int VALUE_END = 2 * Long.BYTES;

    /** The length in a pointer that names a leaf's cell, where the key must be sought, and not a value. */
    static final int WHOLE_LEAF = 0xFFF;

    /** Any other entry is known by where it ends in its bucket, and below that its first byte. */
    static final int NO_ENTRY = 0;

    /** The form of a long key. That of a short one is 1 more than its length. */
    static final int HASHED = Long.BYTES + 2;

    private static final int HASH_BYTES = 5;
    private static final int POINTER = 15;
    private static final int POINTER_BYTES = 6;
    private static final int LENGTH_BITS = 12;
    private static final int FORM_SHIFT = 4;
    private static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

    /** By an entry's first byte. Where there is none, it leads out of the bucket. */
    private static final byte[] ENTRY_BYTES = new byte[256];

    static {
        for (int header = 0; header < ENTRY_BYTES.length; header++) {
            int form = header >> FORM_SHIFT;
            int payload = isPointer(header) ? POINTER_BYTES : valueLength(header);
            ENTRY_BYTES[header] = (byte) (form == 0 ? BYTES : 1 + keyBytes(form) + payload);
        }
    }

    private Bucket() {}

    static int formOf(int length, int skip) {
        return Math.min(length - skip + 1, HASHED);
    }

    static long wordOf(byte[] key, int length, int skip) {
        long word = length - skip <= Long.BYTES ? Keys.word(key, length, skip) : Keys.hash(key, length);
        int halfShift = (Long.BYTES - keyBytes(formOf(length, skip))) * Byte.SIZE / 2;
        return word >>> halfShift >>> halfShift;
    }

    /** Whether an entry holds the value of a row with this mark, and so needs no pointer. */
    static boolean holdsValue(int form, int mark) {
        int length = mark - Leaf.FIRST_LENGTH;
        return form != HASHED && length >= 0 && length < POINTER && form + length <= MOST_ENTRY_BYTES;
    }

    static int entryBytes(int form, int mark) {
        return 1 + keyBytes(form) + (holdsValue(form, mark) ? Leaf.valueLength(mark) : POINTER_BYTES);
    }

    /** Writes an entry with its value, and returns its size. It may overwrite a word beyond that. */
    static int writeValue(int form, long word, byte[] value, int offset, int length, byte[] into) {
        int start = writeKey(form, word, length, into);
        System.arraycopy(value, offset, into, start, length);
        return start + length;
    }

    static int writePointer(int form, long word, long target, int length, byte[] into) {
        return writeNumber((target << LENGTH_BITS) | length, POINTER_BYTES, into, writeKey(form, word, POINTER, into));
    }

    /** A key's entry, or {@link #NO_ENTRY}. Here and below, {@code line} is the bucket's {@link Region#line}. */
    static int search(Region memory, long line, int form, long word) {
        // One word holds an entry's form and up to seven bytes of its key.
        int beyond = keyBytes(form) & Long.BYTES;
        int unused = Long.SIZE - Byte.SIZE * (1 + keyBytes(form)) + beyond;
        long wanted = (long) form << (Long.SIZE - FORM_SHIFT) | word >>> beyond << unused;
        int entry = search(memory, line, Long.BYTES, wanted, unused);
        while (beyond != 0 && entry != NO_ENTRY && memory.word(line + startOf(entry) + 1) != word) {
            entry = search(memory, line, entry >> Byte.SIZE, wanted, unused);
        }
        return entry;
    }

    /** The same by a {@link KeyWord}. */
    static int search(Region memory, long line, long keyWord) {
        // The key moves up to the entry's second byte, and loses the word's own set bit.
        int unused = Long.numberOfLeadingZeros(keyWord) - (Byte.SIZE - 1);
        long form = (long) (Long.SIZE - unused) << (Long.SIZE - FORM_SHIFT - 3);
        return search(memory, line, Long.BYTES, form ^ (keyWord << unused) ^ (1L << (Long.SIZE - Byte.SIZE)), unused);
    }

    /** The next entry that starts with a word, apart from its value's length and the word's last bits. */
    private static int search(Region memory, long line, int first, long wanted, int unusedBits) {
        long mask = (-1L << unusedBits) & ~((long) POINTER << (Long.SIZE - Byte.SIZE));
        for (int at = first; at < BYTES; ) {
            long start = at <= ROOM_BYTES
                    ? memory.word(line + at)
                    : memory.word(line + ROOM_BYTES) << (Byte.SIZE * (at - ROOM_BYTES));
            int header = (int) (start >>> (Long.SIZE - Byte.SIZE));
            at += ENTRY_BYTES[header];
            if ((start & mask) == wanted) {
                return at <= BYTES ? (at << Byte.SIZE) | header : NO_ENTRY;
            }
        }
        return NO_ENTRY;
    }

    private static int startOf(int entry) {
        return (entry >> Byte.SIZE) - ENTRY_BYTES[entry & 0xFF];
    }

    /** For {@link #stampOf} and {@link #hasSpilled}. The writer raises the stamp before it changes anything else. */
    static long state(Region memory, long line) {
        return memory.word(line);
    }

    static long stampOf(long state) {
        return state >> 1;
    }

    /** Whether a row that belongs here may lie in the next bucket of its probe. */
    static boolean hasSpilled(long state) {
        return (state & 1) != 0;
    }

    static boolean isPointer(int entry) {
        return valueLength(entry) == POINTER;
    }

    static int valueLength(int entry) {
        return entry & POINTER;
    }

    static void copyValue(Region memory, long line, int entry, byte[] into) {
        int end = entry >> Byte.SIZE;
        Keys.setWord(into, 0, wordBefore(memory, line + Math.max(end - Long.BYTES, Long.BYTES)));
        Keys.setWord(into, Long.BYTES, wordBefore(memory, line + end));
    }

    static long pointer(Region memory, long line, int entry) {
        return wordBefore(memory, line + (entry >> Byte.SIZE)) & ((1L << (POINTER_BYTES * Byte.SIZE)) - 1);
    }

    static long targetOf(long pointer) {
        return pointer >>> LENGTH_BITS;
    }

    static int lengthOf(long pointer) {
        return (int) pointer & WHOLE_LEAF;
    }

    static void remove(MemorySegment memory, long bucket, int entry, long stamp) {
        int end = entry >> Byte.SIZE;
        int size = ENTRY_BYTES[entry & 0xFF];
        raise(memory, bucket, stamp << 1);
        MemorySegment.copy(memory, bucket + end, memory, bucket + end - size, BYTES - end);
        memory.asSlice(bucket + BYTES - size, size).fill((byte) 0);
    }

    /** Writes over an entry of the same size, and otherwise returns false. */
    static boolean replace(MemorySegment memory, long bucket, int entry, byte[] bytes, int size, long stamp) {
        return size == ENTRY_BYTES[entry & 0xFF]
                && put(memory, bucket, (entry >> Byte.SIZE) - size, bytes, size, stamp);
    }

    /** Returns false if there is no room. */
    static boolean add(MemorySegment memory, long bucket, byte[] bytes, int size, long stamp) {
        int end = Long.BYTES;
        while (end < BYTES && headerAt(memory, bucket + end) != 0) {
            end += ENTRY_BYTES[headerAt(memory, bucket + end)];
        }
        return put(memory, bucket, end, bytes, size, stamp);
    }

    static void spill(MemorySegment memory, long bucket, long stamp) {
        raise(memory, bucket, (stamp << 1) | 1);
    }

    private static boolean put(MemorySegment memory, long bucket, int at, byte[] bytes, int size, long stamp) {
        if (at + size > BYTES) {
            return false;
        }
        raise(memory, bucket, stamp << 1);
        MemorySegment.copy(bytes, 0, memory, ValueLayout.JAVA_BYTE, bucket + at, size);
        return true;
    }

    private static void raise(MemorySegment memory, long bucket, long state) {
        memory.set(WORD, bucket, state | (memory.get(WORD, bucket) & 1));
        VarHandle.storeStoreFence();
    }

    private static int writeKey(int form, long word, int length, byte[] into) {
        into[0] = (byte) ((form << FORM_SHIFT) | length);
        return writeNumber(word, keyBytes(form), into, 1);
    }

    private static int writeNumber(long number, int bytes, byte[] into, int at) {
        Keys.setWord(into, at, number << ((Long.BYTES - bytes) * Byte.SIZE));
        return at + bytes;
    }

    private static int keyBytes(int form) {
        return form >= HASHED ? HASH_BYTES : form - 1;
    }

    private static int headerAt(MemorySegment memory, long offset) {
        return memory.get(ValueLayout.JAVA_BYTE, offset) & 0xFF;
    }

    private static long wordBefore(Region memory, long end) {
        return memory.word(end - Long.BYTES);
    }
}
