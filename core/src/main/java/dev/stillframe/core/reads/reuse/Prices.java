package dev.stillframe.core.reads.reuse;

/**
 * About how many nanoseconds each kind of work takes, by the counts in journal/engine-instructions.md. Only their ratios matter. A clock
 * would cost more than most calls, and no seed of the simulator could be replayed.
 */
public final class Prices {
    public static final int CALL = 100;
    public static final int LOOKUP = 150;

    /** Beyond that, to write and hash a key that has no word, and to search the leaf that the hash leads to. */
    public static final int LONG_KEY = 400;
    /** Beyond its {@link #LOOKUP}, and its rows' bytes, which count 1 each. */
    public static final int SCAN = 800;

    public static final int STEPS_PER_NANO = 2;
    /** To look for a result in vain. */
    public static final int MISS = 200;

    /** To note a call among the {@link SeenCalls}. */
    public static final int FIRST_SIGHT = 80;

    private static final int FIND = 420;
    private static final int KEEP = 500;
    private static final int MARK = 8;

    private Prices() {}

    /** To find a result, check it, and hand it over. JSON that is found need not be written, so that is taken off. */
    public static long ofFinding(Form form, int marks, int resultBytes) {
        return FIND + (long) MARK * marks + (form == Form.JSON ? -resultBytes / 2 : resultBytes);
    }

    /** To note a result's rows, encode it and store it, which also pushes out other results. JSON is only copied. */
    public static long ofKeeping(Form form, int marks, int resultBytes) {
        return KEEP + 6L * MARK * marks + (form == Form.JSON ? resultBytes / 2 : 2L * resultBytes);
    }
}
