package dev.stillframe.core.group.log;

import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How far the log is known to have been synced, which tells a log that has lost its end from one with a torn write. It is
 * written after each sync. Only a group's sole voter syncs it too, so elsewhere a loss of power may leave it saying too
 * little, but never too much. It lies within one sector, which no crash tears, so a bad checksum means damage.
 * A second envelope in the file has {@link Log#heldByAll}.
 */
record LogEnd(long segment, long salt, long size) {
    /** It sorts before the segments, so that a copy which goes by name takes it first. */
    static final String NAME = "end-of-log";

    private static final int MAGIC = 0x53464C45; // "SFLE"

    private static final int HELD_MAGIC = 0x53464841; // "SFHA"
    private static final int BYTES = 2 * Envelope.BYTES;

    /** Every log reaches it. */
    static final LogEnd START = new LogEnd(0, 0, 0);

    /** Whether these segments are known to have all that was synced. They are not if the file is damaged or gone. */
    static boolean vouchesFor(Disk disk, List<Segment.Contents> found) throws IOException {
        if (found.isEmpty()) {
            return false;
        }
        byte[] file = read(disk);
        if (IntStream.range(0, file.length).allMatch(at -> file[at] == 0)) {
            return !found.getLast().hasEndFile();
        }
        return Envelope.open(NAME, file, MAGIC)
                .map(in -> new LogEnd(in.getLong(), in.getLong(), in.getLong()))
                .filter(end -> end.isReachedBy(found.getLast()))
                .isPresent();
    }

    /** Replaces the file durably, so that no crash leaves a log without one. */
    void create(Disk disk, long heldByAll) throws IOException {
        Envelope.replace(disk, Segment.DRAFT, NAME, toBytes(heldByAll), BYTES);
    }

    void write(DiskFile file, long heldByAll) throws IOException {
        file.write(0, toBytes(heldByAll), 0, BYTES);
    }

    /** It is 0 if the file does not say. */
    static long heldByAll(Disk disk) throws IOException {
        byte[] file = read(disk);
        return Envelope.open(
                        NAME, Arrays.copyOfRange(file, Math.min(Envelope.BYTES, file.length), file.length), HELD_MAGIC)
                .map(ByteBuffer::getLong)
                .orElse(0L);
    }

    private static byte[] read(Disk disk) throws IOException {
        return disk.list().contains(NAME) ? Envelope.readFile(disk, NAME) : new byte[0];
    }

    private byte[] toBytes(long heldByAll) {
        return ByteBuffer.allocate(BYTES)
                .put(Envelope.of(MAGIC, segment, salt, size))
                .put(Envelope.of(HELD_MAGIC, heldByAll))
                .array();
    }

    private boolean isReachedBy(Segment.Contents last) {
        return last.number() > segment || (last.number() == segment && last.salt() == salt && last.size() >= size);
    }
}
