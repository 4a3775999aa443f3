package dev.stillframe.core.reads.store;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Divides a {@link Region} into cells, one for each leaf. A slab holds cells of one size, and goes back to the common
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
    static final int USUAL_SLACK_BYTES = 8;
    static final int TOUCHED_LINES = 10;

    private static final int UNIT_SHIFT = 4;
    private static final int LEAST_SLAB_BYTES = 4 << 10;
    private static final int MOST_SLAB_BYTES = 4 * LARGEST_BYTES;
    private static final int LINE_BYTES = 64;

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

    private final Region region;
    private final int slabShift;
    private final int mostCellBytes;
    private final int[] cellBytes;
    private final @Nullable Slab[] slabs;
    private final @Nullable Size[] sizes;
    private final BitSet takenSlabs = new BitSet();
    private final BitSet touchedSlabs = new BitSet();
    private int takenSlabCount;
    private int mostSlabs;
    private long usedBytes;
    private long count;
    private boolean freed;
    private final AtomicInteger generation = new AtomicInteger();

    Cells(long bytes) {
        int slabBytes = Integer.highestOneBit(Math.clamp(bytes / 512, LEAST_SLAB_BYTES, MOST_SLAB_BYTES));
        this.slabShift = Integer.numberOfTrailingZeros(slabBytes);
        this.mostCellBytes = Math.max(LEAST_SLAB_BYTES, slabBytes / 4);
        this.cellBytes = new int[(int) (Math.clamp(bytes, 2L * slabBytes, MOST_BYTES) >> slabShift)];
        this.slabs = new Slab[cellBytes.length];
        this.sizes = new Size[(mostCellBytes >> UNIT_SHIFT) + 1];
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

    int sizeOf(int cell) {
        return cellBytes[slabOf(cell)];
    }

    /** Copies a cell, which may have been freed, to the start of a buffer of {@link #mostCellBytes}. */
    void read(int cell, byte[] into) {
        MemorySegment memory = region.memory();
        long offset = offsetOf(cell);
        int length = (int) Math.min(sizeOf(cell), memory.byteSize() - offset);
        MemorySegment.copy(memory, ValueLayout.JAVA_BYTE, offset, into, 0, length);
    }

    /**
     * Loads the first lines of some cells into the processor's cache. The result means nothing. The loop that loads does
     * nothing else, so that as many misses as can be are under way at once.
     *
     * @param lines room for {@link #TOUCHED_LINES} offsets of each cell
     */
    int touch(int[] touched, int count, long[] lines) {
        MemorySegment memory = region.memory();
        int lineCount = 0;
        for (int i = 0; i < count; i++) {
            long offset = offsetOf(touched[i]);
            long last = Math.min(offset + Math.max(1, sizeOf(touched[i])), memory.byteSize()) - 1;
            for (int line = 0; line < TOUCHED_LINES; line++) {
                lines[lineCount + line] = (offset & -LINE_BYTES) + (long) line * LINE_BYTES;
            }
            lineCount += (int) Math.min(last / LINE_BYTES - offset / LINE_BYTES + 1, TOUCHED_LINES);
        }
        int sum = 0;
        for (int line = 0; line < lineCount; line++) {
            sum += memory.get(ValueLayout.JAVA_BYTE, lines[line]);
        }
        return sum;
    }

    /** Stores some bytes, and returns their cell, or {@link #NONE} if there is no room. */
    int write(byte[] bytes, int offset, int length) {
        int cell = length > mostCellBytes ? NONE : allocate(roundUp(length));
        if (cell != NONE) {
            MemorySegment.copy(bytes, offset, region.memory(), ValueLayout.JAVA_BYTE, offsetOf(cell), length);
        }
        return cell;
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
        size.open.set(number, --slab.takenCount > 0);
        if (slab.takenCount == 0) {
            size.current = size.current == number ? -1 : size.current;
            slabs[number] = null;
            takenSlabs.clear(number);
            takenSlabCount--;
        }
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
        touchedSlabs.set(number);
        region.growTo((number + 1L) << slabShift);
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

    private static long offsetOf(int cell) {
        return Integer.toUnsignedLong(cell) << UNIT_SHIFT;
    }
}
