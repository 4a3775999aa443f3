package dev.stillframe.core.reads.feed;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.state.RangeProof;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/** The answer to an {@link AskPiece}: a {@link RangeProof}, or no bytes if the replica cannot give one now. */
public record ProvenPiece(long id, byte[] proof) implements LinkMessage {
    public static ProvenPiece read(Decoder in) {
        return new ProvenPiece(in.i64(), in.bytes());
    }

    @Override
    public Tag tag() {
        return Tag.PROVEN_PIECE;
    }

    @Override
    public void write(Encoder out) {
        out.i64(id).bytes(proof);
    }
}
