package dev.stillframe.server;

import dev.stillframe.core.runtime.host.Worker.Job;
import dev.stillframe.core.sandbox.ServiceThread;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The threads that run the service jobs of all of a node's seats. A wake-up costs about as much as a small block, and finds the code
 * cold. So the blocks of one tick run one after another, on as few threads as will end them soon, and the node's thread hears of them
 * together. But no job waits for others, to begin or to be heard of, beyond {@link #PATIENCE_NANOS}. For the node's thread.
 */
final class ServiceCrew {
    static final long PATIENCE_NANOS = 2_500_000;

    /** The work that is worth a thread of its own. */
    static final long SHARE_NANOS = 400_000;

    /** One job, from its submission until it is heard of or dropped. */
    final class Task {
        private final Job<Runnable> job;
        private final long expectedNanos;
        private final long overdueAt = nanos.getAsLong() + PATIENCE_NANOS;
        private volatile @Nullable ServiceThread thread;

        private Task(Job<Runnable> job, long expectedNanos) {
            this.job = job;
            this.expectedNanos = Math.clamp(expectedNanos, 1, SHARE_NANOS);
        }

        /** Null until it has begun. */
        @Nullable
        ServiceThread thread() {
            return thread;
        }

        private boolean isOverdue(long now) {
            return now - overdueAt >= 0;
        }
    }

    private final Executor leave;
    private final Runnable rouse;
    private final LongSupplier nanos;
    private final List<Task> open = new ArrayList<>();

    // The crew's monitor guards these.
    private final ArrayDeque<Task> waiting = new ArrayDeque<>();
    private final List<Task> running = new ArrayList<>();

    /** The last to fall idle is woken first, since its core's caches are the warmest. */
    private final ArrayDeque<Member> idle = new ArrayDeque<>();

    /** The threads that have been woken, and have yet to look for a job. */
    private int coming;

    /**
     * @param leave gives the node's thread a task, for which it does not wake
     * @param rouse has it run those tasks
     */
    ServiceCrew(Executor leave, Runnable rouse, LongSupplier nanos) {
        this.leave = leave;
        this.rouse = rouse;
        this.nanos = nanos;
    }

    <T> Task submit(Job<T> job, Consumer<T> done, long expectedNanos) {
        var task = new Task(
                () -> {
                    T result = job.run();
                    return () -> done.accept(result);
                },
                expectedNanos);
        open.add(task);
        synchronized (this) {
            waiting.add(task);
        }
        staff();
        return task;
    }

    boolean isIdle() {
        return open.isEmpty();
    }

    /** Call it before each wait. Returns how long that may be. */
    long turn() {
        if (open.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long now = staff();
        for (Task task : open) {
            if (open.size() > 1 && !task.isOverdue(now)) {
                return task.overdueAt - now;
            }
        }
        return Long.MAX_VALUE;
    }

    /** The job will never be heard of again. If it is running, its thread is abandoned, and returned. */
    synchronized @Nullable ServiceThread drop(Task task) {
        open.remove(task);
        waiting.remove(task);
        ServiceThread thread = running.remove(task) ? task.thread : null;
        if (thread != null) {
            thread.abandon();
        }
        return thread;
    }

    /** Wakes as many threads as the waiting jobs call for, and returns the time. */
    private long staff() {
        long now = nanos.getAsLong();
        for (Member member = nextToWake(now); member != null; member = nextToWake(now)) {
            member.wake();
        }
        return now;
    }

    private synchronized @Nullable Member nextToWake(long now) {
        int overdue = 0;
        long workNanos = 0;
        for (Task task : waiting) {
            overdue += task.isOverdue(now) ? 1 : 0;
            workNanos += task.expectedNanos;
        }
        for (Task task : running) {
            workNanos += task.isOverdue(now) ? 0 : task.expectedNanos;
        }
        if (coming >= waiting.size()
                || (coming >= overdue && coming + promptCount(now) >= Math.ceilDiv(workNanos, SHARE_NANOS))) {
            return null;
        }
        coming++;
        return idle.isEmpty() ? new Member() : idle.removeLast();
    }

    /** The running jobs that others may still wait for. */
    private int promptCount(long now) {
        int count = 0;
        for (Task task : running) {
            count += task.isOverdue(now) ? 0 : 1;
        }
        return count;
    }

    private final class Member {
        private final ServiceThread thread = new ServiceThread("service", this::work);
        private final Semaphore call = new Semaphore(0);
        private boolean started;
        private @Nullable Task task;

        void wake() {
            call.release();
            if (!started) {
                started = true;
                thread.start();
            }
        }

        private void work() {
            try {
                while (!thread.isAbandoned()) {
                    call.acquireUninterruptibly();
                    synchronized (ServiceCrew.this) {
                        coming--;
                        takeNext();
                    }
                    for (Task next = task; next != null; next = task) {
                        if (end(next, next.job.run())) {
                            rouse.run();
                        }
                    }
                }
            } catch (Throwable failure) {
                if (!thread.isAbandoned()) {
                    Halt.because(failure);
                }
            }
        }

        /** Goes on to the next job, and returns whether the node's thread is to hear of this one now. */
        private boolean end(Task ended, Runnable sequel) {
            synchronized (ServiceCrew.this) {
                if (!running.remove(ended)) {
                    task = null;
                    return false;
                }
                leave.execute(() -> Halt.onFailure(() -> {
                    if (open.remove(ended)) {
                        sequel.run();
                    }
                }));
                takeNext();
                long now = nanos.getAsLong();
                return ended.isOverdue(now) || promptCount(now) == 0;
            }
        }

        private void takeNext() {
            task = waiting.poll();
            if (task == null) {
                idle.add(this);
            } else {
                task.thread = thread;
                running.add(task);
            }
        }
    }
}
