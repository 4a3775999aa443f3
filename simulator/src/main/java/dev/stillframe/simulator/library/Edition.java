package dev.stillframe.simulator.library;

/** What tells the jars of {@link Library} apart. */
public enum Edition {
    FIRST,
    /** Its indexes have other names, one has another function, and neither is unique. */
    RENAMED,
    /** Its indexes have the first's names, but the function of one differs for books on {@link Books#RARE_SHELF}. */
    ALTERED;

    /** Each jar has its own constant here. */
    public static final class Own {
        private Own() {}

        static int ordinal() {
            return 0;
        }
    }
}
