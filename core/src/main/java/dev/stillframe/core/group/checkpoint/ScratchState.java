package dev.stillframe.core.group.checkpoint;

import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.PageCache;
import dev.stillframe.core.group.state.PageWriter;
import dev.stillframe.core.group.state.ResidentKeys;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import dev.stillframe.core.runtime.host.DiskLease;
import java.io.Closeable;
import java.io.IOException;

/**
 * A group's state of any size that belongs to no replica. Its pages lie on a scratch disk, and only some of them in memory. One thread
 * at a time may use it, and that must be allowed to {@linkplain DiskWaits wait for the disk}.
 */
public final class ScratchState implements Closeable {
    private static final long LEAST_FILE_BYTES = 4 << 20;
    private static final int UNSETTLED_FRACTION = 16;

    private final PageCache cache;
    private final StateFiles files;
    private Checkpoint settled = new Checkpoint(0, new byte[0], Snapshot.EMPTY);
    private Draft draft = Snapshot.EMPTY.edit();

    public ScratchState(Disk empty, long cacheBytes, ResidentKeys resident) {
        cache = new PageCache(() -> cacheBytes, resident, () -> false);
        files = new StateFiles(empty, cache, LEAST_FILE_BYTES);
        cache.spillTo(files.pages, new DiskLease(), false);
    }

    /**
     * Begins with a {@link CheckpointFile}.
     *
     * @throws MalformedException if that is damaged
     */
    public Checkpoint load(DiskFile whole) throws IOException {
        Checkpoint read = CheckpointFile.read(whole, height -> files.pages.beginCopy(Snapshot.EMPTY, height));
        save(read);
        follow(new Checkpoint(read.height(), read.header(), files.pages.savedState()));
        return settled;
    }

    /** The rows as they are now. It is good until the next {@link #settle}. */
    public WritableRows rows() {
        return draft;
    }

    /** How many bytes may be written between two calls of {@link #settle}. */
    public long mostUnsettledBytes() {
        return cache.budgetBytes() / UNSETTLED_FRACTION;
    }

    /** Hashes what has been written, and makes room in memory. */
    public Snapshot settle(long height) throws IOException {
        follow(new Checkpoint(height, settled.header(), draft.commit()));
        var _ = cache.sweep();
        if (cache.wantsSave() || files.pages.wantsCleaning()) {
            save(settled);
            var _ = cache.sweep();
        }
        return settled.state();
    }

    @Override
    public void close() throws IOException {
        files.close();
    }

    private void follow(Checkpoint next) {
        settled = next;
        cache.follow(next.state());
        draft = next.state().editInSlices(false, next.height() + 1);
    }

    private void save(Checkpoint checkpoint) throws IOException {
        PageWriter writer = files.beginSave(checkpoint, false);
        boolean done = false;
        while (!done) {
            done = files.saveSlice(checkpoint, writer);
        }
    }
}
