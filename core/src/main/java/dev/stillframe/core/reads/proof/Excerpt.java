package dev.stillframe.core.reads.proof;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.ledger.Header;
import java.util.List;

/**
 * Some rows of one group at one frame.
 *
 * @param headers that of the group's height in the frame, and then the next, whose later stamp shows that no other
 *     height is the frame's. A height that is stamped exactly at the frame needs no next one
 * @param rows the pruned tree that a {@link dev.stillframe.core.group.state.Witness} wrote
 */
public record Excerpt(List<Header> headers, byte[] rows) {
    static Excerpt read(Decoder in) {
        Excerpt excerpt = new Excerpt(in.list(Header::read), in.bytes());
        if (excerpt.headers.isEmpty()) {
            throw new MalformedException("an excerpt has no header");
        }
        return excerpt;
    }

    void write(Encoder out) {
        out.list(headers, Header::write).bytes(rows);
    }
}
