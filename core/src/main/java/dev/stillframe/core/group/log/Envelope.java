package dev.stillframe.core.group.log;

import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * How each file of the log begins: a magic number, the version, 24 bytes of fields and a checksum. Later versions must
 * keep this shape, so that a newer file can be told from a damaged one.
 */
final class Envelope {
    static final int BYTES = 36;
    private static final int VERSION = 1;
    private static final int CHECKED_BYTES = BYTES - Integer.BYTES;

    private Envelope() {}

    /** Atomically and durably makes {@code name} a file that holds just an envelope. */
    static void create(Disk disk, String draft, String name, int magic, long... fields) throws IOException {
        replace(disk, draft, name, of(magic, fields), BYTES);
    }

    static byte[] of(int magic, long... fields) {
        ByteBuffer out = ByteBuffer.allocate(BYTES).putInt(magic).putInt(VERSION);
        out.asLongBuffer().put(fields);
        out.putInt(CHECKED_BYTES, checksum(out.array(), 0, CHECKED_BYTES));
        return out.array();
    }

    /** Atomically and durably makes {@code name} a file that holds the start of {@code contents}. */
    static void replace(Disk disk, String draft, String name, byte[] contents, int length) throws IOException {
        try (DiskFile file = disk.open(draft)) {
            file.truncate(0);
            file.write(0, contents, 0, length);
            file.sync();
        }
        disk.rename(draft, name);
        disk.syncFolder();
    }

    /** The fields, unless the envelope is damaged. */
    static Optional<ByteBuffer> open(String name, byte[] contents, int magic) throws IOException {
        ByteBuffer in = ByteBuffer.wrap(contents);
        if (contents.length < BYTES
                || in.getInt(CHECKED_BYTES) != checksum(contents, 0, CHECKED_BYTES)
                || in.getInt() != magic) {
            return Optional.empty();
        }
        int version = in.getInt();
        if (version != VERSION) {
            throw new IOException("the file " + name + " has format version " + version + ", but this build reads only "
                    + VERSION + ": run the newer Stillframe that wrote it");
        }
        return Optional.of(in);
    }

    /** Syncs first, because what a killed process wrote can be read without being durable. */
    static byte[] readFile(Disk disk, String name) throws IOException {
        try (DiskFile file = disk.open(name)) {
            file.sync();
            byte[] contents = new byte[Math.toIntExact(file.size())];
            file.read(0, contents, 0, contents.length);
            return contents;
        }
    }

    static int checksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
