package dev.stillframe.core.frame;

import dev.stillframe.core.link.LinkMessage;
import dev.stillframe.core.link.Tag;
import dev.stillframe.core.wire.Encoder;

/** Rows of one node's {@link SealTable}, encoded once for all who get them. */
record Bulletin(byte[] rows) implements LinkMessage {
    @Override
    public Tag tag() {
        return Tag.BULLETIN;
    }

    @Override
    public void write(Encoder out) {
        out.raw(rows);
    }
}
