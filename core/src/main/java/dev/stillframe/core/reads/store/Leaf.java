package dev.stillframe.core.reads.store;

import dev.stillframe.core.base.wire.Encoder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * One thread's copy of a leaf: the rows from its fence up to the next leaf's, as they stand from its stamp on.
 *
 * <pre>
 * stamp (8 bytes) | the cell of the version before (4) | the fence's length (2) | the stem's length (2) | form, count (1)
 * a tag for each row (1) | where each row ends, from the start of the first (2) | fence | base (8), if any | rows
 * row: the length of the key after the stem | mark | that part of the key | value
 * </pre>
 *
 * The fence leaves out its table's prefix, and the stem is the start of it that every key shares. A tag is a hash of a
 * key, so that a lookup goes straight to its row. A row's two numbers are varints.
 *
 * <p>Those would double the size of small rows. So a <i>narrow</i> leaf, whose keys are of one length and whose rows all
 * have values, leaves them out, and gives each end one byte. Its form is 1 more than the length of a key after the stem.
 *
 * <p>A leaf may have a <i>base</i>: the name of a {@link Page}, which answers for every key that has no row in the leaf. A row that has
 * been deleted is then marked as absent. The two top bits of the fence's length say that there is a base, and that a block has changed
 * the leaf since that was made. A <i>stub</i> has a base and no rows.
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

    /** The form of a leaf that is not narrow. */
    static final int WIDE = 0;

    static final int MOST_FORM = 7;
    static final int MOST_NARROW_BYTES = 255;

    private static final int FORM_SHIFT = 5;
    private static final int HAS_BASE = 1 << 15;
    private static final int DIFFERS_FROM_BASE = 1 << 14;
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
    private int count;
    private int form;
    private int fenceStart;
    private int fenceLength;
    private int rowsStart;
    private int position;

    // Of the row that was last opened. The position is then at its value.
    private int row;
    private int restStart;
    private int mark;

    Leaf(Cells cells) {
        this.cells = cells;
    }

    static void setShape(byte[] leaf, int start, int fenceLength, int stemLength, int form, int count) {
        CHAR.set(leaf, start + FENCE_LENGTH, (char) fenceLength);
        CHAR.set(leaf, start + STEM_LENGTH, (char) stemLength);
        leaf[start + COUNT] = (byte) ((form << FORM_SHIFT) | count);
    }

    /** Says that a base follows the fence. It comes after {@link #setShape}. */
    static void setBased(byte[] leaf, int start, boolean differs) {
        int flags = HAS_BASE | (differs ? DIFFERS_FROM_BASE : 0);
        CHAR.set(leaf, start + FENCE_LENGTH, (char) ((char) CHAR.get(leaf, start + FENCE_LENGTH) | flags));
    }

    static void setSlot(byte[] leaf, int start, int row, int tag, int end) {
        leaf[start + HEADER_BYTES + row] = (byte) tag;
        int ends = start + HEADER_BYTES + countOf(leaf[start + COUNT]);
        if (formOf(leaf[start + COUNT]) == WIDE) {
            CHAR.set(leaf, ends + 2 * row, (char) end);
        } else {
            leaf[ends + row] = (byte) end;
        }
    }

    /** Where the fence starts. */
    static int headBytes(int form, int count) {
        return HEADER_BYTES + count * (form == WIDE ? SLOT_BYTES : SLOT_BYTES - 1);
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
        copy(cell);
        if (!cells.isStill(generation)) {
            return false;
        }
        requireSound();
        return true;
    }

    /** For the writer, under whom nothing changes. */
    void load(int cell) {
        copy(cell);
        requireSound();
    }

    /** A node whose memory is bad must end, before it has served those rows or saved them. */
    private void requireSound() {
        int size = sizeBytes();
        if (size > cells.mostCellBytes() - Cells.CHECKSUM_BYTES || !cells.hasChecksum(bytes, size)) {
            throw new IllegalStateException("some rows of the store have been damaged in memory: suspect the host");
        }
    }

    private void copy(int cell) {
        cells.read(cell, buffer());
        readHead();
    }

    void load(byte[] page, int offset, int length) {
        System.arraycopy(page, offset, buffer(), 0, length);
        readHead();
    }

    private byte[] buffer() {
        if (bytes.length == 0) {
            bytes = new byte[cells.mostCellBytes() + Long.BYTES];
        }
        return bytes;
    }

    private void readHead() {
        count = countOf(bytes[COUNT]);
        form = formOf(bytes[COUNT]);
        fenceStart = headBytes(form, count);
        int lengthAndFlags = (char) CHAR.get(bytes, FENCE_LENGTH);
        fenceLength = lengthAndFlags & (DIFFERS_FROM_BASE - 1);
        rowsStart = fenceStart + fenceLength + (lengthAndFlags < HAS_BASE ? 0 : Long.BYTES);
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

    /** The name of its page, or {@link Page#NONE}. */
    long base() {
        return rowsStart == fenceStart + fenceLength
                ? Page.NONE
                : Keys.head(bytes, fenceStart + fenceLength, Long.BYTES);
    }

    /** If not, each of its rows is a copy of its base's. */
    boolean differsFromBase() {
        return ((char) CHAR.get(bytes, FENCE_LENGTH) & DIFFERS_FROM_BASE) != 0;
    }

    int sizeBytes() {
        return startOf(count);
    }

    byte[] toBytes() {
        return Arrays.copyOf(bytes, sizeBytes());
    }

    byte[] bytes() {
        return bytes;
    }

    int count() {
        return count;
    }

    /** The order of the fence against a key, of which the first {@code skip} bytes are the table's prefix. */
    int compareFence(byte[] key, int length, int skip) {
        return compare(fenceStart, fenceLength, key, skip, length);
    }

    byte[] fence(byte[] prefix) {
        byte[] key = Arrays.copyOf(prefix, prefix.length + fenceLength);
        System.arraycopy(bytes, fenceStart, key, prefix.length, key.length - prefix.length);
        return key;
    }

    /** Opens a key's row and returns its mark, or else {@link #NO_ROW}. */
    int search(byte[] key, int length, int skip) {
        int stem = stemLength();
        int rest = length - skip - stem;
        long tags = Keys.tag(key, 0, length) * EACH_BYTE;
        int likely = zeroBytes((long) LONG.get(bytes, HEADER_BYTES) ^ tags)
                | zeroBytes((long) LONG.get(bytes, HEADER_BYTES + Long.BYTES) ^ tags) << Byte.SIZE;
        for (likely &= (1 << count) - 1; likely != 0; likely &= likely - 1) {
            open(Integer.numberOfTrailingZeros(likely));
            if (position - restStart == rest
                    && Keys.match(key, length, skip + stem, rest, bytes, restStart)
                    && Keys.match(key, length, skip, stem, bytes, fenceStart)) {
                return mark;
            }
        }
        return NO_ROW;
    }

    /** The first row that is not below a key of its table, or else {@link #count}. */
    int ceiling(byte[] key, int length, int skip) {
        int shared = skip + stemLength();
        int order = compare(fenceStart, stemLength(), key, skip, Math.min(shared, length));
        int low = order < 0 ? count : 0;
        int high = order > 0 ? 0 : count;
        while (low < high) {
            int middle = (low + high) >>> 1;
            open(middle);
            int below = compare(restStart, position - restStart, key, shared, length) >> 31;
            low += (middle + 1 - low) & below;
            high = middle + ((high - middle) & below);
        }
        return low;
    }

    /** Returns the row's mark. */
    int open(int number) {
        row = number;
        position = startOf(number);
        int rest = form == WIDE ? varint() : form - 1;
        mark = form == WIDE ? varint() : FIRST_LENGTH + endOf(number) - position - rest;
        restStart = position;
        position += rest;
        return mark;
    }

    /** Where the open row's value lies in {@link #bytes}. */
    int valueStart() {
        return position;
    }

    /** Writes what all of its keys start with, and returns how long that is. The array has a word to spare. */
    int copyStem(byte[] prefix, byte[] key) {
        System.arraycopy(prefix, 0, key, 0, prefix.length);
        Keys.copy(bytes, fenceStart, key, prefix.length, stemLength());
        return prefix.length + stemLength();
    }

    /** Writes the rest of the open row's key after the stem, and returns the key's length. */
    int copyRest(byte[] key, int stemEnd) {
        Keys.copy(bytes, restStart, key, stemEnd, position - restStart);
        return stemEnd + position - restStart;
    }

    /** Whether the open row can have another mark, with the leaf keeping its form and staying small enough. */
    boolean hasRoomFor(int newMark) {
        int growth = valueLength(newMark) - valueLength(mark);
        int rowBytes = startOf(count) - rowsStart + growth;
        return form == WIDE
                ? growth <= 0 || rowBytes + SLOT_BYTES * count <= Packer.MOST_ROW_BYTES
                : newMark >= FIRST_LENGTH && rowBytes <= MOST_NARROW_BYTES;
    }

    /** Writes this leaf with another value for the open row. */
    void writeWith(int newMark, byte[] value, int offset, Encoder out) {
        int oldEnd = endOf(row);
        out.truncate(0).raw(bytes, 0, startOf(row));
        if (form == WIDE) {
            out.varint(position - restStart).varint(newMark);
        }
        out.raw(bytes, restStart, position - restStart).raw(value, offset, valueLength(newMark));
        int growth = out.size() - oldEnd;
        out.raw(bytes, oldEnd, startOf(count) - oldEnd);
        for (int later = row; growth != 0 && later < count; later++) {
            setSlot(out.buffer(), 0, later, bytes[HEADER_BYTES + later], endOf(later) - rowsStart + growth);
        }
    }

    /** Puts every row in a list, in place of what that held. */
    void unpack(byte[] prefix, RowList rows) {
        rows.start(prefix, bytes, fenceStart, fenceLength);
        for (int number = 0; number < count; number++) {
            open(number);
            rows.addAfterLast(prefix.length + stemLength(), bytes, restStart, position - restStart, mark);
        }
    }

    /** A bit for each byte of a word that is zero, and perhaps for some others. */
    private static int zeroBytes(long word) {
        long tops = (word - EACH_BYTE) & ~word & (EACH_BYTE << 7);
        return (int) (((tops >>> 7) * 0x0102_0408_1020_4080L) >>> 56);
    }

    /** The order of some of its bytes against a part of a key. Their first words nearly always decide. */
    private int compare(int start, int length, byte[] key, int from, int to) {
        int order = Long.compareUnsigned(Keys.head(bytes, start, length), Keys.word(key, to, from));
        if (order != 0) {
            return order;
        }
        return length <= Long.BYTES || to - from <= Long.BYTES
                ? length - (to - from)
                : Arrays.compareUnsigned(bytes, start, start + length, key, from, to);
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

    private int startOf(int number) {
        return rowsStart + ((endOf(number - 1) - rowsStart) & ~((number - 1) >> 31));
    }

    private int endOf(int number) {
        int ends = HEADER_BYTES + count;
        return rowsStart + (form == WIDE ? (char) CHAR.get(bytes, ends + 2 * number) : bytes[ends + number] & 0xFF);
    }

    private static int countOf(byte formAndCount) {
        return formAndCount & ((1 << FORM_SHIFT) - 1);
    }

    private static int formOf(byte formAndCount) {
        return (formAndCount & 0xFF) >> FORM_SHIFT;
    }
}
