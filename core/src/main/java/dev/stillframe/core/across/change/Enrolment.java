package dev.stillframe.core.across.change;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.List;

/**
 * The machines that an operator has made ready for one epoch. Only an operator can, since the key that signs their certificates is offline.
 *
 * @param keys the public keys of the new processes
 * @param machines as an {@link Epoch} has them
 */
public record Enrolment(long epoch, List<byte[]> keys, byte[] machines) {
    public static final Enrolment NONE = new Enrolment(0, List.of(), new byte[0]);

    static Enrolment read(Decoder in) {
        return new Enrolment(in.i64(), in.list(Decoder::bytes), in.bytes());
    }

    void write(Encoder out) {
        out.i64(epoch).list(keys, (key, to) -> to.bytes(key)).bytes(machines);
    }
}
