package dev.stillframe.core.runtime.host;

import java.util.List;
import java.util.function.Consumer;

/**
 * Room on a disk that starts empty and ends with the process. Any thread may call it, no call waits, and callbacks come later, on any
 * thread. It may fail, hang, or return other bytes than were written, and none of that stops the node.
 */
public interface ScratchFile {
    /** For a node that keeps nothing on disk. */
    ScratchFile NONE = new ScratchFile() {
        @Override
        public long roomBytes() {
            return 0;
        }

        @Override
        public void read(List<Extent> extents, Runnable done) {
            throw new IllegalStateException("nothing has been written");
        }

        @Override
        public void write(List<Extent> extents, Consumer<Boolean> done) {
            throw new IllegalStateException("there is no room");
        }
    };

    /** Some whole blocks. The array is the file's until the callback. */
    record Extent(long position, byte[] bytes) {}

    default int blockBytes() {
        return 4096;
    }

    /** A store sends rows here when it holds more than this, even if it has room. A simulation's rows are too few to fill one. */
    default long mostBytesInMemory() {
        return Long.MAX_VALUE;
    }

    /** How long it may become. */
    long roomBytes();

    /** An extent that cannot be read is left as it was. */
    void read(List<Extent> extents, Runnable done);

    /** {@code done} hears whether all were written. */
    void write(List<Extent> extents, Consumer<Boolean> done);
}
