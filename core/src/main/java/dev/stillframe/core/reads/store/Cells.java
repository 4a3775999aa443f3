package dev.stillframe.core.reads.store;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Divides a {@link Region} into cells, for leaves and hash indexes. A slab holds cells of one size, and goes back to the common
 * pool when its last is freed.
 *
 * <p>Readers pin nothing. The generation rises before any freed cell is written again, so a reader that sees the same
 * generation before it follows a pointer and after it has copied the cell knows that the copy is good.
 */
final class Cells {
    /** The address of no cell. Others count units of 16 bytes, unsigned. */
    static final int NONE = 0;

    static final long MOST_BYTES = 63L << 30;

    static final int LARGEST_BYTES = 64 << 10;
    static final int CHECKSUM_BYTES = Integer.BYTES;
    static final int USUAL_SLACK_BYTES = 8 + CHECKSUM_BYTES;

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final int UNIT_SHIFT = 4;
    private static final int LEAST_SLAB_BYTES = 4 << 10;
    private static final int MOST_SLAB_BYTES = 4 * LARGEST_BYTES;

    /** The cells of one size. */
    private static final class Size {
        /** The slabs that have a free cell. The lowest is filled first, so that the others can drain. */
        final BitSet open = new BitSet();

        int current = -1;
    }

    private static final class Slab {
        final BitSet taken = new BitSet();
        int takenCount;
        int firstFree;
    }

    final Region region;

    private final int slabShift;
    private final int mostCellBytes;
    private final int[] cellBytes;
    private final @Nullable Slab[] slabs;
    private final @Nullable Size[] sizes;
    private final BitSet takenSlabs = new BitSet();
    private final BitSet touchedSlabs = new BitSet();

    /** These take no new cells, so that they can be emptied. */
    private final BitSet closedSlabs = new BitSet();

    private int takenSlabCount;
    private int mostSlabs;
    private long usedBytes;
    private long count;
    private boolean freed;
    private final AtomicInteger generation = new AtomicInteger();
    private final AtomicInteger drops = new AtomicInteger();

    Cells(long bytes) {
        int slabBytes = Integer.highestOneBit(Math.clamp(bytes / 512, LEAST_SLAB_BYTES, MOST_SLAB_BYTES));
        this.slabShift = Integer.numberOfTrailingZeros(slabBytes);
        this.mostCellBytes = Math.max(LEAST_SLAB_BYTES, slabBytes / 4);
        this.cellBytes = new int[(int) (Math.clamp(bytes, 2L * slabBytes, MOST_BYTES) >> slabShift)];
        this.slabs = new Slab[cellBytes.length];
        this.sizes = new Size[(slabBytes >> UNIT_SHIFT) + 1];
        this.region = new Region((long) slabs.length << slabShift);
        // The first slab stays unused, so that no cell has the address NONE.
        takenSlabs.set(takenSlabCount++);
        this.mostSlabs = slabs.length;
    }

    /** Takes no more than this from now on. */
    void limit(long bytes) {
        mostSlabs = Math.clamp(bytes >> slabShift, 2, slabs.length);
    }

    /** Gives the system the slabs that are free, if more have been touched than the limit allows. */
    void releaseSpare() {
        if (touchedSlabs.cardinality() <= mostSlabs) {
            return;
        }
        nextGeneration();
        touchedSlabs.andNot(takenSlabs);
        for (int from = touchedSlabs.nextSetBit(0); from >= 0; ) {
            int to = touchedSlabs.nextClearBit(from);
            region.release((long) from << slabShift, (long) (to - from) << slabShift);
            from = touchedSlabs.nextSetBit(to);
        }
        touchedSlabs.clear();
        touchedSlabs.or(takenSlabs);
    }

    long capacityBytes() {
        return (long) mostSlabs << slabShift;
    }

    /** The bytes of the cells in use. */
    long usedBytes() {
        return usedBytes;
    }

    long count() {
        return count;
    }

    /** The bytes of the slabs that are in use. */
    long slabBytes() {
        return (long) takenSlabCount << slabShift;
    }

    int bytesPerSlab() {
        return 1 << slabShift;
    }

    int mostCellBytes() {
        return mostCellBytes;
    }

    int generation() {
        return generation.get();
    }

    /** Whether all that the caller has read since it took this generation was still in use. */
    boolean isStill(int taken) {
        VarHandle.loadLoadFence();
        return generation.get() == taken;
    }

    /** Makes every read that is under way start again. */
    void nextGeneration() {
        freed = false;
        generation.incrementAndGet();
        VarHandle.storeStoreFence();
    }

    /** How many hash indexes have been dropped. Take it after the {@link #generation}. */
    int drops() {
        return drops.get();
    }

    /** For an index that says it is dropped, and whose cells are about to be freed. */
    void countDrop() {
        drops.incrementAndGet();
    }

    /** Any number will do for a cell. */
    int sizeOf(int cell) {
        return cellBytes[Math.min(slabOf(cell), cellBytes.length - 1)];
    }

    /** Copies a cell, which may have been freed, to the start of a buffer of {@link #mostCellBytes}. */
    void read(int cell, byte[] into) {
        long offset = offsetOf(cell);
        long length =
                Math.min(Math.min(sizeOf(cell), mostCellBytes), region.memory().byteSize() - offset);
        read(offset, into, 0, (int) length);
    }

    /** Copies a part of what is or once was a cell. */
    void read(long offset, byte[] into, int at, int length) {
        region.read(offset, into, at, length);
    }

    /** For what is read or changed in place. A reader takes this after the address that it will read. */
    MemorySegment memory() {
        return region.memory();
    }

    /** Loads a byte at each of some offsets, which may lie beyond the end. The result means nothing. */
    int touch(long[] offsets, int count) {
        MemorySegment memory = region.memory();
        long last = memory.byteSize() - 1;
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += memory.get(ValueLayout.JAVA_BYTE, Math.min(offsets[i], last));
        }
        return sum;
    }

    /**
     * Takes a stretch of any bytes, and returns its first cell, or {@link #NONE} if there is no room in one piece. Its length
     * is a power of two, or some slabs.
     */
    int reserve(long length) {
        if (length <= bytesPerSlab()) {
            return allocate((int) length);
        }
        int wanted = (int) (length >> slabShift);
        int first = takenSlabs.nextClearBit(0);
        for (int end; (end = takenSlabs.nextSetBit(first)) >= 0 && end - first < wanted; ) {
            first = takenSlabs.nextClearBit(end);
        }
        if (takenSlabCount + wanted > mostSlabs
                || first + wanted > slabs.length
                || !region.growTo((long) (first + wanted) << slabShift)) {
            return NONE;
        }
        for (int number = first; number < first + wanted; number++) {
            Size size = size(bytesPerSlab());
            size.current = openSlab(number, size, bytesPerSlab());
            allocate(bytesPerSlab());
        }
        return cellAt((long) first << slabShift);
    }

    /** Takes back what was reserved. */
    void free(int cell, long length) {
        for (long done = 0; done < length; done += bytesPerSlab()) {
            free(cellAt(offsetOf(cell) + done));
        }
    }

    /** Stores some bytes and then their checksum, and returns their cell, or {@link #NONE} if there is no room. */
    int write(byte[] bytes, int offset, int length) {
        int cell = length + CHECKSUM_BYTES > mostCellBytes ? NONE : allocate(roundUp(length + CHECKSUM_BYTES));
        if (cell != NONE) {
            MemorySegment.copy(bytes, offset, region.memory(), ValueLayout.JAVA_BYTE, offsetOf(cell), length);
            region.memory()
                    .set(ValueLayout.JAVA_INT_UNALIGNED, offsetOf(cell) + length, checksumOf(bytes, offset, length));
        }
        return cell;
    }

    /** Whether a copy of a cell has what was {@linkplain #write written} to it, which was of this length. */
    boolean hasChecksum(byte[] copy, int length) {
        return (int) INT.get(copy, length) == checksumOf(copy, 0, length);
    }

    private static int checksumOf(byte[] bytes, int offset, int length) {
        CRC32C sum = new CRC32C();
        sum.update(bytes, offset, length);
        return (int) sum.getValue();
    }

    /** Takes back a cell that no reader can reach from now on. */
    void free(int cell) {
        int number = slabOf(cell);
        int bytes = cellBytes[number];
        Slab slab = Objects.requireNonNull(slabs[number]);
        int place = (int) (offsetOf(cell) - ((long) number << slabShift)) / bytes;
        if (!slab.taken.get(place)) {
            throw new IllegalStateException("a cell was freed twice");
        }
        slab.taken.clear(place);
        slab.firstFree = Math.min(slab.firstFree, place);
        usedBytes -= bytes;
        count--;
        freed = true;
        Size size = size(bytes);
        size.open.set(number, --slab.takenCount > 0 && !closedSlabs.get(number));
        if (slab.takenCount == 0) {
            size.current = size.current == number ? -1 : size.current;
            slabs[number] = null;
            takenSlabs.clear(number);
            closedSlabs.clear(number);
            takenSlabCount--;
        }
    }

    /** Closes the emptiest slabs whose cells would fit in the gaps of the others, if they come to so many bytes. Returns whether it did. */
    boolean closeSparsest(long leastBytes) {
        for (int units = 1; units < sizes.length; units++) {
            Size size = sizes[units];
            if (size != null) {
                int perSlab = bytesPerSlab() / (units << UNIT_SHIFT);
                long gaps = size.open.stream()
                        .mapToLong(number -> perSlab - takenIn(number))
                        .sum();
                size.open.stream()
                        .boxed()
                        .sorted(Comparator.comparingInt(this::takenIn))
                        .limit(gaps / perSlab)
                        .forEach(closedSlabs::set);
            }
        }
        if ((long) closedSlabs.cardinality() * bytesPerSlab() < leastBytes) {
            closedSlabs.clear();
        }
        closedSlabs.stream().forEach(number -> {
            Size size = size(cellBytes[number]);
            size.open.clear(number);
            size.current = size.current == number ? -1 : size.current;
        });
        return !closedSlabs.isEmpty();
    }

    boolean isInClosedSlab(int cell) {
        return closedSlabs.get(slabOf(cell));
    }

    /** Lets the closed slabs that are not yet empty take cells again. */
    void reopen() {
        closedSlabs.stream().forEach(number -> size(cellBytes[number]).open.set(number));
        closedSlabs.clear();
    }

    private int takenIn(int slab) {
        return Objects.requireNonNull(slabs[slab]).takenCount;
    }

    private int allocate(int bytes) {
        if (freed) {
            nextGeneration();
        }
        Size size = size(bytes);
        if (size.current < 0) {
            size.current = size.open.isEmpty() ? openSlab(size, bytes) : size.open.nextSetBit(0);
        }
        int number = size.current;
        if (number < 0) {
            return NONE;
        }
        Slab slab = Objects.requireNonNull(slabs[number]);
        int place = slab.taken.nextClearBit(slab.firstFree);
        slab.taken.set(place);
        slab.firstFree = place + 1;
        if (++slab.takenCount == (1 << slabShift) / bytes) {
            size.open.clear(number);
            size.current = -1;
        }
        usedBytes += bytes;
        count++;
        return (int) ((((long) number << slabShift) + (long) place * bytes) >> UNIT_SHIFT);
    }

    private int openSlab(Size size, int bytes) {
        if (takenSlabCount >= mostSlabs) {
            return -1;
        }
        int number = takenSlabs.nextClearBit(0);
        if (!region.growTo((number + 1L) << slabShift)) {
            mostSlabs = number;
            return -1;
        }
        return openSlab(number, size, bytes);
    }

    private int openSlab(int number, Size size, int bytes) {
        touchedSlabs.set(number);
        takenSlabs.set(number);
        takenSlabCount++;
        slabs[number] = new Slab();
        cellBytes[number] = bytes;
        size.open.set(number);
        return number;
    }

    private Size size(int bytes) {
        Size size = sizes[bytes >> UNIT_SHIFT];
        if (size == null) {
            size = new Size();
            sizes[bytes >> UNIT_SHIFT] = size;
        }
        return size;
    }

    /** Sizes rise by a unit, and then by an eighth. */
    private static int roundUp(int length) {
        int step = Math.max(1 << UNIT_SHIFT, Integer.highestOneBit(length) / 8);
        return (length + step - 1) & -step;
    }

    private int slabOf(int cell) {
        return (int) (offsetOf(cell) >>> slabShift);
    }

    static int cellAt(long offset) {
        return (int) (offset >>> UNIT_SHIFT);
    }

    static long offsetOf(int cell) {
        return Integer.toUnsignedLong(cell) << UNIT_SHIFT;
    }
}
