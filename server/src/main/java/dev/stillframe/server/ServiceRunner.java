package dev.stillframe.server;

import dev.stillframe.core.runtime.host.Worker;
import dev.stillframe.core.sandbox.ServiceThread;
import dev.stillframe.server.lane.ThreadClock;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The worker that runs updates. The replica can give up on it, and the next job then gets a new thread. */
final class ServiceRunner implements Worker {
    private final Executor loop;
    private final Stalls stalls;
    private @Nullable Runner runner;

    ServiceRunner(Executor loop, Stalls stalls) {
        this.loop = loop;
        this.stalls = stalls;
    }

    @Override
    public <T> void submit(Job<T> job, Consumer<T> done) {
        if (runner == null) {
            runner = new Runner();
            runner.thread.start();
        }
        runner.submit(job, done);
    }

    /** The processor time that the current thread has used. */
    long cpuMicros() {
        return runner == null ? 0 : ThreadClock.cpuNanos(runner.thread) / 1000;
    }

    /** Drops the running job and those behind it. None of them will be heard of again. */
    void abandon() {
        if (runner != null) {
            runner.thread.abandon();
            runner.jobs.clear();
            runner.jobs.add(() -> {});
            stalls.add(runner.thread, System.nanoTime());
            runner = null;
        }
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
