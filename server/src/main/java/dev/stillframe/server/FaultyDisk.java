package dev.stillframe.server;

import dev.stillframe.cluster.Faults.DiskFaults;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import dev.stillframe.core.runtime.host.FallibleDisk;
import dev.stillframe.core.runtime.host.Worker;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** A disk that is slow, full or failing on request. */
final class FaultyDisk extends FallibleDisk {
    /** Only the log's worker uses them, with one job for each replica at most. */
    private static final Executor SYNCERS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("sync").daemon().factory());

    private final Disk disk;
    private volatile DiskFaults faults = DiskFaults.NONE;

    FaultyDisk(Disk disk) {
        this.disk = disk;
    }

    void inject(DiskFaults changed) {
        faults = changed;
    }

    @Override
    protected Disk disk() {
        return disk;
    }

    @Override
    protected void beforeSync(boolean ofFile) throws IOException {
        DiskFaults now = faults;
        if (now.failSync()) {
            throw new IOException("Input/output error (an injected fault)");
        }
        if (now.slowSyncMs() > 0) {
            try {
                Thread.sleep(now.slowSyncMs());
            } catch (InterruptedException _) {
                throw new InterruptedIOException();
            }
        }
    }

    /** A file system commits the syncs that wait at the same time as one. */
    @Override
    public void together(List<Worker.Job<?>> jobs) throws IOException {
        if (jobs.size() < 2) {
            super.together(jobs);
            return;
        }
        try {
            CompletableFuture.allOf(jobs.stream().map(FaultyDisk::start).toArray(CompletableFuture<?>[]::new))
                    .join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof UncheckedIOException failed) {
                throw new IOException(failed.getMessage(), e);
            }
            throw e;
        }
    }

    private static CompletableFuture<?> start(Worker.Job<?> job) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        var _ = job.run();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e.getMessage(), e);
                    }
                },
                SYNCERS);
    }

    /** A disk that fills up takes part of the write first. */
    @Override
    protected void write(DiskFile file, long position, byte[] from, int offset, int length) throws IOException {
        boolean full = faults.full();
        file.write(position, from, offset, full ? length / 2 : length);
        if (full) {
            throw new IOException("No space left on device (an injected fault)");
        }
    }
}
