package dev.stillframe.server;

import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.runtime.host.Worker;
import dev.stillframe.core.sandbox.ServiceThread;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A worker that is given one job at a time. Handing a job to a thread and back costs as much as a quick job does. So while
 * jobs are quick and the replica has time to spare, its own thread runs them, between two turns and with a {@link Standby}.
 */
final class InlineWorker implements Worker {
    private static final long QUICK_NANOS = Standby.LIMIT_NANOS * 3 / 4;
    private static final int QUICK_IN_A_ROW = 4;

    private final class Task<T> implements Job<Task<T>> {
        private final Job<T> job;
        private final Consumer<T> done;
        private @Nullable T result;
        private long tookNanos;

        Task(Job<T> job, Consumer<T> done) {
            this.job = job;
            this.done = done;
        }

        @Override
        public Task<T> run() throws IOException {
            long began = System.nanoTime();
            result = DiskWaits.allowed(job::run);
            tookNanos = System.nanoTime() - began;
            return this;
        }

        void finish() {
            borrowed = null;
            usualNanos += (Math.min(tookNanos, Standby.LIMIT_NANOS) - usualNanos) / 4;
            quickInARow = tookNanos < QUICK_NANOS ? Math.min(quickInARow + 1, QUICK_IN_A_ROW) : 0;
            done.accept(Objects.requireNonNull(result));
        }
    }

    private final Worker elsewhere;
    private final Executor loop;
    private final Standby standby;
    private final BooleanSupplier atEase;
    private @Nullable Task<?> kept;
    private @Nullable ServiceThread borrowed;
    private int quickInARow;
    private long usualNanos;
    private boolean waitsForDisk;

    InlineWorker(Worker elsewhere, Executor loop, Standby standby, BooleanSupplier atEase) {
        this.elsewhere = elsewhere;
        this.loop = loop;
        this.standby = standby;
        this.atEase = atEase;
    }

    @Override
    public <T> void submit(Job<T> job, Consumer<T> done) {
        var task = new Task<>(job, done);
        if (quickInARow == QUICK_IN_A_ROW && !waitsForDisk && atEase.getAsBoolean() && standby.request()) {
            kept = task;
        } else {
            elsewhere.submit(task, Task::finish);
        }
    }

    /** A job that may wait for a page goes elsewhere, however quick the last ones were. */
    void expectDiskWaits(boolean expected) {
        waitsForDisk = expected;
    }

    /** What its jobs have taken of late. */
    long usualNanos() {
        return usualNanos;
    }

    /** Sends a job that it has kept elsewhere after all. */
    void passOn() {
        Task<?> task = kept;
        kept = null;
        if (task != null) {
            elsewhere.submit(task::run, _ -> task.finish());
        }
    }

    /** Whether a job waits for {@link #runKept}. */
    boolean hasKept() {
        return kept != null;
    }

    /** Call it after the turn's batches have left. Returns false if it took so long that the caller has been relieved. */
    boolean runKept() {
        Task<?> task = Objects.requireNonNull(kept);
        if (!standby.request()) {
            // Another worker's job has taken the second thread meanwhile.
            passOn();
            return true;
        }
        kept = null;
        var thread = (ServiceThread) Thread.currentThread();
        borrowed = thread;
        if (standby.block(() -> runOn(thread, task))) {
            task.finish();
            return true;
        }
        // Until the replica has heard, it may still give this thread up, which must then not stand by.
        CompletableFuture.runAsync(
                        () -> Halt.onFailure(() -> {
                            if (!thread.isAbandoned()) {
                                task.finish();
                            }
                        }),
                        loop)
                .join();
        return false;
    }

    /** The thread that was relieved while it ran the present job, if there is one. */
    @Nullable
    ServiceThread borrowed() {
        return borrowed;
    }

    /** Hears that the present job's thread has been abandoned. */
    void abandoned() {
        quickInARow = 0;
        kept = null;
        if (borrowed != null) {
            borrowed = null;
            standby.recruit();
        }
    }

    private static void runOn(ServiceThread thread, Task<?> task) {
        try {
            var _ = task.run();
        } catch (Throwable failure) {
            if (!thread.isAbandoned()) {
                Halt.because(failure);
            }
        }
    }
}
