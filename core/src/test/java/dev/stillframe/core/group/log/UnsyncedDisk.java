package dev.stillframe.core.group.log;

import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import dev.stillframe.core.runtime.host.FallibleDisk;
import java.io.IOException;

/** Fails the sync of one batch, which can still be read until the test lets it go. */
final class UnsyncedDisk extends FallibleDisk {
    private final Disk disk;
    private boolean armed;
    private DiskFile failedFile;
    private long failedPosition;

    UnsyncedDisk(Disk disk) {
        this.disk = disk;
    }

    void failNextBatch() {
        armed = true;
    }

    /** The failed batch's length gives way to zeros. That harms nothing if its file has been replaced since. */
    void loseWhatFailed() throws IOException {
        failedFile.write(failedPosition, new byte[Integer.BYTES], 0, Integer.BYTES);
    }

    @Override
    protected Disk disk() {
        return disk;
    }

    @Override
    protected void write(DiskFile file, long position, byte[] from, int offset, int length) throws IOException {
        file.write(position, from, offset, length);
        if (armed && position >= Envelope.BYTES) {
            failedFile = file;
            failedPosition = position;
        }
    }

    @Override
    protected void beforeSync(boolean ofFile) throws IOException {
        if (failedFile != null) {
            throw new IOException("the sync failed");
        }
    }
}
