package dev.stillframe.core.fetch;

import dev.stillframe.core.link.LinkMessage;
import dev.stillframe.core.link.Tag;
import dev.stillframe.core.state.Entry;
import dev.stillframe.core.wire.Decoder;
import dev.stillframe.core.wire.Encoder;
import java.util.List;

/**
 * The answer to a {@link Copy}, which has no rows once the table has ended.
 *
 * @param restRows about how many rows the table has, if this is its first part
 */
public record Copied(long id, long height, long restRows, List<Entry> rows) implements LinkMessage {
    public static Copied read(Decoder in) {
        return new Copied(in.i64(), in.varint(), in.varint(), in.list(row -> new Entry(row.bytes(), row.bytes())));
    }

    @Override
    public Tag tag() {
        return Tag.COPIED;
    }

    @Override
    public void write(Encoder out) {
        out.i64(id).varint(height).varint(restRows);
        out.list(rows, (row, to) -> to.bytes(row.key()).bytes(row.value()));
    }
}
