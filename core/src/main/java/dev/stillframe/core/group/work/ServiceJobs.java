package dev.stillframe.core.group.work;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.thread.Owner;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The jobs of a node's service worker, one at a time and in order. Owned by the replica's thread, which watches them. */
public final class ServiceJobs {
    private static final Logger LOG = LoggerFactory.getLogger(ServiceJobs.class);
    private static final long WATCH_MICROS = 50_000;

    /** From here on a run is a suspect. Filling even a small heap takes longer. */
    private static final long SUSPECT_MICROS = 150_000;

    /**
     * A shared node looks this often, and suspects a run that it has seen four times. That is by the clock, since one vast allocation
     * uses no processor time. The JVM gives up only after a whole collection, which takes longer.
     */
    private static final long SHARED_WATCH_MICROS = 10_000;

    /** More than a run is allowed by default, and far less than fills a shared node's heap. */
    private static final long SWOLLEN_BYTES = 96 << 20;

    /** A job, and what the replica's thread does after it. Exactly one of {@link #done} and {@link #stalled} is called. */
    public interface Job<T> {
        /** Runs on the worker. */
        T run(Guard guard);

        void done(T result);

        /** The job was given up inside service code. Its subject is in {@link Quarantine} by now. */
        default void stalled() {
            throw new IllegalStateException("a job that runs no service code has stalled in some");
        }

        /** As a multiple of {@link Limit#UPDATE_CPU_MS}. */
        default int patience() {
            return 1;
        }
    }

    private final Owner owner = Owner.current();
    private final Node node;
    private final Quarantine quarantine;

    /** The first is running. Each part of a replica has one at most. */
    private final ArrayDeque<Job<?>> jobs = new ArrayDeque<>();

    private Guard guard = new Guard();
    private long lookAt;
    private Guard.@Nullable Stretch watched;
    private long watchedSinceCpuMicros;
    private long watchedSince;
    private long watchedSinceBytes;
    private long announceAt;
    private long suspect;
    private long suspectMethod;

    public ServiceJobs(Node node) {
        this.node = node;
        this.quarantine = new Quarantine(node);
    }

    public Quarantine quarantine() {
        return quarantine;
    }

    public void submit(Job<?> job) {
        owner.check();
        jobs.add(job);
        if (jobs.size() == 1) {
            start(job);
        }
    }

    public void turn() {
        quarantine.turn();
        if (!jobs.isEmpty() && node.timers().isDue(lookAt)) {
            lookAt = node.now() + (isShared() ? SHARED_WATCH_MICROS : WATCH_MICROS);
            node.timers().wakeAt(lookAt);
            look();
        }
    }

    private <T> void start(Job<T> job) {
        var own = new Guard();
        guard = own;
        lookAt = node.now() + (isShared() ? SHARED_WATCH_MICROS : WATCH_MICROS);
        node.timers().wakeAt(lookAt);
        node.host()
                .serviceWorker()
                .submit(
                        () -> runUnlessGivenUp(job, own),
                        result -> result.ifPresent(value -> {
                            node.timers().refresh();
                            acquit();
                            endThen(() -> job.done(value));
                        }));
    }

    private static <T> Optional<T> runUnlessGivenUp(Job<T> job, Guard guard) {
        try {
            return Optional.of(job.run(guard));
        } catch (Guard.GivenUp _) {
            return Optional.empty();
        }
    }

    private void endThen(Runnable callback) {
        jobs.remove();
        watched = null;
        if (!jobs.isEmpty()) {
            start(jobs.element());
        }
        callback.run();
    }

    /** Judges by processor time, since a paused or starved machine says nothing about the code. */
    private void look() {
        Guard.Stretch stretch = guard.current();
        if (stretch == null || stretch != watched) {
            acquit();
            watched = stretch;
            watchedSinceCpuMicros = node.host().serviceCpuMicros();
            watchedSinceBytes = node.host().serviceAllocatedBytes();
            watchedSince = node.now();
            return;
        }
        long usedMicros = node.host().serviceCpuMicros() - watchedSinceCpuMicros;
        if (usedMicros >= jobs.element().patience() * node.limits().micros(Limit.UPDATE_CPU_MS)) {
            giveUp(stretch);
        } else if (isShared() ? node.now() - watchedSince >= 3 * SHARED_WATCH_MICROS : usedMicros >= SUSPECT_MICROS) {
            accuse(stretch);
        }
    }

    /** A run that takes so much of the heap may have found a gap in the budget, so its method is a suspect with any argument. */
    private void accuse(Guard.Stretch stretch) {
        boolean swells = suspectMethod == 0
                && isShared()
                && node.host().serviceAllocatedBytes() - watchedSinceBytes > SWOLLEN_BYTES;
        suspectMethod = swells ? stretch.subject.methodFingerprint(stretch.catalog) : suspectMethod;
        if (suspect == 0 || swells || node.now() >= announceAt) {
            suspect = suspect != 0 ? suspect : stretch.subject.fingerprint(stretch.catalog);
            announceAt = node.now() + WATCH_MICROS;
            quarantine.announce(suspect, Suspicion.Stage.RUNNING);
            if (suspectMethod != 0) {
                quarantine.announceToNeighbours(suspectMethod, Suspicion.Stage.RUNNING);
            }
        }
    }

    private boolean isShared() {
        return node.topology().isHeld(node.self());
    }

    private void giveUp(Guard.Stretch stretch) {
        if (!guard.giveUp(stretch)) {
            return;
        }
        LOG.warn(
                "gave up a run of {} ({})",
                stretch.subject.path(),
                node.limits().describe(Limit.UPDATE_CPU_MS));
        node.counters().increment(Counter.RUNS_GIVEN_UP);
        node.host().abandonServiceWorker();
        suspect = 0;
        acquit();
        quarantine.stalled(stretch.subject.fingerprint(stretch.catalog));
        endThen(jobs.element()::stalled);
    }

    private void acquit() {
        if (suspect != 0) {
            quarantine.announce(suspect, Suspicion.Stage.ENDED);
            suspect = 0;
        }
        if (suspectMethod != 0) {
            quarantine.announceToNeighbours(suspectMethod, Suspicion.Stage.ENDED);
            suspectMethod = 0;
        }
    }
}
