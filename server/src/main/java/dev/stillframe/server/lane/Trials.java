package dev.stillframe.server.lane;

/**
 * Tells whether a lane's callers wait for each reply before they call again, so that a gathering would lower their rate. Now and then
 * the lane does the opposite of what it usually does, and compares the two rates (journal/shared-connections.md).
 */
final class Trials {
    /** The last two spans of each round are its trial. The first after any change has the old rule's backlog, and is not counted. */
    private static final int SPANS_PER_ROUND = 20;

    /** A trial without gathering is dear, so there are fewer while all have said that it gains nothing. */
    private static final int SPANS_PER_CALM_ROUND = 4 * SPANS_PER_ROUND;

    /** Chance seldom makes this much difference. */
    private static final double FASTER = 1.15;

    private static final int MOST_VOTES = 3;

    private int span;
    private double usualRate;

    /** Above 0 while the callers are taken to wait. */
    private int votes = 1;

    /** Hears the reads of a span that has just ended, and returns whether the next may gather. */
    boolean mayGather(long reads, long spanNanos) {
        double rate = (double) reads / (double) spanNanos;
        int spans = votes == -MOST_VOTES ? SPANS_PER_CALM_ROUND : SPANS_PER_ROUND;
        span = (span + 1) % spans;
        if (span == spans - 2) {
            usualRate = rate;
        } else if (span == 0 && rate > 0 && usualRate > 0) {
            boolean fasterWithout = votes > 0 ? usualRate > FASTER * rate : rate > FASTER * usualRate;
            votes = Math.clamp(votes + (fasterWithout ? 1 : -1), -MOST_VOTES, MOST_VOTES);
        }
        return (votes > 0) == (span >= spans - 2);
    }
}
