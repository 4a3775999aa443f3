package dev.stillframe.core.updates.submit;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.updates.block.Identity;

/**
 * A node does not lead the term of a {@link Forward}, and names the newest leader that it knows.
 *
 * @param neverProposed whether it led that term, and knows that the command did not get into the log
 */
public record Redirect(Identity.Attempt attempt, long term, boolean neverProposed, int leader, long leaderTerm)
        implements LinkMessage {
    public static Redirect read(Decoder in, Topology topology) {
        return new Redirect(Identity.Attempt.read(in), in.varint(), in.bool(), in.below(topology.nodes()), in.varint());
    }

    @Override
    public Tag tag() {
        return Tag.REDIRECT;
    }

    @Override
    public void write(Encoder out) {
        attempt.writeTo(out).varint(term).bool(neverProposed).varint(leader).varint(leaderTerm);
    }
}
