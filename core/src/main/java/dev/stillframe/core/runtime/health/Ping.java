package dev.stillframe.core.runtime.health;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.List;

/**
 * Times the round trip between two processes that share a group.
 *
 * @param sentAt on the monotonic clock of the process that asks
 * @param stalledMicros the longest that its sender's own thread has lately stood still
 * @param usualStallMicros the length of the stall that a message meets there, on average
 * @param suspects the processes that its sender finds slow
 */
public record Ping(Kind kind, long sentAt, int stalledMicros, int usualStallMicros, List<Integer> suspects)
        implements LinkMessage {
    static final int MOST_STALLED_MICROS = 10_000_000;

    private static final Kind[] KINDS = Kind.values();

    /** What its receiver is to do. */
    public enum Kind {
        /** Echo this, and time your own round trips. */
        ALARM,
        ASK,
        ECHO
    }

    public static Ping read(Decoder in, Topology topology) {
        return new Ping(
                in.oneOf(KINDS),
                in.i64(),
                in.below(MOST_STALLED_MICROS + 1),
                in.below(MOST_STALLED_MICROS + 1),
                in.list(each -> each.below(topology.nodes())));
    }

    @Override
    public Tag tag() {
        return Tag.PING;
    }

    @Override
    public void write(Encoder out) {
        out.varint(kind.ordinal())
                .i64(sentAt)
                .varint(stalledMicros)
                .varint(usualStallMicros)
                .list(suspects, (node, to) -> to.varint(node));
    }
}
