package dev.stillframe.cluster;

import dev.stillframe.core.across.change.Wait;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * How a long command waits, and tells the operator about it.
 *
 * @param patience for each thing that it waits for
 */
public record Watch(Duration patience, Consumer<String> progress) {
    static final long POLL_NANOS = 200_000_000;
    static final long REPORT_NANOS = 5_000_000_000L;

    /** The same, for something that may take this long even when all is well. */
    Watch atLeast(Duration least) {
        return patience.compareTo(least) >= 0 ? this : new Watch(least, progress);
    }

    /** Returns once {@code missing} names no node or group. */
    public void await(String what, Supplier<List<String>> missing) {
        long startNanos = System.nanoTime();
        long reportedNanos = startNanos;
        for (List<String> left = missing.get(); !left.isEmpty(); left = missing.get()) {
            long nowNanos = System.nanoTime();
            if (nowNanos - startNanos > patience.toNanos()
                    || Thread.currentThread().isInterrupted()) {
                throw new ClusterException("gave up waiting for " + what + ": " + some(left)
                        + ". `stillframe status` says what is wrong. Then run this command again");
            }
            if (nowNanos - reportedNanos >= REPORT_NANOS) {
                reportedNanos = nowNanos;
                progress.accept("waiting for " + what + ": " + some(left));
            }
            LockSupport.parkNanos(POLL_NANOS);
        }
    }

    static String some(List<String> names) {
        return Wait.some(names);
    }
}
