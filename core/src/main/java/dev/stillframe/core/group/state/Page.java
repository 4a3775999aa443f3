package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Sorted rows packed into one array, which never changes once its node is hashed: a leaf's rows, or an inner node's separators with empty values.
 * A page is a bare array, because a wrapper would cost a cache miss at each level of the tree.
 *
 * <pre>
 * count (2 bytes) | prefix length (2) | prefix | a slot for each row (8) | each row's key suffix and value
 * slot: the suffix's first four bytes, its "head" (32 bits) | where the suffix starts (20) | its length (12)
 * </pre>
 *
 * The prefix is always the longest that all keys share, so equal rows make equal pages.
 */
final class Page {
    static final byte[] NO_VALUE = {};
    static final byte[] EMPTY = new byte[4];

    /** What a parser accepts. It is above what the tree makes, and low enough for a slot to address every row. */
    static final int MAX_ROWS = 128;

    /** A separator can be a byte longer than any key. */
    private static final int MAX_KEY_BYTES = Rows.MAX_KEY_BYTES + 1;

    private static final int PREFIX = 4;
    private static final int SLOT_BYTES = 8;
    private static final int START_SHIFT = 12;
    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final VarHandle HEAD = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private Page() {}

    static byte[] of(List<Entry> rows) {
        if (rows.isEmpty()) {
            return EMPTY;
        }
        int prefix = sharedBytes(rows.getFirst().key(), rows.getLast().key());
        int start = PREFIX + prefix + rows.size() * SLOT_BYTES;
        int size = start;
        for (Entry row : rows) {
            size += row.key().length - prefix + row.value().length;
        }
        byte[] page = blank(size, rows.size(), rows.getFirst().key(), prefix);
        for (int i = 0; i < rows.size(); i++) {
            start = place(page, i, start, rows.get(i).key(), rows.get(i).value());
        }
        return page;
    }

    static byte[] ofKeys(byte[]... keys) {
        List<Entry> rows = new ArrayList<>(keys.length);
        for (byte[] key : keys) {
            rows.add(new Entry(key, NO_VALUE));
        }
        return of(rows);
    }

    static List<Entry> rows(byte[] page) {
        List<Entry> rows = new ArrayList<>(count(page) + 1);
        for (int i = 0; i < count(page); i++) {
            rows.add(new Entry(key(page, i), value(page, i)));
        }
        return rows;
    }

    static int count(byte[] page) {
        return (char) CHAR.get(page, 0);
    }

    /** The index of the key, or if it is absent the complement ({@code ~}) of the index that it would get. */
    static int search(byte[] page, byte[] key) {
        int count = count(page);
        int prefix = prefixLength(page);
        int order = comparePrefix(page, key);
        if (order != 0) {
            return order < 0 ? ~0 : ~count;
        }
        // Counting has no branch to mispredict, and lets the slots' cache lines load together.
        long head = head(key, prefix, key.length);
        int low = 0;
        int high = count;
        for (int i = 0; i < count; i++) {
            long other = (long) LONG.get(page, PREFIX + prefix + i * SLOT_BYTES) >>> 32;
            low += (int) ((other - head) >>> 63);
            high -= (int) ((head - other) >>> 63);
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            order = compare(key, prefix, key.length, page, start(page, middle), valueStart(page, middle));
            if (order == 0) {
                return middle;
            } else if (order < 0) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return ~low;
    }

    static int countBelow(byte[] page, byte[] key) {
        int found = search(page, key);
        return found < 0 ? ~found : found;
    }

    static int countUpTo(byte[] page, byte[] key) {
        int found = search(page, key);
        return found < 0 ? ~found : found + 1;
    }

    static byte[] key(byte[] page, int index) {
        int prefix = prefixLength(page);
        int suffix = suffixLength(page, index);
        byte[] key = new byte[prefix + suffix];
        System.arraycopy(page, PREFIX, key, 0, prefix);
        System.arraycopy(page, start(page, index), key, prefix, suffix);
        return key;
    }

    static byte[] value(byte[] page, int index) {
        return Arrays.copyOfRange(page, valueStart(page, index), start(page, index + 1));
    }

    static int valueStart(byte[] page, int index) {
        return start(page, index) + suffixLength(page, index);
    }

    static int valueLength(byte[] page, int index) {
        return start(page, index + 1) - valueStart(page, index);
    }

    /** A page with one row in place of the rows from {@code from} up to {@code to}, which are one or none. */
    static byte[] with(byte[] page, int from, int to, byte[] key, byte[] value) {
        if (count(page) == 0 || comparePrefix(page, key) != 0) {
            List<Entry> rows = rows(page);
            rows.add(from, new Entry(key, value));
            return of(rows);
        }
        byte[] next = withGap(page, from, to, 1, key.length - prefixLength(page) + value.length);
        place(next, from, start(page, from) + (1 - (to - from)) * SLOT_BYTES, key, value);
        return next;
    }

    static byte[] without(byte[] page, int index) {
        if (index > 0 && index < count(page) - 1) {
            return withGap(page, index, index + 1, 0, 0);
        }
        return index == 0 ? slice(page, 1, count(page)) : slice(page, 0, index);
    }

    /** A page of the rows from {@code from} up to {@code to}, whose keys may share a longer prefix. */
    static byte[] slice(byte[] page, int from, int to) {
        if (from == to) {
            return EMPTY;
        }
        byte[] first = key(page, from);
        int prefix = sharedBytes(first, key(page, to - 1));
        int gained = prefix - prefixLength(page);
        int start = PREFIX + prefix + (to - from) * SLOT_BYTES;
        byte[] next =
                blank(start + start(page, to) - start(page, from) - (to - from) * gained, to - from, first, prefix);
        for (int i = from; i < to; i++) {
            int source = start(page, i) + gained;
            int length = start(page, i + 1) - source;
            System.arraycopy(page, source, next, start, length);
            point(next, i - from, start, suffixLength(page, i) - gained);
            start += length;
        }
        return next;
    }

    /** The keys as they are hashed, stored and proven: the count, the prefix, then each suffix. */
    static void writeKeys(byte[] page, Encoder out) {
        int count = count(page);
        int prefix = prefixLength(page);
        out.varint(count).varint(prefix).raw(page, PREFIX, prefix);
        for (int i = 0; i < count; i++) {
            int slot = (int) (long) LONG.get(page, PREFIX + prefix + i * SLOT_BYTES);
            int start = slot >>> START_SHIFT;
            int length = slot & ((1 << START_SHIFT) - 1);
            if (length < Long.BYTES) {
                out.lowBytes(((long) length << (Byte.SIZE * length)) | shortRun(page, start, length), 1 + length);
            } else {
                out.varint(length).raw(page, start, length);
            }
        }
    }

    /** Up to seven bytes of a row, as a big-endian number. A slot lies before them, so the word that they end is within the page. */
    static long shortRun(byte[] page, int start, int length) {
        long word = Long.reverseBytes((long) LONG.get(page, start + length - Long.BYTES));
        return word & ((1L << (Byte.SIZE * length)) - 1);
    }

    static byte[][] readKeys(Decoder in) {
        byte[][] keys = new byte[in.below(MAX_ROWS + 1)][];
        byte[] prefix = in.raw(in.below(MAX_KEY_BYTES + 1));
        for (int i = 0; i < keys.length; i++) {
            int suffix = in.below(MAX_KEY_BYTES - prefix.length + 1);
            keys[i] = Arrays.copyOf(prefix, prefix.length + suffix);
            System.arraycopy(in.buffer(), in.skip(suffix), keys[i], prefix.length, suffix);
            if (i > 0 && Arrays.compareUnsigned(keys[i - 1], keys[i]) >= 0) {
                throw new MalformedException("a node's keys are out of order");
            }
        }
        return keys;
    }

    static int sharedBytes(byte[] one, byte[] other) {
        int mismatch = Arrays.mismatch(one, other);
        return mismatch < 0 ? one.length : mismatch;
    }

    /** The least key that is above {@code key}. */
    static byte[] successor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    /** A page that has only its count, and the start of a key as its prefix. */
    private static byte[] blank(int size, int count, byte[] key, int prefix) {
        byte[] page = new byte[size];
        CHAR.set(page, 0, (char) count);
        CHAR.set(page, 2, (char) prefix);
        System.arraycopy(key, 0, page, PREFIX, prefix);
        return page;
    }

    /** A copy with empty room for {@code slots} rows of {@code bytes} in all, where the rows {@code from..to} were. */
    private static byte[] withGap(byte[] page, int from, int to, int slots, int bytes) {
        int count = count(page);
        int added = slots - (to - from);
        int firstRow = start(page, 0);
        int gapStart = start(page, from);
        int gapEnd = start(page, to);
        int shiftBefore = added * SLOT_BYTES;
        int shiftAfter = shiftBefore + bytes - (gapEnd - gapStart);

        byte[] next = new byte[page.length + shiftAfter];
        System.arraycopy(page, 0, next, 0, PREFIX + prefixLength(page));
        CHAR.set(next, 0, (char) (count + added));
        for (int i = 0; i < from; i++) {
            setSlot(next, i, slot(page, i) + ((long) shiftBefore << START_SHIFT));
        }
        for (int i = to; i < count; i++) {
            setSlot(next, i + added, slot(page, i) + ((long) shiftAfter << START_SHIFT));
        }
        System.arraycopy(page, firstRow, next, firstRow + shiftBefore, gapStart - firstRow);
        System.arraycopy(page, gapEnd, next, gapEnd + shiftAfter, page.length - gapEnd);
        return next;
    }

    /** Writes a row and its slot into a page that is being built, and returns where the next row starts. */
    private static int place(byte[] page, int index, int start, byte[] key, byte[] value) {
        int prefix = prefixLength(page);
        int suffix = key.length - prefix;
        System.arraycopy(key, prefix, page, start, suffix);
        System.arraycopy(value, 0, page, start + suffix, value.length);
        point(page, index, start, suffix);
        return start + suffix + value.length;
    }

    /** Writes the slot of a row that is in place. */
    private static void point(byte[] page, int index, int start, int suffix) {
        setSlot(page, index, (head(page, start, start + suffix) << 32) | ((long) start << START_SHIFT) | suffix);
    }

    private static int comparePrefix(byte[] page, byte[] key) {
        int prefix = prefixLength(page);
        return compare(key, 0, Math.min(prefix, key.length), page, PREFIX, PREFIX + prefix);
    }

    /** As {@link Arrays#compareUnsigned}, whose set-up costs more than comparing the few bytes of a usual key. */
    private static int compare(byte[] one, int from, int to, byte[] other, int otherFrom, int otherTo) {
        int length = Math.min(to - from, otherTo - otherFrom);
        int at = 0;
        for (; at + Long.BYTES <= length; at += Long.BYTES) {
            long mine = (long) LONG.get(one, from + at);
            long theirs = (long) LONG.get(other, otherFrom + at);
            if (mine != theirs) {
                return Long.compareUnsigned(Long.reverseBytes(mine), Long.reverseBytes(theirs));
            }
        }
        for (; at < length; at++) {
            if (one[from + at] != other[otherFrom + at]) {
                return (one[from + at] & 0xFF) - (other[otherFrom + at] & 0xFF);
            }
        }
        return (to - from) - (otherTo - otherFrom);
    }

    private static long head(byte[] bytes, int from, int to) {
        if (to - from >= Integer.BYTES) {
            return Integer.toUnsignedLong((int) HEAD.get(bytes, from));
        }
        long head = 0;
        for (int i = from; i < to; i++) {
            head |= (bytes[i] & 0xFFL) << (Byte.SIZE * (Integer.BYTES - 1 - (i - from)));
        }
        return head;
    }

    private static int prefixLength(byte[] page) {
        return (char) CHAR.get(page, 2);
    }

    private static int start(byte[] page, int index) {
        return index == count(page) ? page.length : (int) slot(page, index) >>> START_SHIFT;
    }

    private static int suffixLength(byte[] page, int index) {
        return (int) slot(page, index) & ((1 << START_SHIFT) - 1);
    }

    private static long slot(byte[] page, int index) {
        return (long) LONG.get(page, PREFIX + prefixLength(page) + index * SLOT_BYTES);
    }

    private static void setSlot(byte[] page, int index, long slot) {
        LONG.set(page, PREFIX + prefixLength(page) + index * SLOT_BYTES, slot);
    }
}
