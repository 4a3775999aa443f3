package dev.stillframe.core.group.log;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One file of the log: an envelope, then batches, then zeros. A batch holds a slice, or is empty to say that the log
 * goes on in the next segment. Each batch is durable, here or in the node's {@link Journal}, before the next is written, so only the last can be torn.
 */
final class Segment implements Closeable {
    private static final String PREFIX = "log-";
    static final String DRAFT = PREFIX + "draft";
    private static final int MAGIC = 0x53464C47; // "SFLG"
    private static final int HEADER_BYTES = 12;
    private static final int MAX_PADDING_BYTES = 256 << 10;
    private static final byte[] ZEROS = new byte[MAX_PADDING_BYTES];
    private static final int KEPT_BUFFER_BYTES = 128 << 10;

    /** What stops the valid batches. */
    enum End {
        /** Zeros, the end of the file, or a batch that may have been torn. */
        OPEN,
        CONTINUED,
        /** Something bad that is known to have been synced. */
        DAMAGED
    }

    /**
     * A segment as it was found. Its valid batches end at {@code size}. Only an open one has the last two fields.
     *
     * @param hasEndFile whether it was made beside a durable {@link EndFile}, which releases before 0.7.0 do not say
     */
    record Contents(long number, long salt, List<Slice> slices, int size, End end, byte[] bytes, boolean hasEndFile) {
        Contents(long number, long salt, List<Slice> slices, int size, End end) {
            this(number, salt, slices, size, end, new byte[0], false);
        }
    }

    private final DiskFile file;
    private final long salt;

    /** The last batches, which the file has yet to be given. */
    private Encoder unwritten = new Encoder();

    /** With those. */
    private long size;

    private long allocated;

    private Segment(DiskFile file, long salt, long size) {
        this.file = file;
        this.salt = salt;
        this.size = size;
        this.allocated = size;
    }

    static String name(long number) {
        String digits = Long.toString(number);
        return PREFIX + "0".repeat(Math.max(0, 12 - digits.length())) + digits;
    }

    /** The numbers of the segments on a disk, in order. */
    static List<Long> list(Disk disk) throws IOException {
        return disk.list().stream()
                .filter(name -> name.matches(PREFIX + "[0-9]{12}"))
                .map(name -> Long.valueOf(name.substring(PREFIX.length())))
                .toList();
    }

    static Segment create(Disk disk, long number, long salt) throws IOException {
        Envelope.replace(disk, DRAFT, name(number), envelope(number, salt), Envelope.BYTES);
        return new Segment(disk.open(name(number)), salt, Envelope.BYTES);
    }

    /** It gets its name only once it has all the slices, since the first of them replaces the rest of the log. */
    static Segment createWith(Disk disk, long number, long salt, List<Slice> slices) throws IOException {
        long size;
        try (Segment draft = new Segment(disk.open(DRAFT), salt, Envelope.BYTES)) {
            draft.file.truncate(0);
            draft.file.write(0, envelope(number, salt), 0, Envelope.BYTES);
            for (Slice slice : slices) {
                draft.append(slice);
            }
            size = draft.size;
        }
        disk.rename(DRAFT, name(number));
        disk.syncFolder();
        return new Segment(disk.open(name(number)), salt, size);
    }

    private static byte[] envelope(long number, long salt) {
        return Envelope.of(MAGIC, number, salt, number == Segments.FIRST ? 0 : 1);
    }

    /**
     * Writes the valid batches again, to go on after them. A sync would not do: when one fails, Linux marks its pages
     * clean, so the last batch may be readable and yet never reach the disk.
     */
    static Segment resume(Disk disk, Contents contents) throws IOException {
        String name = name(contents.number());
        Envelope.replace(disk, DRAFT, name, contents.bytes(), contents.size());
        return new Segment(disk.open(name), contents.salt(), contents.size());
    }

    LogEnd end(long number) {
        return new LogEnd(number, salt, size);
    }

    long size() {
        return size;
    }

    int unwrittenBytes() {
        return unwritten.size();
    }

    void append(Slice slice) throws IOException {
        add(slice);
        sync();
    }

    /** Returns the batch as a {@link Placed} one. It reaches the file with the next {@link #write}. */
    byte[] appendUnwritten(Slice slice, long log, long number) {
        int position = Math.toIntExact(size);
        int start = unwritten.size();
        add(slice);
        return Placed.encode(log, number, salt, position, unwritten.buffer(), start, unwritten.size() - start);
    }

    void markContinued() throws IOException {
        add(null);
        sync();
    }

    void write() throws IOException {
        int length = unwritten.size();
        if (length == 0) {
            return;
        }
        file.write(size - length, unwritten.buffer(), 0, length);
        unwritten = length > KEPT_BUFFER_BYTES ? new Encoder() : unwritten.truncate(0);
    }

    void sync() throws IOException {
        boolean small = unwritten.size() > 0 && unwritten.size() < MAX_PADDING_BYTES / 4;
        write();
        if (small && size > allocated) {
            pad();
        }
        file.sync();
    }

    boolean isNearlyFull() {
        return allocated - size < padding() / 2;
    }

    /** The next syncs are cheaper if the file does not grow. */
    void pad() throws IOException {
        allocated = Math.max(allocated, size);
        file.write(allocated, ZEROS, 0, padding());
        allocated += padding();
    }

    /** Doubling keeps a short log small. */
    private int padding() {
        return (int) Math.min(size, MAX_PADDING_BYTES);
    }

    /** Makes these batches of a segment durable in it, and puts back those that it has lost. */
    static void mend(Disk disk, long number, List<Placed> batches) throws IOException {
        if (batches.isEmpty()) {
            return;
        }
        byte[] bytes = Envelope.readFile(disk, name(number));
        int end = batches.getLast().position() + batches.getLast().batch().length;
        bytes = Arrays.copyOf(bytes, Math.max(bytes.length, end));
        for (Placed each : batches) {
            if (!isBatch(bytes, each.position(), each.salt())) {
                System.arraycopy(each.batch(), 0, bytes, each.position(), each.batch().length);
            }
        }
        Envelope.replace(disk, DRAFT, name(number), bytes, bytes.length);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    /** With no slice, the batch ends the segment. */
    private void add(@Nullable Slice slice) {
        int start = unwritten.size();
        unwritten.raw(ZEROS, 0, HEADER_BYTES);
        if (slice != null) {
            slice.write(unwritten);
        }
        int bytes = unwritten.size() - start;
        int checksum = Envelope.checksum(unwritten.buffer(), start + HEADER_BYTES, bytes - HEADER_BYTES);
        ByteBuffer.wrap(unwritten.buffer(), start, HEADER_BYTES)
                .putInt(bytes)
                .putInt(checksum)
                .putInt(headerChecksum(salt, size, bytes, checksum));
        size += bytes;
    }

    static Contents read(Disk disk, long number) throws IOException {
        byte[] bytes = Envelope.readFile(disk, name(number));
        Optional<ByteBuffer> fields = Envelope.open(name(number), bytes, MAGIC);
        List<Slice> slices = new ArrayList<>();
        if (fields.isEmpty() || fields.get().getLong() != number) {
            return new Contents(number, 0, slices, 0, End.DAMAGED);
        }
        long salt = fields.get().getLong();
        ByteBuffer in = ByteBuffer.wrap(bytes);
        int at = Envelope.BYTES;
        for (; isBatch(bytes, at, salt); at += in.getInt(at)) {
            int length = in.getInt(at) - HEADER_BYTES;
            if (length == 0) {
                return new Contents(number, salt, slices, at, End.CONTINUED);
            }
            try {
                slices.add(Slice.read(new Decoder(bytes, at + HEADER_BYTES, length)));
            } catch (MalformedException e) {
                return new Contents(number, salt, slices, at, End.DAMAGED);
            }
        }
        return hasHeaderAfter(in, at, salt)
                ? new Contents(number, salt, slices, at, End.DAMAGED)
                : new Contents(
                        number, salt, slices, at, End.OPEN, bytes, fields.get().getLong() != 0);
    }

    /** A later batch, even a torn one, proves that the one at {@code bad} had been synced. */
    private static boolean hasHeaderAfter(ByteBuffer in, int bad, long salt) {
        for (int at = bad + 1; at < in.limit(); at++) {
            if (isHeader(in, at, salt)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isBatch(byte[] bytes, int at, long salt) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        return isHeader(in, at, salt)
                && in.getInt(at) <= in.limit() - at
                && in.getInt(at + 4) == Envelope.checksum(bytes, at + HEADER_BYTES, in.getInt(at) - HEADER_BYTES);
    }

    private static boolean isHeader(ByteBuffer in, int at, long salt) {
        return in.limit() - at >= HEADER_BYTES
                && in.getInt(at) >= HEADER_BYTES
                && in.getInt(at + 8) == headerChecksum(salt, at, in.getInt(at), in.getInt(at + 4));
    }

    /** Covers the salt and the position, so that bytes inside a payload do not pass for a header. */
    private static int headerChecksum(long salt, long position, int batchBytes, int checksum) {
        ByteBuffer covered = ByteBuffer.allocate(24)
                .putLong(salt)
                .putLong(position)
                .putInt(batchBytes)
                .putInt(checksum);
        return Envelope.checksum(covered.array(), 0, covered.capacity());
    }
}
