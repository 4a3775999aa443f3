package dev.stillframe.client;

import java.util.function.LongSupplier;

/**
 * How long a client's reads usually take, and how many extra attempts it may make. Those are a small share of its
 * answers, so that a cluster which is slow or overloaded gets little more than it was first asked.
 */
final class Pace {
    private static final double MOST_SAVED = 100;
    private static final double EARNED_PER_ANSWER = 0.1;
    private static final double EARNED_PER_SECOND = 20;
    private static final long LEAST_HEDGE_MS = 50;
    private static final int MEMORY = 32;

    private final LongSupplier nanoClock;
    private final boolean queues;
    private double saved = MOST_SAVED;
    private long countedAt;

    /** It starts high, since a client's first calls also open connections. */
    private double usualMs = 100;

    Pace(LongSupplier nanoClock) {
        this(nanoClock, false);
    }

    private Pace(LongSupplier nanoClock, boolean queues) {
        this.nanoClock = nanoClock;
        this.queues = queues;
        this.countedAt = nanoClock.getAsLong();
    }

    /** For a load or a follower. It has few calls under way, and one refusal would end it. */
    static Pace ofJob() {
        return new Pace(System::nanoTime, true);
    }

    /** Whether a call that finds no extra attempt left waits for one. */
    boolean queues() {
        return queues;
    }

    synchronized void answered() {
        saved = Math.min(MOST_SAVED, saved + EARNED_PER_ANSWER);
    }

    synchronized void readTook(long ms) {
        usualMs += (ms - usualMs) / MEMORY;
    }

    /** How long a read waits for one node before it asks another too. */
    synchronized long hedgeMs() {
        return Math.max(LEAST_HEDGE_MS, (long) (4 * usualMs));
    }

    /** Takes one extra attempt, if any is left. */
    synchronized boolean spend() {
        long now = nanoClock.getAsLong();
        saved = Math.min(MOST_SAVED, saved + (now - countedAt) / 1e9 * EARNED_PER_SECOND);
        countedAt = now;
        boolean affordable = saved >= 1;
        saved -= affordable ? 1 : 0;
        return affordable;
    }
}
