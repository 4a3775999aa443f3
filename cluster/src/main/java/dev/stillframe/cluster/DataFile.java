package dev.stillframe.cluster;

import dev.stillframe.core.runtime.host.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/** A file in a {@link DataFolder}. */
record DataFile(String name, FileChannel channel, @Nullable Headroom headroom, Check afterSync) implements DiskFile {
    /** The JDK copies through a native buffer as large as the call, and each thread keeps its largest. */
    private static final int STEP_BYTES = 256 << 10;

    /** Throws if a sync that succeeded has not made the file durable after all. */
    interface Check {
        void run() throws IOException;
    }

    DataFile(String name, FileChannel channel) {
        this(name, channel, null, () -> {});
    }

    @Override
    public long size() throws IOException {
        return channel.size();
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) throws IOException {
        try {
            for (int done = 0; done < length; ) {
                int count = channel.read(step(into, offset + done, length - done), position + done);
                if (count < 0) {
                    throw new EOFException(name + " ends before byte " + (position + length));
                }
                done += count;
            }
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    @Override
    public void write(long position, byte[] from, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
            ByteBuffer next = step(from, offset + done, length - done);
            if (headroom != null) {
                headroom.beforeWriting(next.remaining());
            }
            done += channel.write(next, position + done);
        }
    }

    private static ByteBuffer step(byte[] bytes, int offset, int left) {
        return ByteBuffer.wrap(bytes, offset, Math.min(left, STEP_BYTES));
    }

    @Override
    public void truncate(long size) throws IOException {
        channel.truncate(size);
    }

    /** This is fdatasync, which also saves a changed size. */
    @Override
    public void sync() throws IOException {
        channel.force(false);
        afterSync.run();
    }

    @Override
    public void closeWhenUnreachable() throws IOException {
        DeletedFiles.add(this);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
