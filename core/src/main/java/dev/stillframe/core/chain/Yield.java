package dev.stillframe.core.chain;

/** Whether one method's {@link Results} repay the search for them. Those of most methods never can, and cost little. */
final class Yield {
    private static final int MOST_SKIPS = 1 << 10;

    /** How many results may be kept in vain. A large table's worth, since few are reused until many have been kept. */
    private static final int MOST_CREDIT = 1 << 18;

    /** For how many calls a method that has used up its credit is left alone. */
    private static final int REST_CALLS = 16 * MOST_CREDIT;

    /** Stands for the method, of one release, in its results' keys. */
    final long id;

    private long credit = MOST_CREDIT;
    private int skips;
    private int nextSkips;

    Yield(long id) {
        this.id = id;
    }

    /** Whether to look for this call's result. */
    boolean takeTry() {
        if (skips == 0) {
            return true;
        }
        skips--;
        return false;
    }

    /** Hears that a result was not worth keeping. Each such result in a row doubles the pause. */
    void refused() {
        skips = Math.max(skips, nextSkips);
        nextSkips = Math.min(MOST_SKIPS, 2 * nextSkips + 1);
    }

    /** Keeping a result costs about as much as a call. */
    void kept() {
        nextSkips = 0;
        if (--credit == 0) {
            credit = MOST_CREDIT;
            skips = REST_CALLS;
        }
    }

    /** Hears that a result took the place of work that is worth so many calls. Finding it cost one. */
    void saved(long work) {
        nextSkips = 0;
        credit = Math.min(MOST_CREDIT, credit + work - 1);
    }
}
