package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/**
 * A request for a leader's table. Any other replica passes it to the leader that it follows.
 *
 * @param stamp the asker hears again once the group has sealed this
 * @param question what a {@link Confirmation} repeats
 */
public record Ask(int asker, Kind kind, long stamp, long question) implements LinkMessage {
    private static final Kind[] KINDS = Kind.values();

    /** What the asker wants. */
    public enum Kind {
        /** From a leader that has waited too long for the seal. */
        SEAL,
        /** From a node that serves reads: the table whenever a new frame is ready, and an anchor of each kind. */
        LISTEN,
        /** From a shared node that leaves its reads to readers: the same, but in a crowd the table only now and then. */
        STAND_BY,
        /** From a follower that serves no reads yet: a round of the timekeepers, so that its first read need not wait for one. */
        DATE,
        /** From a node with a read that waits: a round of the timekeepers, and then another block in every group. */
        ROUND,
        /** From a node with a read that waits for this group: a confirmation at once, and its next few attestations. */
        CONFIRM
    }

    public static Ask read(Decoder in, Topology topology) {
        return new Ask(in.below(topology.nodes()), in.oneOf(KINDS), in.i64(), in.i64());
    }

    @Override
    public Tag tag() {
        return Tag.ASK;
    }

    @Override
    public void write(Encoder out) {
        out.varint(asker).varint(kind.ordinal()).i64(stamp).i64(question);
    }
}
