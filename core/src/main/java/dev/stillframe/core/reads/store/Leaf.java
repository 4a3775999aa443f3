package dev.stillframe.core.reads.store;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.state.Entry;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * One thread's copy of a leaf: the rows from its fence up to the next leaf's, as they stand from its stamp on.
 *
 * <pre>
 * stamp (8 bytes) | the cell of the version before (4) | the fence's length (2) | the stem's length (2) | count (1)
 * a tag for each row (1) | where each row ends (2) | fence | rows
 * row: the length of the key after the stem | mark | that part of the key | value
 * </pre>
 *
 * The fence leaves out its table's prefix, and the stem is the start of it that every key shares. A tag is a hash of a
 * key, so that a lookup goes straight to its row. A row's two numbers are varints.
 */
final class Leaf {
    // A mark is one of these two, or else FIRST_LENGTH plus the value's length.
    static final int ABSENT = 0;
    static final int TOO_LARGE = 1;
    static final int FIRST_LENGTH = 2;

    /** What {@link #search} returns for a key that has no row here. */
    static final int NO_ROW = -1;

    /** The tags of a leaf fit in two words. */
    static final int MOST_ROWS = 16;

    static final int HEADER_BYTES = 17;
    static final int SLOT_BYTES = 3;

    private static final int PREVIOUS = 8;
    private static final int FENCE_LENGTH = 12;
    private static final int STEM_LENGTH = 14;
    private static final int COUNT = 16;
    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle CHAR = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    private final Cells cells;
    private byte[] bytes = {};
    private int position;

    // Of the row that was last opened. The position is then at its value.
    private int row;
    private int restStart;
    private int mark;

    Leaf(Cells cells) {
        this.cells = cells;
    }

    static void setShape(byte[] leaf, int start, int fenceLength, int stemLength, int count) {
        CHAR.set(leaf, start + FENCE_LENGTH, (char) fenceLength);
        CHAR.set(leaf, start + STEM_LENGTH, (char) stemLength);
        leaf[start + COUNT] = (byte) count;
    }

    static void setSlot(byte[] leaf, int start, int row, int tag, int end) {
        leaf[start + HEADER_BYTES + row] = (byte) tag;
        CHAR.set(leaf, start + HEADER_BYTES + leaf[start + COUNT] + 2 * row, (char) end);
    }

    static void setVersion(byte[] leaf, int start, long stamp, int previous) {
        LONG.set(leaf, start, stamp);
        INT.set(leaf, start + PREVIOUS, previous);
    }

    static int valueLength(int mark) {
        return Math.max(0, mark - FIRST_LENGTH);
    }

    /** Returns whether the copy is good, which it is unless memory has been reused since the generation was taken. */
    boolean load(int cell, int generation) {
        load(cell);
        return cells.isStill(generation);
    }

    /** For the writer, under whom nothing changes. */
    void load(int cell) {
        if (bytes.length == 0) {
            bytes = new byte[cells.mostCellBytes() + Long.BYTES];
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

    int count() {
        return bytes[COUNT];
    }

    /** The bytes of its rows and their slots. */
    int rowBytes() {
        return startOf(count()) - startOf(0) + SLOT_BYTES * count();
    }

    /** The order of the fence against a key, of which the first {@code skip} bytes are the table's prefix. */
    int compareFence(byte[] key, int length, int skip) {
        return Arrays.compareUnsigned(bytes, fenceStart(), startOf(0), key, skip, length);
    }

    byte[] fence(byte[] prefix) {
        return join(prefix, startOf(0) - fenceStart(), 0, 0);
    }

    /** Opens a key's row and returns its mark, or else {@link #NO_ROW}. */
    int search(byte[] key, int length, int skip) {
        int stem = stemLength();
        int rest = length - skip - stem;
        long tags = Keys.tag(key, 0, length) * EACH_BYTE;
        int likely = zeroBytes((long) LONG.get(bytes, HEADER_BYTES) ^ tags)
                | zeroBytes((long) LONG.get(bytes, HEADER_BYTES + Long.BYTES) ^ tags) << Byte.SIZE;
        for (likely &= (1 << count()) - 1; likely != 0; likely &= likely - 1) {
            open(Integer.numberOfTrailingZeros(likely));
            if (position - restStart == rest
                    && Keys.match(key, length, skip + stem, rest, bytes, restStart)
                    && Keys.match(key, length, skip, stem, bytes, fenceStart())) {
                return mark;
            }
        }
        return NO_ROW;
    }

    /** The first row that is not below a key, or else {@link #count}. The key need not have the table's prefix. */
    int ceiling(byte[] prefix, byte[] key) {
        int shared = prefix.length + stemLength();
        int order = Arrays.compareUnsigned(prefix, 0, prefix.length, key, 0, Math.min(prefix.length, key.length));
        if (order == 0) {
            order = Arrays.compareUnsigned(
                    bytes, fenceStart(), fenceStart() + stemLength(), key, prefix.length, Math.min(shared, key.length));
        }
        int low = order < 0 ? count() : 0;
        int high = order > 0 ? 0 : count();
        while (low < high) {
            int middle = (low + high) >>> 1;
            open(middle);
            if (Arrays.compareUnsigned(bytes, restStart, position, key, shared, key.length) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the row's mark. */
    int open(int number) {
        row = number;
        position = startOf(number);
        int rest = varint();
        mark = varint();
        restStart = position;
        position += rest;
        return mark;
    }

    /** Where the open row's value lies in {@link #bytes}. */
    int valueStart() {
        return position;
    }

    /** A copy of the open row. */
    Entry entry(byte[] prefix) {
        return new Entry(
                join(prefix, stemLength(), restStart, position),
                Arrays.copyOfRange(bytes, position, position + valueLength(mark)));
    }

    /** Writes this leaf with another value for the open row. */
    void writeWith(int newMark, byte[] value, int offset, Encoder out) {
        int oldEnd = startOf(row + 1);
        out.truncate(0).raw(bytes, 0, startOf(row)).varint(position - restStart).varint(newMark);
        out.raw(bytes, restStart, position - restStart).raw(value, offset, valueLength(newMark));
        int growth = out.size() - oldEnd;
        out.raw(bytes, oldEnd, startOf(count()) - oldEnd);
        for (int later = row; later < count(); later++) {
            setSlot(out.buffer(), 0, later, bytes[HEADER_BYTES + later], startOf(later + 1) + growth);
        }
    }

    /** Puts every row in a list, in place of what that held. */
    void unpack(byte[] prefix, RowList rows) {
        rows.start(prefix, bytes, fenceStart(), startOf(0) - fenceStart());
        for (int number = 0; number < count(); number++) {
            open(number);
            rows.addAfterLast(prefix.length + stemLength(), bytes, restStart, position - restStart, mark);
        }
    }

    /** A bit for each byte of a word that is zero, and perhaps for some others. */
    private static int zeroBytes(long word) {
        long tops = (word - EACH_BYTE) & ~word & (EACH_BYTE << 7);
        return (int) (((tops >>> 7) * 0x0102_0408_1020_4080L) >>> 56);
    }

    private byte[] join(byte[] prefix, int ofFence, int from, int to) {
        byte[] key = Arrays.copyOf(prefix, prefix.length + ofFence + to - from);
        System.arraycopy(bytes, fenceStart(), key, prefix.length, ofFence);
        System.arraycopy(bytes, from, key, prefix.length + ofFence, to - from);
        return key;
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

    private int stemLength() {
        return (char) CHAR.get(bytes, STEM_LENGTH);
    }

    private int fenceStart() {
        return HEADER_BYTES + SLOT_BYTES * count();
    }

    private int startOf(int number) {
        int afterLast = (char) CHAR.get(bytes, HEADER_BYTES + count() + 2 * (number - 1));
        int afterFence = fenceStart() + (char) CHAR.get(bytes, FENCE_LENGTH);
        return afterLast + ((afterFence - afterLast) & ((number - 1) >> 31));
    }
}
