package dev.stillframe.core.reads.feed;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/**
 * Starts, renews or ends a subscription to a group's blocks.
 *
 * @param height the last that the subscriber has, or {@link #NO_HEIGHT} if it will start wherever it is told to
 */
public record Subscribe(Kind kind, long height) implements LinkMessage {
    static final long NO_HEIGHT = -1;

    private static final Kind[] KINDS = Kind.values();

    /** What is asked. */
    public enum Kind {
        /** Send the blocks after the height, whatever was sent before. */
        START,
        /** The blocks through the height are applied, so more may be sent. */
        RENEW,
        STOP
    }

    public static Subscribe read(Decoder in) {
        return new Subscribe(in.oneOf(KINDS), in.varint() - 1);
    }

    @Override
    public Tag tag() {
        return Tag.SUBSCRIBE;
    }

    @Override
    public void write(Encoder out) {
        out.varint(kind.ordinal()).varint(height + 1);
    }
}
