package dev.stillframe.core.updates.archive;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes a {@link MomentFile}. That gets its name once it is whole and synced, and never changes afterwards. */
final class MomentDraft implements Closeable {
    private static final String NAME = Archiver.DRAFT + "blocks";

    private final Disk disk;
    private @Nullable DiskFile file;
    private long size;

    /** It touches the disk only with its first contents, so a full one does not keep a try from hearing whose cluster it asks. */
    MomentDraft(Disk disk) {
        this.disk = disk;
    }

    private DiskFile file() throws IOException {
        if (file == null) {
            // A loss of power can leave the last file under both names, so the draft is never written over.
            disk.delete(NAME);
            file = disk.open(NAME);
        }
        return file;
    }

    void add(int group, Encoder contents) throws IOException {
        if (contents.size() > 0) {
            byte[] head = MomentFile.headOf(group, contents);
            file().write(size, head, 0, head.length);
            file().write(size + head.length, contents.buffer(), 0, contents.size());
            size += (long) head.length + contents.size();
        }
    }

    /** The folder has yet to be synced. */
    void finish(Moment moment, MomentFile.End end) throws IOException {
        add(MomentFile.END, end.write(moment));
        file().sync();
        disk.rename(NAME, moment.fileName());
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }
}
