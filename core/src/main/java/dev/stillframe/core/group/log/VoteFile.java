package dev.stillframe.core.group.log;

import dev.stillframe.core.runtime.host.Disk;
import java.io.IOException;
import java.util.Optional;

/** The vote on disk. It is replaced whole, so a bad checksum always means damage and never a torn write. */
final class VoteFile {
    static final String NAME = "vote";
    private static final int MAGIC = 0x5346564F; // "SFVO"

    private VoteFile() {}

    static void write(Disk disk, Vote vote) throws IOException {
        Envelope.create(disk, NAME + "-draft", NAME, MAGIC, vote.term(), vote.campaign(), vote.blank() ? 1 : 0);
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
