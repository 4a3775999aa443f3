package dev.stillframe.core.group.log;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/**
 * A batch, and where it was written.
 *
 * @param log the number in its folder's {@link JournalMark}
 */
record Placed(long log, long segment, long salt, int position, byte[] batch) {
    byte[] encode() {
        return new Encoder(batch.length + 40)
                .varint(log)
                .varint(segment)
                .varint(salt)
                .varint(position)
                .bytes(batch)
                .toBytes();
    }

    static Placed decode(byte[] bytes) {
        var in = new Decoder(bytes);
        return new Placed(in.varint(), in.varint(), in.varint(), Math.toIntExact(in.varint()), in.bytes());
    }
}
