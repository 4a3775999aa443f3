package dev.stillframe.core.runtime.host;

import java.io.IOException;
import java.util.function.Consumer;

/** Runs blocking jobs away from the replica's thread, one at a time and in order. */
public interface Worker {
    /** Blocking work, which touches nothing that the replica's thread may change meanwhile. */
    @FunctionalInterface
    interface Job<T> {
        T run() throws IOException;
    }

    /**
     * Runs {@code job}, then {@code done} on the replica's thread. A job that throws stops the replica: after a failed
     * write or sync nobody knows what the disk holds.
     */
    <T> void submit(Job<T> job, Consumer<T> done);
}
