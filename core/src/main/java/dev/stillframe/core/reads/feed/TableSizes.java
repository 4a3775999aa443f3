package dev.stillframe.core.reads.feed;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.List;

/** The tables of the sender's group that have rows. This is only advice on what to copy, so nothing checks it. */
public record TableSizes(List<Size> tables) implements LinkMessage {
    /** About the bytes that a table would take in a store. */
    public record Size(long table, long bytes) {}

    public static TableSizes read(Decoder in) {
        return new TableSizes(in.list(size -> new Size(size.i64(), size.varint())));
    }

    @Override
    public Tag tag() {
        return Tag.TABLE_SIZES;
    }

    @Override
    public void write(Encoder out) {
        out.list(tables, (size, to) -> to.i64(size.table()).varint(size.bytes()));
    }
}
