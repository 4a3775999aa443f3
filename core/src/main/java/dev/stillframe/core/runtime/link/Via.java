package dev.stillframe.core.runtime.link;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/**
 * Carries a message through a third node, for a replica that other groups can reach better than its own can.
 *
 * @param body the inner message, which the target takes as coming from {@code origin}
 */
public record Via(int origin, int target, Tag inner, byte[] body) implements LinkMessage {
    public static Via of(int origin, int target, LinkMessage message) {
        Encoder body = new Encoder();
        message.write(body);
        return new Via(origin, target, message.tag(), body.toBytes());
    }

    public static Via read(Decoder in, Topology topology) {
        return new Via(in.below(topology.nodes()), in.below(topology.nodes()), in.oneOf(Tag.values()), in.bytes());
    }

    @Override
    public Tag tag() {
        return Tag.VIA;
    }

    @Override
    public void write(Encoder out) {
        out.varint(origin).varint(target).varint(inner.ordinal()).bytes(body);
    }
}
