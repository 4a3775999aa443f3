package dev.stillframe.core.reads.proof;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.group.state.Witness;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of one group at one frame, as proofs show them before cluster version 3. That reveals their neighbours.
 *
 * @param headers that of the group's height in the frame, and then the next, whose later stamp shows that no other
 *     height is the frame's. A height that is stamped exactly at the frame needs no next one
 * @param rows the pruned tree that a {@link Witness} wrote
 */
public record Excerpt(List<Header> headers, byte[] rows) implements Shown {
    public static final int FORMAT = 1;

    /** Null if it would be too large. */
    static @Nullable Excerpt of(List<Header> headers, Snapshot state, List<Range> ranges) {
        Witness witness = new Witness(state);
        long left = Proof.MOST_BYTES;
        for (Range range : ranges) {
            left -= Range.bytesOf(range.scan(witness, left));
            if (left < 0) {
                return null;
            }
        }
        byte[] rows = witness.toBytes();
        return rows.length > Proof.MOST_BYTES ? null : new Excerpt(headers, rows);
    }

    static Excerpt read(Decoder in) {
        Excerpt excerpt = new Excerpt(in.list(Header::read), in.bytes());
        if (excerpt.headers.isEmpty()) {
            throw new MalformedException("an excerpt has no header");
        }
        return excerpt;
    }

    @Override
    public int format() {
        return FORMAT;
    }

    @Override
    public long height() {
        return headers.getFirst().height();
    }

    @Override
    public byte[] digest(long frame) {
        return headers.getLast().digest();
    }

    @Override
    public void write(Encoder out) {
        out.list(headers, Header::write).bytes(rows);
    }

    @Override
    public void writeHeight(JsonGenerator out) throws IOException {
        out.writeArrayFieldStart("headers");
        for (Header header : headers) {
            Encoder encoded = new Encoder();
            header.write(encoded);
            out.writeBinary(encoded.toBytes());
        }
        out.writeEndArray();
    }
}
