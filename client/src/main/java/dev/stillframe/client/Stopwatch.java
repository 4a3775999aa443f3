package dev.stillframe.client;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Measures time, also while the machine sleeps and its monotonic clock stands still. It never goes back. */
final class Stopwatch {
    /** A wall clock that gains more than this between two readings is taken to have counted a sleep. */
    private static final long JUMP_MS = 100;

    private final LongSupplier wallMs;
    private final long beganNanos = System.nanoTime();
    private long wallLeadMs;
    private long sleptMs;

    Stopwatch() {
        this(System::currentTimeMillis);
    }

    Stopwatch(LongSupplier wallMs) {
        this.wallMs = wallMs;
        this.wallLeadMs = wallMs.getAsLong();
    }

    synchronized long elapsedMs() {
        // The wall clock is read between two others, so that a pause of this thread never looks like a sleep.
        long beforeMs = awakeMs();
        long wall = wallMs.getAsLong();
        long afterMs = awakeMs();
        long gainedMs = wall - afterMs - wallLeadMs;
        sleptMs += gainedMs > JUMP_MS ? gainedMs : 0;
        wallLeadMs = wall - beforeMs;
        return afterMs + sleptMs;
    }

    private long awakeMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beganNanos);
    }
}
