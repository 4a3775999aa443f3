package dev.stillframe.core.group.log;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.Arrays;

/**
 * A batch, and where it was written.
 *
 * @param log the number in its folder's {@link JournalMark}
 */
record Placed(long log, long segment, long salt, int position, byte[] batch) {
    byte[] encode() {
        return encode(log, segment, salt, position, batch, 0, batch.length);
    }

    /** The same for a batch that is a part of an array. */
    static byte[] encode(long log, long segment, long salt, int position, byte[] bytes, int offset, int length) {
        Encoder head = new Encoder()
                .varint(log)
                .varint(segment)
                .varint(salt)
                .varint(position)
                .varint(length);
        byte[] encoded = Arrays.copyOf(head.buffer(), head.size() + length);
        System.arraycopy(bytes, offset, encoded, head.size(), length);
        return encoded;
    }

    static Placed decode(byte[] bytes) {
        var in = new Decoder(bytes);
        return new Placed(in.varint(), in.varint(), in.varint(), Math.toIntExact(in.varint()), in.bytes());
    }
}
