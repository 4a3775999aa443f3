package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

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
