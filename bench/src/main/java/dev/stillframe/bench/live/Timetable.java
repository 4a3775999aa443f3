package dev.stillframe.bench.live;

/** What happens when, in seconds from the end of the warm-up. The workload plays throughout, and each measured part lasts {@code seconds}. */
record Timetable(int seconds) {
    /** For watches to open or close, or for polling to get going. */
    static final int CHANGEOVER_S = 3;

    static final int HOT_CHANGES = 3;
    static final int HOT_GAP_S = 3;

    /** From one second up to another. */
    record Part(int from, int to) {
        boolean has(long micros) {
            return micros >= from * 1_000_000L && micros < to * 1_000_000L;
        }

        Part then(int gapS, int lengthS) {
            return new Part(to + gapS, to + gapS + lengthS);
        }
    }

    Part watching() {
        return new Part(0, seconds);
    }

    /** Other watches are open, which all depend on a row that changes. */
    Part hot() {
        return watching().then(3 * CHANGEOVER_S, HOT_CHANGES * HOT_GAP_S);
    }

    /** The workload alone. */
    Part bare() {
        return hot().then(CHANGEOVER_S, seconds);
    }

    Part polling() {
        return bare().then(CHANGEOVER_S, seconds);
    }
}
