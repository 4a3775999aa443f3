package dev.stillframe.server.users;

import java.util.concurrent.atomic.AtomicLong;

/** A token bucket, kept as the time by which all that it has let through is paid for. Any thread may use it. */
final class Pace {
    /** How far ahead it may spend. One that has been left alone for so long is as good as new. */
    static final long BURST_NANOS = 2_000_000_000L;

    private final AtomicLong paidAt;

    Pace(long nowNanos) {
        paidAt = new AtomicLong(nowNanos);
    }

    /** Spends only if there is something left, so being refused costs nothing. */
    boolean trySpend(long costNanos, long nowNanos) {
        return hasCredit(
                paidAt.getAndUpdate(at -> hasCredit(at, nowNanos) ? after(at, costNanos, nowNanos) : at), nowNanos);
    }

    boolean hasCredit(long nowNanos) {
        return hasCredit(paidAt.get(), nowNanos);
    }

    private static boolean hasCredit(long paidAt, long nowNanos) {
        return paidAt - nowNanos < BURST_NANOS;
    }

    private static long after(long paidAt, long costNanos, long nowNanos) {
        return nowNanos + Math.max(paidAt - nowNanos, 0) + costNanos;
    }
}
