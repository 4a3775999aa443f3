package dev.stillframe.core.reads.feed;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/** Asks a replica for its group's {@link TableSizes}. */
public record AskTables() implements LinkMessage {
    @Override
    public Tag tag() {
        return Tag.ASK_TABLES;
    }

    @Override
    public void write(Encoder out) {}
}
