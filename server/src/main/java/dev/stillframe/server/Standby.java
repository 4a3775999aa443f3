package dev.stillframe.server;

import dev.stillframe.cluster.Linux;
import dev.stillframe.core.sandbox.ServiceThread;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the replica's thread be kept from its turns for a moment. A second thread sleeps meanwhile, and takes the replica over
 * if the moment lasts. The first then stands by in its turn, once it is free. So a stalled disk or a long update stops a
 * thread, and never the replica.
 */
final class Standby {
    /** How long the moment is. */
    static final long LIMIT_NANOS = 4_000_000;

    private static final Logger LOG = LoggerFactory.getLogger(Standby.class);

    /** Linking the timer is dear, so a node that is starting does without. */
    private static final int REQUESTS_BEFORE_START = 100;

    private final BooleanSupplier duty;

    /** The replica's thread, while it is kept. Whichever thread takes it out has the replica, and sees all its writes. */
    private final AtomicReference<@Nullable Thread> blocked = new AtomicReference<>();

    /** The threads that wait for the alarm. Around a takeover, the two may change it in either order. */
    private final AtomicInteger waiting = new AtomicInteger();

    private volatile @Nullable Alarm alarm;
    private long requests;

    /** {@code duty} takes the replica over and runs it. It returns true when that has stopped, and false once relieved. */
    Standby(BooleanSupplier duty) {
        this.duty = duty;
    }

    /** Starts a thread of the kind that may have the replica. */
    static void startThread(Runnable life) {
        new ServiceThread("node", () -> FastThreadLocalThread.runWithFastThreadLocal(life)).start();
    }

    /** For the replica's first thread. */
    void serve() {
        while (!duty.getAsBoolean() && !((ServiceThread) Thread.currentThread()).isAbandoned()) {
            awaitDuty();
        }
    }

    /** Returns whether a thread stands by. */
    boolean request() {
        if (++requests == REQUESTS_BEFORE_START && Linux.isHere()) {
            recruit();
        }
        return waiting.get() > 0;
    }

    /** Starts a second thread, at first and whenever one has been abandoned. */
    void recruit() {
        startThread(() -> {
            try {
                if (alarm == null) {
                    alarm = new Alarm(LIMIT_NANOS);
                }
            } catch (IOException e) {
                LOG.warn("every job goes to a worker's thread", e);
                return;
            }
            awaitDuty();
            serve();
        });
    }

    /** It must follow a {@link #request}. After false the caller has been relieved, and may touch nothing of the replica's. */
    boolean block(Runnable work) {
        Alarm own = Objects.requireNonNull(alarm);
        Thread self = Thread.currentThread();
        blocked.set(self);
        own.set();
        work.run();
        boolean kept = blocked.compareAndSet(self, null);
        if (kept) {
            own.clear();
        }
        return kept;
    }

    private void awaitDuty() {
        Alarm own = Objects.requireNonNull(alarm);
        waiting.incrementAndGet();
        do {
            own.await();
        } while (blocked.getAndSet(null) == null);
        waiting.decrementAndGet();
    }
}
