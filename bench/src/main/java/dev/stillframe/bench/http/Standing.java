package dev.stillframe.bench.http;

import dev.stillframe.client.throttle.Ramp;
import java.util.function.BooleanSupplier;

/**
 * What a client can tell about one node from its own requests. A node that keeps a quick request waiting is passed
 * over while it stays silent. One that drops connections, or is slow or refuses far more than the rest, is shunned until
 * a probe finds it ready, and for longer each time that it fails again. As in the clients, an answer makes up for a lost connection.
 */
final class Standing {
    private static final long FIRST_PAUSE_NANOS = 100_000_000L;
    private static final long LONGEST_PAUSE_NANOS = 3_200_000_000L;
    private static final long RELAPSE_NANOS = 2_000_000_000L;

    final Ramp ramp = new Ramp();

    private final Norm norm;
    private final BooleanSupplier dispensable;
    private int quickUnderWay;
    private long silentSince;
    private int missesInRow;
    private boolean shunned;
    private boolean onlyForALoss;
    private boolean probing;
    private long pauseNanos;
    private long probeAt;
    private long restoredAt;

    /** {@code dispensable} says whether the other nodes could take this one's share. */
    Standing(Norm norm, BooleanSupplier dispensable) {
        this.norm = norm;
        this.dispensable = dispensable;
    }

    boolean isShunned() {
        return shunned;
    }

    int underWay() {
        return quickUnderWay;
    }

    boolean isSilent(long now) {
        return quickUnderWay > 0 && (double) (now - silentSince) > norm.slowNanos();
    }

    void asked(Exchange exchange, long now) {
        if (exchange.isQuick() && quickUnderWay++ == 0) {
            silentSince = now;
        }
    }

    void answered(Exchange exchange, boolean served, long latencyNanos, long now) {
        silentSince = now;
        if (!exchange.isQuick()) {
            return;
        }
        quickUnderWay--;
        boolean slow = (double) latencyNanos > norm.slowNanos();
        boolean missed = !served || slow;
        if (served) {
            norm.addLatency(latencyNanos);
        }
        missesInRow = missed ? missesInRow + 1 : 0;
        boolean keepsMissing = missed && norm.isUnlikely(missesInRow);
        // As in the clients, one call that a node has kept waiting and then turned away is enough.
        if ((keepsMissing && !served) || ((keepsMissing || (slow && !served)) && dispensable.getAsBoolean())) {
            onlyForALoss = false;
            // Nor does their penalty grow for a node that is only slow.
            pauseNanos = served && !shunned ? 0 : pauseNanos;
            shun(now);
        }
        norm.addOutcome(missed);
    }

    void withdrawn(Exchange exchange) {
        if (exchange.isQuick()) {
            quickUnderWay--;
        }
    }

    void lost(Exchange exchange, long now) {
        withdrawn(exchange);
        unreachable(now);
    }

    void unreachable(long now) {
        onlyForALoss |= !shunned;
        ramp.lost(now);
        shun(now);
    }

    /** Hears that it has given a result. It is {@code needed} if the nodes in good standing could not take the load of all the shunned. */
    void succeeded(BooleanSupplier needed, long now) {
        if (shunned && (onlyForALoss || needed.getAsBoolean())) {
            restore(now);
        }
    }

    /** Whether it could take calls in the place of a reader whose share is still rising. */
    boolean canCover(long now) {
        return !shunned && missesInRow < 2 && !ramp.isRising(now);
    }

    private void restore(long now) {
        shunned = false;
        restoredAt = now;
        ramp.found(now);
    }

    private void shun(long now) {
        if (!shunned) {
            shunned = true;
            boolean relapsed = pauseNanos > 0 && now - restoredAt < RELAPSE_NANOS;
            pauseNanos = relapsed ? Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS) : FIRST_PAUSE_NANOS;
            probeAt = now + pauseNanos;
        }
    }

    boolean takeProbeTurn(long now) {
        boolean due = shunned && !probing && now - probeAt >= 0;
        probing |= due;
        return due;
    }

    void probed(boolean ready, long now) {
        probing = false;
        probeAt = now + Math.max(pauseNanos, 2 * FIRST_PAUSE_NANOS);
        if (ready) {
            restore(now);
        }
    }
}
