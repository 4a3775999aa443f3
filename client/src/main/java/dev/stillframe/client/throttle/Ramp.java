package dev.stillframe.client.throttle;

/**
 * Gives a reader that has been away its share of the calls by degrees. It has probably restarted, and real calls reach code that its
 * rehearsal could not. One thread at a time may use it.
 */
public final class Ramp {
    /** No process restarts so quickly. */
    private static final long LEAST_ABSENCE_NANOS = 2_000_000_000;

    private static final long DOUBLING_NANOS = 1_500_000_000;
    private static final int DOUBLINGS = 4;

    private boolean away;
    private boolean rising;
    private long sinceNanos;
    private long awaySinceNanos;
    private double credit;

    /** Hears that no connection to it could be made or kept. */
    public void lost(long nowNanos) {
        awaySinceNanos = away ? awaySinceNanos : nowNanos;
        away = true;
    }

    /** Hears that it takes calls. */
    public void found(long nowNanos) {
        if (away && nowNanos - awaySinceNanos >= LEAST_ABSENCE_NANOS) {
            rising = true;
            sinceNanos = nowNanos;
        }
        away = false;
    }

    public boolean isRising(long nowNanos) {
        rising &= nowNanos - sinceNanos < DOUBLINGS * DOUBLING_NANOS;
        return rising;
    }

    /** Whether a call whose turn falls on it should go there, if another reader could take it. */
    public boolean admits(long nowNanos) {
        if (!isRising(nowNanos)) {
            return true;
        }
        credit += Math.pow(2, (double) (nowNanos - sinceNanos) / DOUBLING_NANOS - DOUBLINGS);
        boolean admitted = credit >= 1;
        credit -= admitted ? 1 : 0;
        return admitted;
    }
}
