package dev.stillframe.core.replica;

import dev.stillframe.core.link.LinkMessage;
import dev.stillframe.core.link.Tag;
import dev.stillframe.core.wire.Decoder;
import dev.stillframe.core.wire.Encoder;

/** Asks a replica for a {@link CodeRow}: the deployment's, or a jar's. */
record AskCode(byte[] key) implements LinkMessage {
    static AskCode read(Decoder in) {
        return new AskCode(in.bytes());
    }

    @Override
    public Tag tag() {
        return Tag.ASK_CODE;
    }

    @Override
    public void write(Encoder out) {
        out.bytes(key);
    }
}
