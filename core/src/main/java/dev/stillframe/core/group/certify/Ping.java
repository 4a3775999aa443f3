package dev.stillframe.core.group.certify;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/**
 * Times the round trip between two replicas of a group.
 *
 * @param reachMicros in an echo, how long its sender last took to hear back from a majority
 */
public record Ping(Kind kind, long sentAt, long reachMicros) implements LinkMessage {
    private static final Kind[] KINDS = Kind.values();

    /** Which step of a survey it is. */
    public enum Kind {
        /** From the leader: echo this, and time your own round trips. */
        SURVEY,
        ASK,
        ECHO
    }

    public static Ping read(Decoder in) {
        return new Ping(in.oneOf(KINDS), in.i64(), in.varint());
    }

    @Override
    public Tag tag() {
        return Tag.PING;
    }

    @Override
    public void write(Encoder out) {
        out.varint(kind.ordinal()).i64(sentAt).varint(reachMicros);
    }
}
