package dev.stillframe.server;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a busy node's thread on one core. Where nodes share cores, Linux wakes each on whichever is idle, and a turn then
 * runs on cold caches. A thread that has waited long enough for its core lets Linux choose once more, so nodes leave
 * crowded cores sooner than quiet ones. It belongs to the thread that made it.
 */
final class HomeCore {
    /** Moving costs about a millisecond of cache misses. */
    private static final long PATIENCE_NANOS = 50_000_000;

    /** Where the calling thread may run. */
    interface Cores {
        void stay();

        void roam();
    }

    private final Thread owner = Thread.currentThread();
    private final Supplier<CompletableFuture<Cores>> linker;
    private @Nullable CompletableFuture<Cores> linking;
    private @Nullable Cores stayingBy;
    private long waitedNanos;

    /** {@code linker} is called once, when the node is first busy. */
    HomeCore(Supplier<CompletableFuture<Cores>> linker) {
        this.linker = linker;
    }

    /** Hears that the thread has slept out its pace, and how much later than that it got a core. */
    void woke(long lateNanos) {
        waitedNanos += lateNanos;
        if (stayingBy == null) {
            settle();
        } else if (waitedNanos >= PATIENCE_NANOS) {
            leave();
        }
    }

    /** Lets the thread run anywhere, until it next sleeps out a pace. */
    void leave() {
        if (stayingBy != null) {
            stayingBy.roam();
            stayingBy = null;
        }
    }

    /** A new thread inherits its maker's cores, and must not be tied to this one. */
    ThreadFactory elsewhere(Thread.Builder threads) {
        ThreadFactory factory = threads.factory();
        return task -> {
            if (Thread.currentThread().equals(owner)) {
                leave();
            }
            return factory.newThread(task);
        };
    }

    private void settle() {
        linking = linking == null ? linker.get() : linking;
        if (linking.isDone()) {
            stayingBy = linking.join();
            stayingBy.stay();
            waitedNanos = 0;
        }
    }
}
