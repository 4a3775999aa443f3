package dev.stillframe.core.runtime.host;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;

/** Passes every call on to another disk, and lets a subclass delay or fail those that change something. */
public abstract class FallibleDisk implements Disk {
    private final Set<DiskFile> files = Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    protected abstract Disk disk();

    /** Runs before each write, truncation, rename and deletion. */
    protected void beforeChange() throws IOException {}

    /** Runs before each sync of a file, or else of the folder. */
    protected abstract void beforeSync(boolean ofFile) throws IOException;

    protected void write(DiskFile file, long position, byte[] from, int offset, int length) throws IOException {
        file.write(position, from, offset, length);
    }

    @Override
    public final List<String> list() throws IOException {
        return disk().list();
    }

    @Override
    public final DiskFile open(String name) throws IOException {
        var file = new OpenFile(disk().open(name));
        files.add(file);
        return file;
    }

    /** Closes every file that it has given out, as the end of the process would. */
    public final void closeFiles() {
        for (DiskFile file : files.toArray(DiskFile[]::new)) {
            try {
                file.close();
            } catch (IOException _) {
                // The descriptor is gone all the same, and nothing relies on what was not synced.
            }
        }
    }

    @Override
    public final void rename(String from, String to) throws IOException {
        beforeChange();
        disk().rename(from, to);
    }

    @Override
    public final void delete(String name) throws IOException {
        beforeChange();
        disk().delete(name);
    }

    @Override
    public final void syncFolder() throws IOException {
        beforeSync(false);
        disk().syncFolder();
    }

    @Override
    public long capacityBytes() throws IOException {
        return disk().capacityBytes();
    }

    @Override
    public boolean isCrowdedByOldSnapshots() {
        return disk().isCrowdedByOldSnapshots();
    }

    @Override
    public long fileBytes() throws IOException {
        return disk().fileBytes();
    }

    private final class OpenFile implements DiskFile {
        private final DiskFile file;

        OpenFile(DiskFile file) {
            this.file = file;
        }

        @Override
        public long size() throws IOException {
            return file.size();
        }

        @Override
        public void read(long position, byte[] into, int offset, int length) throws IOException {
            file.read(position, into, offset, length);
        }

        @Override
        public void write(long position, byte[] from, int offset, int length) throws IOException {
            beforeChange();
            FallibleDisk.this.write(file, position, from, offset, length);
        }

        @Override
        public void truncate(long size) throws IOException {
            beforeChange();
            file.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            beforeSync(true);
            file.sync();
        }

        @Override
        public void closeWhenUnreachable() throws IOException {
            file.closeWhenUnreachable();
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
