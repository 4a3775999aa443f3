package dev.stillframe.core.reads.export;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.List;

/** Asks a replica what its group had made of some borrowed rows at a frame. The answer is an {@link Amended}. */
public record AskAmendments(long id, long frame, List<byte[]> keys) implements LinkMessage {
    public static AskAmendments read(Decoder in) {
        return new AskAmendments(in.i64(), in.i64(), in.list(Decoder::bytes));
    }

    @Override
    public Tag tag() {
        return Tag.ASK_AMENDMENTS;
    }

    @Override
    public void write(Encoder out) {
        out.i64(id).i64(frame).list(keys, (key, _) -> out.bytes(key));
    }
}
