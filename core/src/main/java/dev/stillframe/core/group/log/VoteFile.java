package dev.stillframe.core.group.log;

import dev.stillframe.core.runtime.host.Disk;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** The vote on disk. It is replaced whole, so a bad checksum always means damage and never a torn write. */
final class VoteFile {
    static final String NAME = Vote.FILE;
    private static final int MAGIC = 0x5346564F; // "SFVO"
    static final Vote FIRST = new Vote(0, Vote.NOBODY, false);

    private VoteFile() {}

    static void write(Disk disk, Vote vote) throws IOException {
        write(disk, NAME, vote);
    }

    /** It has a name of its own, so that copying a new node's folder a second time overwrites no vote. */
    static void writeFirst(Disk disk) throws IOException {
        write(disk, Vote.FIRST_FILE, FIRST);
    }

    /** Whether the vote is still the first one. */
    static boolean isFirst(Disk disk) throws IOException {
        return disk.list().contains(Vote.FIRST_FILE) && read(disk).equals(Optional.of(FIRST));
    }

    private static void write(Disk disk, String name, Vote vote) throws IOException {
        Envelope.create(disk, NAME + "-draft", name, MAGIC, vote.term(), vote.campaign(), vote.blank() ? 1 : 0);
    }

    /** Makes the first vote the replica's own if the disk is unused, and otherwise deletes it. */
    static void spendFirst(Disk disk) throws IOException {
        if (!disk.list().contains(Vote.FIRST_FILE)) {
            return;
        }
        if (!disk.list().contains(NAME) && Segment.list(disk).equals(List.of(Segments.FIRST))) {
            disk.rename(Vote.FIRST_FILE, NAME);
        } else {
            disk.delete(Vote.FIRST_FILE);
        }
        disk.syncFolder();
    }

    /** The vote, unless it is missing or damaged. */
    static Optional<Vote> read(Disk disk) throws IOException {
        if (!disk.list().contains(NAME)) {
            return Optional.empty();
        }
        return Envelope.open(NAME, Envelope.readFile(disk, NAME), MAGIC)
                .map(in -> new Vote(in.getLong(), in.getLong(), in.getLong() != 0));
    }
}
