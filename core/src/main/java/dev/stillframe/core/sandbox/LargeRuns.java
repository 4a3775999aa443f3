package dev.stillframe.core.sandbox;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Bounds how many runs take much of one heap at once. A run that grows large waits for a place, in order of arrival, and keeps it to
 * its end. Waiting changes no count, and so no outcome. Any thread may use this.
 */
public final class LargeRuns {
    /** No run counts as large. */
    public static final LargeRuns UNBOUNDED = new LargeRuns(Long.MAX_VALUE, 1);

    private final long smallBytes;
    private final Semaphore places;

    /** A run is large once it has allocated more than {@code smallBytes}, or has been given values that take more. */
    public LargeRuns(long smallBytes, int places) {
        this.smallBytes = smallBytes;
        this.places = new Semaphore(places, true);
    }

    /** Applies to the calling thread's runs from now on, in the place of any other. It must be a thread that can afford to wait. */
    public void governThisThread() {
        Meter.current().ticket = new Ticket();
    }

    /** One thread's way to a place. */
    final class Ticket {
        final long smallBytes = LargeRuns.this.smallBytes;
        private final AtomicBoolean hasPlace = new AtomicBoolean();

        /** On its own thread. */
        void awaitPlace() {
            if (!hasPlace.get()) {
                places.acquireUninterruptibly();
                hasPlace.set(true);
            }
        }

        void leave() {
            if (hasPlace.get() && hasPlace.getAndSet(false)) {
                places.release();
            }
        }
    }
}
