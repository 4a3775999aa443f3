package dev.stillframe.core.reads.store;

/**
 * Cache lines of the store that one thread is about to read. Java has no prefetch, but the processor overlaps the misses
 * of a loop that does nothing but load.
 */
final class Lines {
    private static final int LINE_BYTES = 64;
    private static final int MOST_LINES = 512;

    /** The processor fetches the rest of a longer stretch ahead by itself. */
    private static final int MOST_STRETCH_LINES = 10;

    private final Cells cells;
    private final long[] offsets = new long[MOST_LINES + MOST_STRETCH_LINES];
    private int count;

    Lines(Cells cells) {
        this.cells = cells;
    }

    void add(long offset) {
        offsets[count++] = offset;
        if (count >= MOST_LINES) {
            load();
        }
    }

    /** The stretch need not lie inside the store. */
    void add(long offset, int length) {
        long first = offset & -LINE_BYTES;
        int lines = Math.min(((int) (offset - first) + length + LINE_BYTES - 1) / LINE_BYTES, MOST_STRETCH_LINES);
        offsets[count] = first;
        offsets[count + 1] = first + LINE_BYTES;
        for (int line = 2; line < lines; line++) {
            offsets[count + line] = first + (long) line * LINE_BYTES;
        }
        count += lines;
        if (count >= MOST_LINES) {
            load();
        }
    }

    void addCell(int cell) {
        add(Cells.offsetOf(cell), cells.sizeOf(cell));
    }

    void load() {
        if (count > 0) {
            // The sum is kept, or the compiler would leave the loads out.
            offsets[0] = cells.touch(offsets, count);
            count = 0;
        }
    }
}
