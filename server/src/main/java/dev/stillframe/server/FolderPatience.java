package dev.stillframe.server;

import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.runtime.host.FolderHangs;
import dev.stillframe.core.runtime.host.Worker;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Waits for jobs in one folder, and leaves behind one that hangs. For the node's thread. */
final class FolderPatience {
    /** Looks are counted, and not time, since a pause of the whole process says nothing of its disk. */
    private static final long LOOK_MICROS = 100_000;

    private CompletableFuture<?> leftBehind = CompletableFuture.completedFuture(null);

    /**
     * @param lingers whether the job is still where it was at the last asking
     * @param discard gets the result of a job that was left behind, on any thread
     */
    <T> T run(Worker.Job<T> job, BooleanSupplier lingers, Consumer<T> discard) throws IOException {
        if (!leftBehind.isDone()) {
            throw new FolderHangs(leftBehind::join);
        }
        CompletableFuture<T> result = begin(job);
        for (long lingeredMicros = 0; lingeredMicros < FolderHangs.AFTER_MICROS; ) {
            try {
                return result.get(LOOK_MICROS, TimeUnit.MICROSECONDS);
            } catch (TimeoutException _) {
                lingeredMicros = lingers.getAsBoolean() ? lingeredMicros + LOOK_MICROS : 0;
            } catch (InterruptedException _) {
                throw new InterruptedIOException();
            } catch (ExecutionException e) {
                switch (e.getCause()) {
                    case IOException failure -> throw failure;
                    case RuntimeException failure -> throw failure;
                    case Error failure -> throw failure;
                    case null, default -> throw new IOException(e);
                }
            }
        }
        // What it throws is met again by the next life, if it lasts.
        leftBehind = result.thenAccept(discard).exceptionally(_ -> null);
        throw new FolderHangs(leftBehind::join);
    }

    private static <T> CompletableFuture<T> begin(Worker.Job<T> job) {
        var result = new CompletableFuture<T>();
        ThreadWorker.named("folder")
                .newThread(() -> {
                    try {
                        result.complete(DiskWaits.allowed(job::run));
                    } catch (Throwable failure) {
                        result.completeExceptionally(failure);
                    }
                })
                .start();
        return result;
    }
}
