package dev.stillframe.cluster;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A lock on a folder itself. Java can lock only a file, whose lock holds nobody off once the file has been deleted. */
public final class FolderLock implements Closeable {
    private static final int EXCLUSIVE_AT_ONCE = 2 | 4;
    private static final int UNLOCK = 8;
    private static final int WOULD_BLOCK = Linux.isHere() ? 11 : 35;
    private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
    private static final Open OPEN = Linux.link("opendir", Open.class, FunctionDescriptor.of(ADDRESS, ADDRESS));
    private static final Use DESCRIPTOR = Linux.link("dirfd", Use.class, FunctionDescriptor.of(JAVA_INT, ADDRESS));
    private static final Use CLOSE = Linux.link("closedir", Use.class, FunctionDescriptor.of(JAVA_INT, ADDRESS));
    private static final Flock FLOCK = Linux.link(
            "flock",
            Flock.class,
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT),
            Linker.Option.captureCallState("errno"));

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
        int call(MemorySegment state, int descriptor, int operation);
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
        boolean taken = false;
        try {
            taken = tryToLock(DESCRIPTOR.call(folder), path);
        } finally {
            if (!taken) {
                CLOSE.call(folder);
            }
        }
        return taken ? new FolderLock(folder) : null;
    }

    /** False only if another has it. */
    static boolean tryToLock(int descriptor, Path path) throws IOException {
        int error = flock(descriptor, EXCLUSIVE_AT_ONCE);
        if (error != 0 && error != WOULD_BLOCK) {
            throw new IOException("cannot lock " + path + ": flock failed with errno " + error
                    + ". Its file system must be able to lock a folder");
        }
        return error == 0;
    }

    /** Returns the error's number, or 0. */
    private static int flock(int descriptor, int operation) {
        try (Arena memory = Arena.ofConfined()) {
            MemorySegment state = memory.allocate(CALL_STATE);
            return FLOCK.call(state, descriptor, operation) == 0
                    ? 0
                    : state.get(JAVA_INT, CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno")));
        }
    }

    @Override
    public void close() {
        if (folder.address() != 0) {
            // Closing alone would leave it with any child process that is just being started.
            flock(DESCRIPTOR.call(folder), UNLOCK);
            CLOSE.call(folder);
            folder = MemorySegment.NULL;
        }
    }
}
