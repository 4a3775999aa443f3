package dev.stillframe.core.updates.reproduce;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/**
 * What a follower made of a {@link Proposal}.
 *
 * @param digest the proposal's
 * @param update the index of the update that differed or stalled, or the number of updates if none did
 * @param own what the follower computed instead, in short, so that two that differ from the leader can be compared
 */
public record Finding(byte[] digest, Kind kind, int update, long own) implements LinkMessage {
    public enum Kind {
        SAME,
        DIFFERENT,
        STALLED,

        /** It came out differently under another release than the leader's, so neither replica need be damaged. */
        OTHER_RELEASE
    }

    public static Finding read(Decoder in) {
        return new Finding(in.raw(Sha256.BYTES), in.oneOf(Kind.values()), in.below(Integer.MAX_VALUE), in.i64());
    }

    @Override
    public Tag tag() {
        return Tag.FINDING;
    }

    @Override
    public void write(Encoder out) {
        out.raw(digest).varint(kind.ordinal()).varint(update).i64(own);
    }
}
