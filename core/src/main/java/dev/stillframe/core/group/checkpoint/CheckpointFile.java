package dev.stillframe.core.group.checkpoint;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.state.ChunkReader;
import dev.stillframe.core.group.state.Chunks;
import dev.stillframe.core.group.state.Scrub;
import dev.stillframe.core.runtime.host.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * A checkpoint as a file of checksummed sections: the format's name and version, the {@link Manifest}, then each
 * chunk. Every call blocks.
 */
public final class CheckpointFile {
    static final String FORMAT = "stillframe checkpoint";
    static final int VERSION = 1;

    /** A section starts with the length of its contents and their CRC-32C, four bytes each. */
    private static final int SECTION_HEADER_BYTES = 8;

    private static final int MAX_SECTION_BYTES = 16 << 20;

    /** Syncing this often keeps few dirty pages for the log's syncs to wait behind. */
    private static final int PARTS_PER_SLICE = 8;

    private static final int CHUNKS_PER_PART = 2;

    private CheckpointFile() {}

    /** Replaces the file's contents, and syncs it. */
    public static void write(Checkpoint checkpoint, DiskFile file) throws IOException {
        Writer writer = new Writer(checkpoint, false);
        while (!writer.isDone()) {
            writer.writeSlice(file);
        }
    }

    /**
     * Reads a checkpoint, and verifies its root hash.
     *
     * @throws MalformedException if the file is damaged
     * @throws IOException if it cannot be read, or is intact but of a version that this release does not know
     */
    public static Checkpoint read(DiskFile file) throws IOException {
        Sections sections = new Sections(file);
        Manifest manifest = readManifest(sections);
        ChunkReader reader = new ChunkReader();
        for (int i = 0; i < manifest.chunks(); i++) {
            reader.read(sections.next());
        }
        if (sections.position != file.size()) {
            throw new MalformedException("data follows the last chunk");
        }
        return manifest.verify(reader);
    }

    /** As {@link #read}, but only the header of its block. */
    static byte[] readHeader(DiskFile file) throws IOException {
        return readManifest(new Sections(file)).header();
    }

    private static Manifest readManifest(Sections sections) throws IOException {
        Decoder preamble = sections.next();
        if (!preamble.string().equals(FORMAT)) {
            throw new MalformedException("the file is not a checkpoint");
        }
        long version = preamble.varint();
        if (version != VERSION) {
            throw new IOException("the checkpoint has format version " + version + ", but this release reads only "
                    + VERSION + ": run the release that wrote it, or a later one");
        }
        return Manifest.read(sections.next());
    }

    /** Into how many parts {@link #writePart} cuts the file. */
    public static int parts(Checkpoint checkpoint) {
        return Math.ceilDiv(Chunks.count(checkpoint.state()), CHUNKS_PER_PART);
    }

    /** Appends about half a megabyte of the file, which is all its parts in order. */
    public static Encoder writePart(Checkpoint checkpoint, int index, Encoder out) {
        if (index == 0) {
            writeSection(out, () -> out.string(FORMAT).varint(VERSION));
            writeSection(out, () -> Manifest.of(checkpoint).write(out));
        }
        chunksOf(checkpoint, index)
                .forEach(chunk -> writeSection(out, () -> Chunks.write(checkpoint.state(), chunk, out)));
        return out;
    }

    private static IntStream chunksOf(Checkpoint checkpoint, int part) {
        int first = part * CHUNKS_PER_PART;
        return IntStream.range(first, Math.min(first + CHUNKS_PER_PART, Chunks.count(checkpoint.state())));
    }

    private static void writeSection(Encoder out, Runnable contents) {
        int start = out.size();
        out.i64(0);
        contents.run();
        int length = out.size() - start - SECTION_HEADER_BYTES;
        if (length > MAX_SECTION_BYTES) {
            throw new IllegalArgumentException("a checkpoint's header is longer than " + MAX_SECTION_BYTES + " bytes");
        }
        ByteBuffer.wrap(out.buffer(), start, SECTION_HEADER_BYTES)
                .putInt(length)
                .putInt(checksum(out.buffer(), start + SECTION_HEADER_BYTES, length));
    }

    /** Covers the length too, so that a run of zeros is not a valid section. */
    static int checksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Integer.BYTES).putInt(length).array());
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }

    /** Writes a checkpoint a few megabytes at a time, so that other jobs can run in between. */
    static final class Writer {
        private final Checkpoint checkpoint;
        private final boolean scrub;
        private final Encoder part = new Encoder();
        private long position;
        private int nextPart;

        Writer(Checkpoint checkpoint, boolean scrub) {
            this.scrub = scrub;
            this.checkpoint = checkpoint;
        }

        boolean isDone() {
            return nextPart == parts(checkpoint);
        }

        /** Writes and syncs the next slice. */
        void writeSlice(DiskFile file) throws IOException {
            if (position == 0) {
                file.truncate(0);
            }
            for (int i = 0; i < PARTS_PER_SLICE && !isDone(); i++) {
                writePart(checkpoint, nextPart, part.truncate(0));
                if (scrub) {
                    chunksOf(checkpoint, nextPart).forEach(chunk -> Scrub.requireIntact(checkpoint.state(), chunk));
                }
                nextPart++;
                file.write(position, part.buffer(), 0, part.size());
                position += part.size();
            }
            file.sync();
        }
    }

    private static final class Sections {
        private final DiskFile file;
        private final long size;
        private byte[] buffer = {};
        private long position;

        Sections(DiskFile file) throws IOException {
            this.file = file;
            this.size = file.size();
        }

        /** The contents of the next section, which are good until the next call. */
        Decoder next() throws IOException {
            ByteBuffer header = ByteBuffer.wrap(read(SECTION_HEADER_BYTES));
            int length = header.getInt();
            int expected = header.getInt();
            if (checksum(read(length), 0, length) != expected) {
                throw new MalformedException("the section that ends at byte " + position + " fails its checksum");
            }
            return new Decoder(buffer, 0, length);
        }

        private byte[] read(int length) throws IOException {
            if (length < 0 || length > Math.min(MAX_SECTION_BYTES, size - position)) {
                throw new MalformedException("the file is cut short or damaged at byte " + position);
            }
            if (buffer.length < length) {
                buffer = new byte[length];
            }
            file.read(position, buffer, 0, length);
            position += length;
            return buffer;
        }
    }
}
