package dev.stillframe.core.reads.store;

/**
 * Where one thread last found the leaf of a short key. It saves a lookup the way down, when its row was prefetched or has
 * just been read. It holds for the frames that were sealed then, until memory is reused.
 */
final class Hint {
    /** Keys up to this long are told apart by their table, their word and their length. */
    private static final int MOST_KEY_BYTES = 2 * Long.BYTES;

    int cell;
    boolean whole;

    /** Its place among the rows that wait to be prefetched, or -1. */
    int row;

    private long table;
    private long word;
    private int group;
    private int length;
    private int generation;
    private long oldest;
    private long newest;

    /** The generation and the window were taken, in that order, before the index. The cell is yet to be set. */
    void begin(int group, long table, long word, int length, int generation, Window window, Index index) {
        this.group = group;
        this.table = table;
        this.word = word;
        this.length = length > MOST_KEY_BYTES ? -1 : length;
        this.generation = generation;
        this.oldest = window.oldest();
        this.newest = window.newest();
        this.whole = index.whole;
        this.cell = Cells.NONE;
        this.row = -1;
    }

    boolean holds(int group, long table, long word, int length, int generation, long frame) {
        long differences = (this.table ^ table)
                | (this.word ^ word)
                | (this.group ^ group)
                | (this.length ^ length)
                | (this.generation ^ generation);
        return differences == 0 && frame >= oldest && frame <= newest && cell != Cells.NONE;
    }
}
