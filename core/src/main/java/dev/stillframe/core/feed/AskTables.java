package dev.stillframe.core.feed;

import dev.stillframe.core.link.LinkMessage;
import dev.stillframe.core.link.Tag;
import dev.stillframe.core.wire.Encoder;

/** Asks a replica for its group's {@link TableSizes}. */
public record AskTables() implements LinkMessage {
    @Override
    public Tag tag() {
        return Tag.ASK_TABLES;
    }

    @Override
    public void write(Encoder out) {}
}
