package dev.stillframe.core.replica;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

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
