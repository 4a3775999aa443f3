package dev.stillframe.cluster;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A lock on a folder itself. Java can lock only a file, whose lock holds nobody off once the file has been deleted. */
public final class FolderLock implements Closeable {
    private static final int EXCLUSIVE_AT_ONCE = 2 | 4;
    private static final int UNLOCK = 8;
    private static final Open OPEN = Linux.link("opendir", Open.class, FunctionDescriptor.of(ADDRESS, ADDRESS));
    private static final Use DESCRIPTOR = Linux.link("dirfd", Use.class, FunctionDescriptor.of(JAVA_INT, ADDRESS));
    private static final Use CLOSE = Linux.link("closedir", Use.class, FunctionDescriptor.of(JAVA_INT, ADDRESS));
    private static final Flock FLOCK =
            Linux.link("flock", Flock.class, FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

    /** POSIX's {@code opendir}. */
    public interface Open {
        MemorySegment call(MemorySegment path);
    }

    /** POSIX's {@code dirfd} and {@code closedir}. */
    public interface Use {
        int call(MemorySegment folder);
    }

    /** BSD's {@code flock}. */
    public interface Flock {
        int call(int descriptor, int operation);
    }

    private MemorySegment folder;

    private FolderLock(MemorySegment folder) {
        this.folder = folder;
    }

    /** Null if another has it. */
    static @Nullable FolderLock tryToTake(Path path) throws IOException {
        MemorySegment folder;
        try (Arena memory = Arena.ofConfined()) {
            folder = OPEN.call(memory.allocateFrom(path.toAbsolutePath().toString()));
        }
        if (folder.address() == 0) {
            throw new IOException("cannot open " + path);
        }
        if (FLOCK.call(DESCRIPTOR.call(folder), EXCLUSIVE_AT_ONCE) != 0) {
            CLOSE.call(folder);
            return null;
        }
        return new FolderLock(folder);
    }

    @Override
    public void close() {
        if (folder.address() != 0) {
            // Closing alone would leave it with any child process that is just being started.
            FLOCK.call(DESCRIPTOR.call(folder), UNLOCK);
            CLOSE.call(folder);
            folder = MemorySegment.NULL;
        }
    }
}
