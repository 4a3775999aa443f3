package dev.stillframe.core.reads.export;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.List;

/** The first of the amendments that were asked for, as they are stored. Each is empty if there is none. A replica that has lost the frame gives none at all. */
public record Amended(long id, List<byte[]> stored) implements LinkMessage {
    public static Amended read(Decoder in) {
        return new Amended(in.i64(), in.list(Decoder::bytes));
    }

    @Override
    public Tag tag() {
        return Tag.AMENDED;
    }

    @Override
    public void write(Encoder out) {
        out.i64(id).list(stored, (value, _) -> out.bytes(value));
    }
}
