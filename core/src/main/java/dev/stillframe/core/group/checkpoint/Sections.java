package dev.stillframe.core.group.checkpoint;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.runtime.host.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Reads a checkpoint's file, which is checksummed sections: the format's name and version, the {@link Manifest}, and then the state. */
final class Sections {
    static final String FORMAT = "stillframe checkpoint";

    /** The version in which each chunk of the state follows, as in a backup. */
    static final int WHOLE = 1;

    /** The version in which one section follows, which says where the state lies in the page files beside it. */
    static final int PAGED = 2;

    /** A section starts with the length of its contents and their CRC-32C, four bytes each. */
    private static final int HEADER_BYTES = 8;

    private static final int MAX_BYTES = 16 << 20;

    private final DiskFile file;
    private final long size;
    private byte[] buffer = {};
    private long position;

    Sections(DiskFile file) throws IOException {
        this.file = file;
        this.size = file.size();
    }

    /** Writes the first two. */
    static void writeStart(int version, Checkpoint checkpoint, Encoder out) {
        write(out, () -> out.string(FORMAT).varint(version));
        write(out, () -> Manifest.of(checkpoint).write(out));
    }

    static void write(Encoder out, Runnable contents) {
        int start = out.size();
        out.i64(0);
        contents.run();
        int length = out.size() - start - HEADER_BYTES;
        if (length > MAX_BYTES) {
            throw new IllegalArgumentException("a checkpoint's header is longer than " + MAX_BYTES + " bytes");
        }
        ByteBuffer.wrap(out.buffer(), start, HEADER_BYTES)
                .putInt(length)
                .putInt(checksum(out.buffer(), start + HEADER_BYTES, length));
    }

    /** Covers the length too, so that a run of zeros is not a valid section. */
    static int checksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Integer.BYTES).putInt(length).array());
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }

    /**
     * Reads the first two.
     *
     * @throws IOException if the file is intact, but its version is not within those bounds
     */
    Manifest readStart(int leastVersion, int mostVersion) throws IOException {
        long version = readVersion();
        if (version < leastVersion || version > mostVersion) {
            throw new IOException("the checkpoint has format version " + version + ", but this release reads only "
                    + mostVersion + " there: run the release that wrote it, or a later one");
        }
        return Manifest.read(next());
    }

    /** Whether a file begins, intact, as one of the version {@link #WHOLE} does. */
    static boolean isWhole(DiskFile file) throws IOException {
        try {
            return new Sections(file).readVersion() == WHOLE;
        } catch (MalformedException _) {
            return false;
        }
    }

    private long readVersion() throws IOException {
        Decoder preamble = next();
        if (!preamble.string().equals(FORMAT)) {
            throw new MalformedException("the file is not a checkpoint");
        }
        return preamble.varint();
    }

    /** The contents of the next section, which are good until the next call. */
    Decoder next() throws IOException {
        ByteBuffer header = ByteBuffer.wrap(read(HEADER_BYTES));
        int length = header.getInt();
        int expected = header.getInt();
        if (checksum(read(length), 0, length) != expected) {
            throw new MalformedException("the section that ends at byte " + position + " fails its checksum");
        }
        return new Decoder(buffer, 0, length);
    }

    void requireEnd() {
        if (position != size) {
            throw new MalformedException("data follows the last section");
        }
    }

    private byte[] read(int length) throws IOException {
        if (length < 0 || length > Math.min(MAX_BYTES, size - position)) {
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
