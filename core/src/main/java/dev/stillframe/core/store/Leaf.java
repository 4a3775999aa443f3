package dev.stillframe.core.store;

import dev.stillframe.core.wire.Encoder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * One thread's copy of a leaf: the rows from its fence up to the next leaf's, as they stand from its stamp on.
 *
 * <pre>
 * stamp (8 bytes) | the cell of the version before (4) | length (2) | the fence's length (2) | fence | rows
 * row: bytes shared with the key before it | length of the rest | mark | the rest of the key | value
 * </pre>
 *
 * The fence leaves out its table's prefix, and stands as the key before the first row. A row's three numbers are varints.
 */
final class Leaf {
    // A mark is one of these two, or else FIRST_LENGTH plus the value's length.
    static final int ABSENT = 0;
    static final int TOO_LARGE = 1;
    static final int FIRST_LENGTH = 2;

    /** What {@link #search} returns for a key that has no row here. */
    static final int NO_ROW = -1;

    static final int HEADER_BYTES = 16;

    private static final int PREVIOUS = 8;
    private static final int LENGTH = 12;
    private static final int FENCE_LENGTH = 14;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    private final Cells cells;
    private byte[] bytes = {};
    private int position;

    // Where the mark and the rest of the key lie, of the row that was last found.
    private int markAt;
    private int restAt;

    Leaf(Cells cells) {
        this.cells = cells;
    }

    static void setLengths(byte[] leaf, int start, int length, int fenceLength) {
        CHAR.set(leaf, start + LENGTH, (char) (length - 1));
        CHAR.set(leaf, start + FENCE_LENGTH, (char) fenceLength);
    }

    static void setVersion(byte[] leaf, int start, long stamp, int previous) {
        LONG.set(leaf, start, stamp);
        INT.set(leaf, start + PREVIOUS, previous);
    }

    /** Returns whether the copy is good, which it is unless memory has been reused since the generation was taken. */
    boolean load(int cell, int generation) {
        load(cell);
        return cells.isStill(generation);
    }

    /** For the writer, under whom nothing changes. */
    void load(int cell) {
        if (bytes.length == 0) {
            bytes = new byte[cells.mostCellBytes()];
        }
        cells.read(cell, bytes);
    }

    /** Steps back to the version that stood at a frame, and returns false if that is gone or was never here. */
    boolean rewind(long frame, int generation) {
        while (stamp() > frame) {
 long newer = stamp();
            if (previous() == Cells.NONE || !load(previous(), generation)) {
                return false;
            }
            if (stamp() >= newer) {
                throw new IllegalStateException("a version that a frame needs has been freed");
            }
        }
        return true;
    }

    long stamp() {
        return (long) LONG.get(bytes, 0);
    }

    int previous() {
        return (int) INT.get(bytes, PREVIOUS);
    }

    byte[] bytes() {
        return bytes;
    }

    boolean isEmpty() {
        return firstRow() == end();
    }

    /** The order of the fence against a key, of which the first {@code skip} bytes are the table's prefix. */
    int compareFence(byte[] key, int length, int skip) {
        return Arrays.compareUnsigned(bytes, HEADER_BYTES, firstRow(), key, skip, length);
    }

    byte[] fence(byte[] prefix) {
        byte[] fence = Arrays.copyOf(prefix, prefix.length + firstRow() - HEADER_BYTES);
        System.arraycopy(bytes, HEADER_BYTES, fence, prefix.length, fence.length - prefix.length);
        return fence;
    }

    /** The mark of a key's row, whose value then starts at {@link #valueStart}. A key below the fence may be missed. */
    int search(byte[] key, int length, int skip) {
        int end = end();
        position = firstRow();
        // How much of the key the last row had. A row that shares more with that one is lower too.
        int matched = skip + match(key, skip, length, HEADER_BYTES, position - HEADER_BYTES);
        while (position < end) {
            int shared = varint();
            int rest = varint();
            markAt = position;
            int mark = varint();
            if (shared < matched) {
                return NO_ROW;
            }
            if (shared == matched) {
                int more = match(key, matched, length, position, rest);
                matched += more;
                if (more == rest && matched == length) {
                    restAt = position;
                    position += rest;
                    return mark;
                }
                if (more < rest && (matched == length || (bytes[position + more] & 0xFF) > (key[matched] & 0xFF))) {
                    return NO_ROW;
                }
            }
            position += rest + valueLength(mark);
        }
        return NO_ROW;
    }

    int valueStart() {
        return position;
    }

    /** Writes this leaf with another value for the row that was last found, which had {@code oldMark}. */
    void writeWith(int oldMark, int mark, byte[] value, int offset, Encoder out) {
        int after = position + valueLength(oldMark);
        out.truncate(0).raw(bytes, 0, markAt).varint(mark).raw(bytes, restAt, position - restAt);
        out.raw(value, offset, valueLength(mark)).raw(bytes, after, end() - after);
        setLengths(out.buffer(), 0, out.size(), firstRow() - HEADER_BYTES);
    }

    /** The bytes of its rows. */
    int rowBytes() {
        return end() - firstRow();
    }

    static int valueLength(int mark) {
        return Math.max(0, mark - FIRST_LENGTH);
    }

    /** Puts every row in a list, in place of what that held. */
    void unpack(byte[] prefix, RowList rows) {
        int end = end();
        position = firstRow();
        rows.start(prefix, bytes, HEADER_BYTES, position - HEADER_BYTES);
        while (position < end) {
            int shared = varint();
            int rest = varint();
            int mark = varint();
            rows.addAfterLast(shared, bytes, position, rest, mark);
            position += rest + valueLength(mark);
        }
    }

    private int match(byte[] key, int from, int length, int start, int count) {
        int most = Math.min(length - from, count);
        int same = 0;
        while (same < most && key[from + same] == bytes[start + same]) {
            same++;
        }
        return same;
    }

    private int varint() {
        int value = bytes[position++];
        if (value >= 0) {
            return value;
        }
        value &= 0x7F;
        for (int shift = 7; ; shift += 7) {
            int next = bytes[position++];
            value |= (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    private int firstRow() {
        return HEADER_BYTES + (char) CHAR.get(bytes, FENCE_LENGTH);
    }

    private int end() {
        return (char) CHAR.get(bytes, LENGTH) + 1;
    }
}
