package dev.stillframe.core.group.log;

import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Holds the {@link LogEnd}, in three copies that share no page. After each sync of the log, the first two are overwritten in turn.
 * The third, the base, is written only when the whole file is replaced, so no loss of power can tear it.
 *
 * <p>Only a group's sole voter syncs each write, and the base says whether it does. A loss of power then tears one copy at most, and
 * only beside a log that has passed the other. Elsewhere it may tear both, and leave the file saying too little, but never too much.
 * Any other bad copy is damage. Release 0.6.0 reads and writes only the first.
 */
final class EndFile implements Closeable {
    /** It sorts before the segments, so that a copy which goes by name takes it first. */
    static final String NAME = "end-of-log";

    static final int PAGE_BYTES = 4096;

    private static final int END_MAGIC = 0x53464C45; // "SFLE"
    private static final int HELD_MAGIC = 0x53464841; // "SFHA"
    private static final int COPY_BYTES = 2 * Envelope.BYTES;
    private static final int BASE = 2;
    private static final long UNKNOWN = -1;

    private final Disk disk;
    private DiskFile file;
    private Copy last;
    private int next;

    /** @param heldByAll as {@link Log#heldByAll} */
    private record Copy(LogEnd end, long heldByAll, boolean synced) {
        static Optional<Copy> read(byte[] file, int place) throws IOException {
            Optional<ByteBuffer> held = open(file, place * PAGE_BYTES + Envelope.BYTES, HELD_MAGIC);
            return open(file, place * PAGE_BYTES, END_MAGIC)
                    .filter(_ -> held.isPresent() || place != BASE)
                    .map(in -> new Copy(
                            new LogEnd(in.getLong(), in.getLong(), in.getLong()),
                            held.map(ByteBuffer::getLong).orElse(UNKNOWN),
                            held.map(ByteBuffer::getLong).orElse(0L) != 0));
        }

        private static Optional<ByteBuffer> open(byte[] file, int at, int magic) throws IOException {
            return at >= file.length
                    ? Optional.empty()
                    : Envelope.open(NAME, Arrays.copyOfRange(file, at, at + Envelope.BYTES), magic);
        }

        byte[] toBytes() {
            return ByteBuffer.allocate(COPY_BYTES)
                    .put(Envelope.of(END_MAGIC, end.segment(), end.salt(), end.size()))
                    .put(Envelope.of(HELD_MAGIC, heldByAll, synced ? 1 : 0))
                    .array();
        }
    }

    /** Replaces the file durably, so that no crash leaves a log without one. */
    EndFile(Disk disk, LogEnd end, long heldByAll) throws IOException {
        this.disk = disk;
        this.last = new Copy(end, heldByAll, false);
        this.file = replace(disk, last);
    }

    /** Whether these segments are known to have all that was synced. They are not if the file is gone, or no tear explains it. */
    static boolean vouchesFor(Disk disk, List<Segment.Contents> found) throws IOException {
        if (found.isEmpty()) {
            return false;
        }
        Segment.Contents newest = found.getLast();
        byte[] file = read(disk);
        List<Copy> sound = overwrittenCopies(file);
        Optional<Copy> base = Copy.read(file, BASE);
        if (!sound.stream().allMatch(copy -> copy.end().isReachedBy(newest))) {
            return false;
        }
        if (file.length <= COPY_BYTES) {
            // Earlier releases kept one copy, which a crash could tear or lose.
            return !sound.isEmpty() || !newest.hasEndFile();
        }
        if (sound.size() == BASE) {
            return true;
        }
        return base.isPresent()
                && base.get().end().isReachedBy(newest)
                && (!base.get().synced()
                        || (sound.size() == 1 && sound.getFirst().end().isPassedBy(newest)));
    }

    /** It is 0 if the file does not say. A forced election can lower it, so the latest copy counts. */
    static long heldByAll(Disk disk) throws IOException {
        byte[] file = read(disk);
        List<Copy> copies = overwrittenCopies(file);
        Copy.read(file, BASE).ifPresent(copies::add);
        return copies.stream()
                .filter(copy -> copy.heldByAll() != UNKNOWN)
                .max(Comparator.comparing(
                        Copy::end, Comparator.comparingLong(LogEnd::segment).thenComparingLong(LogEnd::size)))
                .map(Copy::heldByAll)
                .orElse(0L);
    }

    /** Whether the last note was synced. */
    boolean isSynced() {
        return last.synced();
    }

    /** @param synced for a log with no copy elsewhere, where damage to its last batch must not pass for a torn write */
    void note(LogEnd end, long heldByAll, boolean synced) throws IOException {
        Copy copy = new Copy(end, heldByAll, synced);
        if (synced != last.synced()) {
            file.close();
            file = replace(disk, copy);
        } else if (!end.equals(last.end())) {
            file.write((long) next * PAGE_BYTES, copy.toBytes(), 0, COPY_BYTES);
            next = 1 - next;
            if (synced) {
                file.sync();
            }
        }
        last = copy;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private static DiskFile replace(Disk disk, Copy copy) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(BASE * PAGE_BYTES + COPY_BYTES);
        for (int place = 0; place <= BASE; place++) {
            bytes.put(place * PAGE_BYTES, copy.toBytes());
        }
        Envelope.replace(disk, Segment.DRAFT, NAME, bytes.array(), bytes.capacity());
        return disk.open(NAME);
    }

    /** Those that are sound. */
    private static List<Copy> overwrittenCopies(byte[] file) throws IOException {
        List<Copy> copies = new ArrayList<>();
        for (int place = 0; place < BASE; place++) {
            Copy.read(file, place).ifPresent(copies::add);
        }
        return copies;
    }

    private static byte[] read(Disk disk) throws IOException {
        return disk.list().contains(NAME) ? Envelope.readFile(disk, NAME) : new byte[0];
    }
}
