package dev.stillframe.core.reads.proof;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Header;
import java.util.List;

/**
 * Some rows of one group at one frame, as proofs show them before cluster version 3. That reveals their neighbours.
 *
 * @param headers that of the group's height in the frame, and then the next, whose later stamp shows that no other
 *     height is the frame's. A height that is stamped exactly at the frame needs no next one
 * @param rows the pruned tree that {@code ProvenRows} parses
 */
public record Excerpt(List<Header> headers, byte[] rows) implements Shown {
    public static final int FORMAT = 1;

    /** Whether its node has also signed the answer's trace, as nodes do from cluster version 3 on. */
    public boolean coversTrace() {
        return headers.getFirst().regime().version() >= 3;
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
}
