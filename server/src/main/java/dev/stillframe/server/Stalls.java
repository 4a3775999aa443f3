package dev.stillframe.server;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The threads that the node has given up on, since service code has kept them past their time. A thread inside the JDK
 * cannot be stopped, so when they are too many, or one lasts too long, only a restart gives their cores and memory
 * back. For the replica's thread.
 */
final class Stalls {
    static final int MOST_THREADS = 8;
    static final long LONGEST_NANOS = 30_000_000_000L;

    private record Stall(Thread thread, long sinceNanos) {}

    private final Consumer<String> restart;
    private final List<Stall> stalls = new ArrayList<>();
    private long total;
    private int mostThreads = MOST_THREADS;

    /** {@code restart} is given the reason. */
    Stalls(Consumer<String> restart) {
        this.restart = restart;
    }

    /** One method may stall every lane at once before any is known to have, and that alone must not restart the node. */
    void allowFor(int lanes) {
        // stillframe.stuckThreads trades restarts against cores: each stuck thread spins on one. It is unset
        // because the default follows the lanes. Lower it on a small machine, or to test a restart. See
        // journal/lanes.md.
        mostThreads = Integer.getInteger("stillframe.stuckThreads", Math.max(MOST_THREADS, lanes + 3));
    }

    /** The thread must end when its service code returns. */
    void add(Thread thread, long nowNanos) {
        total++;
        stalls.add(new Stall(thread, nowNanos));
    }

    /** Call this about once a second. */
    void check(long nowNanos) {
        stalls.removeIf(stall -> !stall.thread().isAlive());
        if (stalls.size() > mostThreads) {
            restart.accept(stalls.size() + " threads are stuck in service code");
        } else if (!stalls.isEmpty() && nowNanos - stalls.getFirst().sinceNanos() > LONGEST_NANOS) {
            restart.accept("a thread has been stuck in service code for " + LONGEST_NANOS / 1_000_000_000 + " s");
        }
    }

    /** Whether to restart even if that leaves the node's group without a majority for a moment. */
    boolean areTooManyToWait() {
        return stalls.size() > 4 * mostThreads;
    }

    long threads() {
        return stalls.size();
    }

    long total() {
        return total;
    }
}
