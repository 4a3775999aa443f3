package dev.stillframe.core.reads.feed;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/** Asks a replica for about so many bytes of its rows at a height. The answer is a {@link ProvenPiece}. */
public record AskPiece(long id, long height, byte[] from, byte[] to, int bytes, int mostValueBytes)
        implements LinkMessage {
    static final int MOST_BYTES = 256 << 10;

    public static AskPiece read(Decoder in) {
        return new AskPiece(
                in.i64(), in.varint(), in.bytes(), in.bytes(), in.below(MOST_BYTES + 1), in.below(MOST_BYTES + 1));
    }

    @Override
    public Tag tag() {
        return Tag.ASK_PIECE;
    }

    @Override
    public void write(Encoder out) {
        out.i64(id).varint(height).bytes(from).bytes(to).varint(bytes).varint(mostValueBytes);
    }
}
