package dev.stillframe.core.updates.propose;

/** The rounds of calls that one {@link Trial} has made, each after the answers to the last. */
final class Rounds {
    /** A round that takes this share of all the time was held up by something. */
    private static final int SLOW_SHARE = 10;

    private final long slowMicros;
    private long lastAt;
    private boolean heldUp;
    private int ofThisTry;
    private int most;

    Rounds(long now, long deadlineAt) {
        this.slowMicros = (deadlineAt - now) / SLOW_SHARE;
        this.lastAt = now;
    }

    void beginTry() {
        ofThisTry = 0;
    }

    void add(long now) {
        heldUp |= now - lastAt > slowMicros;
        lastAt = now;
        most = Math.max(most, ++ofThisTry);
    }

    /** How many its longest try made, or 0 if any was held up. */
    int unhindered(long now) {
        return heldUp || now - lastAt > slowMicros ? 0 : most;
    }
}
