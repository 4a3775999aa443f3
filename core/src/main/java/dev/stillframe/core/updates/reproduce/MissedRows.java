package dev.stillframe.core.updates.reproduce;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;

/** Rows that a leader is loading for its next updates, and that whoever reproduces those will need too. */
public record MissedRows(List<Range> ranges) implements LinkMessage {
    public static MissedRows read(Decoder in) {
        return new MissedRows(in.list(Range::read));
    }

    @Override
    public Tag tag() {
        return Tag.MISSED_ROWS;
    }

    @Override
    public void write(Encoder out) {
        out.list(ranges, Range::write);
    }

    /** A bit of {@code replicas} stands for each. */
    public void sendTo(Node node, int replicas) {
        for (int replica = 0; replica < node.topology().replicas() && !ranges.isEmpty(); replica++) {
            if ((replicas >> replica & 1) != 0) {
                node.send(node.sibling(replica), this);
            }
        }
    }
}
