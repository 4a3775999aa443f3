package dev.stillframe.server;

import dev.stillframe.core.runtime.host.Worker.Job;
import dev.stillframe.core.sandbox.LargeRuns;
import dev.stillframe.core.sandbox.ServiceThread;
import dev.stillframe.server.lane.ThreadClock;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The worker that runs updates. The replica can give up on its job, and the next then gets another thread. */
final class ServiceRunner {
    final InlineWorker worker;

    private final Executor loop;
    private final Stalls stalls;
    private final LargeRuns largeRuns;
    private @Nullable Runner runner;

    ServiceRunner(Executor loop, Stalls stalls, Standby standby, BooleanSupplier atEase, LargeRuns largeRuns) {
        this.largeRuns = largeRuns;
        this.loop = loop;
        this.stalls = stalls;
        this.worker = new InlineWorker(this::submit, loop, standby, atEase);
    }

    /** The node's own thread may wait for a large run's place only inside a job, where a standby relieves it. */
    <T> void submitGoverned(Job<T> job, Consumer<T> done) {
        worker.submit(
                () -> {
                    largeRuns.governThisThread();
                    try {
                        return job.run();
                    } finally {
                        LargeRuns.UNBOUNDED.governThisThread();
                    }
                },
                done);
    }

    private <T> void submit(Job<T> job, Consumer<T> done) {
        if (runner == null) {
            runner = new Runner();
            runner.thread.start();
        }
        runner.submit(job, done);
    }

    /** The processor time that the present job's thread has used. */
    long cpuMicros() {
        ServiceThread thread = thread();
        return thread == null ? 0 : ThreadClock.cpuNanos(thread) / 1000;
    }

    /** What that thread has really allocated. */
    long allocatedBytes() {
        ServiceThread thread = thread();
        return thread == null ? 0 : ThreadClock.allocatedBytes(thread);
    }

    /** Drops the running job, which will never be heard of again. */
    void abandon() {
        ServiceThread thread = thread();
        if (thread == null) {
            return;
        }
        thread.abandon();
        stalls.add(thread, System.nanoTime());
        if (runner != null && thread.equals(runner.thread)) {
            runner.jobs.add(() -> {});
            runner = null;
        }
        worker.abandoned();
    }

    private @Nullable ServiceThread thread() {
        return worker.borrowed() != null || runner == null ? worker.borrowed() : runner.thread;
    }

    private final class Runner {
        final BlockingQueue<Runnable> jobs = new LinkedBlockingQueue<>();
        final ServiceThread thread = new ServiceThread("service", this::work);

        <T> void submit(Job<T> job, Consumer<T> done) {
            jobs.add(() -> {
                try {
                    T result = job.run();
                    loop.execute(() -> Halt.onFailure(() -> {
                        if (!thread.isAbandoned()) {
                            done.accept(result);
                        }
                    }));
                } catch (Throwable failure) {
                    if (!thread.isAbandoned()) {
                        Halt.because(failure);
                    }
                }
            });
        }

        private void work() {
            try {
                while (!thread.isAbandoned()) {
                    jobs.take().run();
                }
            } catch (InterruptedException e) {
                Halt.because(e);
            }
        }
    }
}
