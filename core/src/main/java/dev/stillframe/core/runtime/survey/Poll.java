package dev.stillframe.core.runtime.survey;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/** Asks a node for its {@link Vitals}, and perhaps for its report of its clients' calls. */
record Poll(boolean withReport) implements LinkMessage {
    @Override
    public Tag tag() {
        return Tag.POLL;
    }

    @Override
    public void write(Encoder out) {
        out.bool(withReport);
    }
}
