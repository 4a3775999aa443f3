package dev.stillframe.core.group.log;

import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * How far the log is known to have been synced, which tells a log that has lost its end from one with a torn write. It is
 * written after each sync. Only a group's sole voter syncs it too, so elsewhere a loss of power may leave it saying too
 * little, but never too much.
 */
record LogEnd(long segment, long salt, long size) {
    /** It sorts before the segments, so that a copy which goes by name takes it first. */
    static final String NAME = "end-of-log";

    private static final int MAGIC = 0x53464C45; // "SFLE"

    static Optional<LogEnd> read(Disk disk) throws IOException {
        if (!disk.list().contains(NAME)) {
            return Optional.empty();
        }
        return Envelope.open(NAME, Envelope.readFile(disk, NAME), MAGIC)
                .map(in -> new LogEnd(in.getLong(), in.getLong(), in.getLong()));
    }

    void write(DiskFile file) throws IOException {
        file.write(0, Envelope.of(MAGIC, segment, salt, size), 0, Envelope.BYTES);
    }

    boolean isReachedBy(List<Segment.Contents> found) {
        if (found.isEmpty()) {
            return false;
        }
        Segment.Contents last = found.getLast();
        return last.number() > segment || (last.number() == segment && last.salt() == salt && last.size() >= size);
    }
}
