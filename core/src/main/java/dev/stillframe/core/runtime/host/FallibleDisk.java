package dev.stillframe.core.runtime.host;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Passes every call on to another disk, counts those under way, and lets a subclass delay or fail those that change something. */
public abstract class FallibleDisk implements Disk {
    private final Set<DiskFile> files = Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    // The calls under way. New ones join the later count, and the two change places whenever the earlier is zero.
    private volatile AtomicInteger laterCalls = new AtomicInteger();
    private AtomicInteger earlierCalls = new AtomicInteger();

    private interface Call {
        void run() throws IOException;
    }

    protected abstract Disk disk();

    /** Counts a call as under way, until the count that it returns is decremented. */
    protected final AtomicInteger beginCall() {
        AtomicInteger calls = laterCalls;
        calls.incrementAndGet();
        return calls;
    }

    @Override
    public final boolean hasLingeringCall() {
        AtomicInteger earlier = earlierCalls;
        if (earlier.get() > 0) {
            return true;
        }
        earlierCalls = laterCalls;
        laterCalls = earlier;
        return false;
    }

    private <T> T ask(Worker.Job<T> call) throws IOException {
        AtomicInteger calls = beginCall();
        try {
            return call.run();
        } finally {
            calls.decrementAndGet();
        }
    }

    private void run(Call call) throws IOException {
        var _ = ask(() -> {
            call.run();
            return true;
        });
    }

    private void change(Call call) throws IOException {
        run(() -> {
            beforeChange();
            call.run();
        });
    }

    private void sync(boolean ofFile, Call call) throws IOException {
        run(() -> {
            beforeSync(ofFile);
            call.run();
        });
    }

    /** Runs before each write, truncation, rename and deletion. */
    protected void beforeChange() throws IOException {}

    /** Runs before each sync of a file, or else of the folder. */
    protected abstract void beforeSync(boolean ofFile) throws IOException;

    protected void write(DiskFile file, long position, byte[] from, int offset, int length) throws IOException {
        file.write(position, from, offset, length);
    }

    @Override
    public final List<String> list() throws IOException {
        return ask(disk()::list);
    }

    @Override
    public final DiskFile open(String name) throws IOException {
        var file = new OpenFile(ask(() -> disk().open(name)));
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
        change(() -> disk().rename(from, to));
    }

    @Override
    public final void delete(String name) throws IOException {
        change(() -> disk().delete(name));
    }

    @Override
    public final void syncFolder() throws IOException {
        sync(false, disk()::syncFolder);
    }

    @Override
    public long capacityBytes() throws IOException {
        return ask(disk()::capacityBytes);
    }

    @Override
    public boolean isCrowdedByOldSnapshots() {
        return disk().isCrowdedByOldSnapshots();
    }

    @Override
    public long fileBytes() throws IOException {
        return ask(disk()::fileBytes);
    }

    private final class OpenFile implements DiskFile {
        private final DiskFile file;

        OpenFile(DiskFile file) {
            this.file = file;
        }

        @Override
        public long size() throws IOException {
            return ask(file::size);
        }

        @Override
        public void read(long position, byte[] into, int offset, int length) throws IOException {
            run(() -> file.read(position, into, offset, length));
        }

        @Override
        public void write(long position, byte[] from, int offset, int length) throws IOException {
            change(() -> FallibleDisk.this.write(file, position, from, offset, length));
        }

        @Override
        public void truncate(long size) throws IOException {
            change(() -> file.truncate(size));
        }

        @Override
        public void sync() throws IOException {
            FallibleDisk.this.sync(true, file::sync);
        }

        @Override
        public void closeWhenUnreachable() throws IOException {
            run(file::closeWhenUnreachable);
        }

        @Override
        public void close() throws IOException {
            run(file::close);
        }
    }
}
