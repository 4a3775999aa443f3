package dev.stillframe.core.group.log;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.host.Disk;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;

/** A file beside the log that is replaced whole. Its envelope has the checksum of the rest. Its methods block. */
public record CheckedFile(String name, int magic) {
    public void write(Disk disk, byte[] body) throws IOException {
        Encoder out = new Encoder()
                .raw(Envelope.of(magic, Envelope.checksum(body, 0, body.length)))
                .raw(body);
        Envelope.replace(disk, name + "-draft", name, out.buffer(), out.size());
    }

    /** The body, unless the file is missing or damaged. */
    public Optional<byte[]> read(Disk disk) throws IOException {
        if (!disk.list().contains(name)) {
            return Optional.empty();
        }
        byte[] file = Envelope.readFile(disk, name);
        return Envelope.open(name, file, magic)
                .filter(fields ->
                        fields.getLong() == Envelope.checksum(file, Envelope.BYTES, file.length - Envelope.BYTES))
                .map(_ -> Arrays.copyOfRange(file, Envelope.BYTES, file.length));
    }
}
