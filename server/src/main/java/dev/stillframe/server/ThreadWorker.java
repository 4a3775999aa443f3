package dev.stillframe.server;

import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.runtime.host.Worker;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;

/** A worker with a thread of its own. The replica bounds its queue, by waiting for jobs before it submits more. */
final class ThreadWorker implements Worker {
    private final Executor thread;
    private final Executor loop;

    ThreadWorker(String name, Executor loop) {
        this(name, 1, loop);
    }

    /** With several threads, jobs may end in any order. */
    ThreadWorker(String name, int threads, Executor loop) {
        this(Executors.newFixedThreadPool(threads, named(name)), loop);
    }

    private ThreadWorker(Executor thread, Executor loop) {
        this.thread = thread;
        this.loop = loop;
    }

    /** One whose jobs never wait for each other. */
    static ThreadWorker unqueued(String name, Executor loop) {
        return new ThreadWorker(Executors.newCachedThreadPool(named(name)), loop);
    }

    static ThreadFactory named(String name) {
        return Thread.ofPlatform()
                .name(name)
                .daemon()
                .stackSize(NodeLoop.STACK_BYTES)
                .factory();
    }

    @Override
    public <T> void submit(Job<T> job, Consumer<T> done) {
        thread.execute(() -> {
            try {
                T result = DiskWaits.allowed(job::run);
                loop.execute(() -> Halt.onFailure(() -> done.accept(result)));
            } catch (Throwable failure) {
                Halt.because(failure);
            }
        });
    }
}
