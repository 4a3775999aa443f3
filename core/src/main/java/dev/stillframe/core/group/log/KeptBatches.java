package dev.stillframe.core.group.log;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.host.Disk;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/** What a whole {@link Journal} had for the folders that a start could not open. It is one file for each run, in the node's own folder. */
final class KeptBatches {
    private static final String PREFIX = "journal-";
    private static final int MAGIC = 0x53464A4B; // "SFJK"

    private KeptBatches() {}

    static boolean areOn(Disk own) throws IOException {
        return own.list().stream().anyMatch(name -> name.startsWith(PREFIX));
    }

    /** A file that exists stays, since a crash may have left only a part of the journal since. */
    static void write(Disk own, long run, List<Placed> batches) throws IOException {
        if (!own.list().contains(nameOf(run))) {
            byte[] body = new Encoder()
                    .list(batches, (each, out) -> out.bytes(each.encode()))
                    .toBytes();
            byte[] file = new Encoder()
                    .raw(Envelope.of(MAGIC, run, Envelope.checksum(body, 0, body.length)))
                    .raw(body)
                    .toBytes();
            Envelope.replace(own, PREFIX + "draft", nameOf(run), file, file.length);
        }
    }

    /** Those of a run, unless they are missing or damaged. */
    static Optional<List<Placed>> read(Disk own, long run) throws IOException {
        if (!own.list().contains(nameOf(run))) {
            return Optional.empty();
        }
        byte[] file = Envelope.readFile(own, nameOf(run));
        int length = file.length - Envelope.BYTES;
        return Envelope.open(nameOf(run), file, MAGIC)
                .filter(in -> in.getLong() == run && in.getLong() == Envelope.checksum(file, Envelope.BYTES, length))
                .map(_ -> new Decoder(file, Envelope.BYTES, length).list(in -> Placed.decode(in.bytes())));
    }

    static void deleteAll(Disk own) throws IOException {
        for (String name : own.list()) {
            if (name.startsWith(PREFIX)) {
                own.delete(name);
            }
        }
    }

    private static String nameOf(long run) {
        return PREFIX + HexFormat.of().toHexDigits(run);
    }
}
