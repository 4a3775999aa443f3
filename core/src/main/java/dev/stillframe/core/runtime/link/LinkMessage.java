package dev.stillframe.core.runtime.link;

import dev.stillframe.core.base.wire.Encoder;

/** Something that one node tells another. It may be lost, late, repeated or reordered. */
public interface LinkMessage {
    Tag tag();

    void write(Encoder out);
}
