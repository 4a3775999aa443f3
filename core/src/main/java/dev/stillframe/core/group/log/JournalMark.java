package dev.stillframe.core.group.log;

import dev.stillframe.core.runtime.host.Disk;
import java.io.IOException;
import java.util.Optional;

/**
 * Says that a log's last batches may be durable only in its node's {@link Journal}. A replay of that whole journal takes the mark
 * away. A log that is opened with it may have lost what it confirmed, so its replica starts blank.
 *
 * @param run names the journal
 * @param log names this log there
 */
record JournalMark(long run, long log) {
    static final String NAME = "in-journal";
    private static final int MAGIC = 0x53464A4D; // "SFJM"

    static boolean isOn(Disk disk) throws IOException {
        return disk.list().contains(NAME);
    }

    /** The mark, unless it is missing or damaged. */
    static Optional<JournalMark> read(Disk disk) throws IOException {
        return isOn(disk)
                ? Envelope.open(NAME, Envelope.readFile(disk, NAME), MAGIC)
                        .map(in -> new JournalMark(in.getLong(), in.getLong()))
                : Optional.empty();
    }

    static void remove(Disk disk) throws IOException {
        if (isOn(disk)) {
            disk.delete(NAME);
            disk.syncFolder();
        }
    }

    void write(Disk disk) throws IOException {
        Envelope.create(disk, NAME + "-draft", NAME, MAGIC, run, log);
    }
}
