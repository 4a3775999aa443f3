package dev.stillframe.server;

import dev.stillframe.core.runtime.host.Worker.Job;
import dev.stillframe.core.sandbox.LargeRuns;
import dev.stillframe.core.sandbox.ServiceThread;
import dev.stillframe.server.lane.ThreadClock;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seat's worker that runs updates, on the node's own thread or its {@link ServiceCrew}. The replica can give up on its job. */
final class ServiceRunner {
    final InlineWorker worker;

    private final ServiceCrew crew;
    private final Stalls stalls;
    private final LargeRuns largeRuns;
    private ServiceCrew.@Nullable Task task;

    ServiceRunner(
            ServiceCrew crew,
            Executor loop,
            Stalls stalls,
            Standby standby,
            BooleanSupplier atEase,
            LargeRuns largeRuns) {
        this.crew = crew;
        this.largeRuns = largeRuns;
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
        task = crew.submit(
                job,
                result -> {
                    task = null;
                    done.accept(result);
                },
                worker.usualNanos());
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

    /** Drops the present job, which will never be heard of again. */
    void abandon() {
        ServiceThread thread = task == null ? worker.borrowed() : crew.drop(task);
        task = null;
        if (thread != null) {
            thread.abandon();
            stalls.add(thread, System.nanoTime());
        }
        worker.abandoned();
    }

    private @Nullable ServiceThread thread() {
        return task == null ? worker.borrowed() : task.thread();
    }
}
