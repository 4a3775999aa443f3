package dev.stillframe.core.runtime.host;

import java.io.Closeable;
import java.io.IOException;

/** An open file. Whatever was written since the last {@link #sync} may be lost or torn by a crash. */
public interface DiskFile extends Closeable {
    long size() throws IOException;

    /** Reads exactly {@code length} bytes, or throws. */
    void read(long position, byte[] into, int offset, int length) throws IOException;

    /** Writes exactly {@code length} bytes, or throws. */
    void write(long position, byte[] from, int offset, int length) throws IOException;

    void truncate(long size) throws IOException;

    void sync() throws IOException;

    /** For a file that has been deleted, and that other threads may go on reading for as long as they can reach it. */
    default void closeWhenUnreachable() throws IOException {}
}
