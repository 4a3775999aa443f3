package dev.stillframe.bench.live;

/** What happens when, in seconds from the end of the warm-up. The workload plays throughout, and each measured part lasts {@code seconds}. */
record Timetable(int seconds) {
    static final int OPENING_S = 5;
    static final int SETTLING_S = 4;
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

    Part polling() {
        return new Part(0, seconds);
    }

    /** The workload alone. It lies between the two that are compared with it. */
    Part bare() {
        return polling().then(1, seconds);
    }

    Part watching() {
        return bare().then(OPENING_S + SETTLING_S, seconds);
    }

    /** Other watches are open, which all depend on a row that changes. */
    Part hot() {
        return watching().then(1 + OPENING_S + SETTLING_S, HOT_CHANGES * HOT_GAP_S);
    }
}
