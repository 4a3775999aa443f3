package dev.stillframe.server;

import dev.stillframe.cluster.Faults.DiskFaults;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import dev.stillframe.core.runtime.host.FallibleDisk;
import dev.stillframe.core.runtime.host.Worker;
import java.io.IOException;
import java.io.InterruptedIOException;

/** A disk that is slow, full or failing on request. */
final class FaultyDisk extends FallibleDisk {
    private final Disk disk;
    private final FolderPatience patience = new FolderPatience();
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
    public <T> T unlessHung(Worker.Job<T> job) throws IOException {
        return patience.run(job, this::hasLingeringCall, _ -> {});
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
