package dev.stillframe.core.reads.store;

import java.util.Arrays;

/** A fence and the rows that follow it, in order and with their keys in full, in one buffer that is used over and over. */
final class RowList {
    /** The place of the fence, which is laid out as a row. */
    static final int FENCE = -1;

    private byte[] bytes = new byte[256];
    private int[] starts = new int[16];
    private int[] keyLengths = new int[16];
    private int[] marks = new int[16];
    private int count;
    private int end;

    /** Empties the list, and gives it a fence that is a table's prefix and a rest. */
    void start(byte[] prefix, byte[] rest, int offset, int length) {
        count = FENCE;
        end = 0;
        int start = reserve(prefix.length + length, Leaf.ABSENT);
        System.arraycopy(prefix, 0, bytes, start, prefix.length);
        System.arraycopy(rest, offset, bytes, start + prefix.length, length);
    }

    void start(byte[] fence) {
        start(fence, fence, 0, 0);
    }

    void add(byte[] key, int keyOffset, int keyLength, int mark, byte[] value, int valueOffset) {
        int start = reserve(keyLength, mark);
        System.arraycopy(key, keyOffset, bytes, start, keyLength);
        System.arraycopy(value, valueOffset, bytes, start + keyLength, Leaf.valueLength(mark));
    }

    /** Adds a row whose key starts as the last one's does. The rest of the key, and then the value, lie at an offset. */
    void addAfterLast(int shared, byte[] from, int offset, int rest, int mark) {
        int last = starts[count];
        int start = reserve(shared + rest, mark);
        System.arraycopy(bytes, last, bytes, start, shared);
        System.arraycopy(from, offset, bytes, start + shared, rest + Leaf.valueLength(mark));
    }

    /** Adds another list's rows, from one up to but excluding another. */
    void addAll(RowList other, int from, int to) {
        if (from < to) {
            int first = other.keyStart(from);
            int start = end;
            for (int row = from; row < to; row++) {
                reserve(other.keyLength(row), other.mark(row));
            }
            System.arraycopy(other.bytes, first, bytes, start, end - start);
        }
    }

    int count() {
        return count;
    }

    int sizeBytes() {
        return end;
    }

    /** The keys and values of the rows from one up to but excluding another. */
    int sizeBytes(int from, int to) {
        return (to == count ? end : keyStart(to)) - keyStart(from);
    }

    byte[] bytes() {
        return bytes;
    }

    int keyStart(int row) {
        return starts[row + 1];
    }

    int keyLength(int row) {
        return keyLengths[row + 1];
    }

    int keyEnd(int row) {
        return keyStart(row) + keyLength(row);
    }

    int mark(int row) {
        return marks[row + 1];
    }

    byte[] key(int row) {
        return Arrays.copyOfRange(bytes, keyStart(row), keyEnd(row));
    }

    int compare(int row, byte[] key, int offset, int length) {
        return Arrays.compareUnsigned(bytes, keyStart(row), keyEnd(row), key, offset, offset + length);
    }

    /** The first row from {@code from} on that is not below a key, or else {@link #count}. */
    int ceiling(int from, byte[] key, int offset, int length) {
        int low = from;
        int high = count;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compare(middle, key, offset, length) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** How many bytes two rows' keys share. */
    int shared(int one, int other) {
        int same = Arrays.mismatch(bytes, keyStart(one), keyEnd(one), bytes, keyStart(other), keyEnd(other));
        return same < 0 ? keyLength(one) : same;
    }

    int sharedWith(int row, byte[] key) {
        int same = Arrays.mismatch(bytes, keyStart(row), keyEnd(row), key, 0, key.length);
        return same < 0 ? key.length : same;
    }

    private int reserve(int keyLength, int mark) {
        int place = ++count;
        if (place == starts.length) {
            starts = Arrays.copyOf(starts, 2 * place);
            keyLengths = Arrays.copyOf(keyLengths, 2 * place);
            marks = Arrays.copyOf(marks, 2 * place);
        }
        starts[place] = end;
        keyLengths[place] = keyLength;
        marks[place] = mark;
        end += keyLength + Leaf.valueLength(mark);
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
        }
        return starts[place];
    }
}
