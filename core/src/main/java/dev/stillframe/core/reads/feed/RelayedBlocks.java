package dev.stillframe.core.reads.feed;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.List;

/**
 * Blocks that a {@link FeedRelay} passes on. With none, and no base, it ends the subscription.
 *
 * @param replica the node that the relay hears, which has the states of these blocks, or {@link Topology#NO_NODE}
 */
public record RelayedBlocks(int group, int replica, Blocks blocks) implements LinkMessage {
    static RelayedBlocks refusal(int group) {
        return new RelayedBlocks(group, Topology.NO_NODE, new Blocks(null, List.of()));
    }

    public static RelayedBlocks read(Decoder in, Topology topology) {
        return new RelayedBlocks(in.below(Topology.MOST_GROUPS), in.below(topology.nodes() + 1) - 1, Blocks.read(in));
    }

    boolean isRefusal() {
        return blocks.base() == null && blocks.blocks().isEmpty();
    }

    @Override
    public Tag tag() {
        return Tag.RELAYED_BLOCKS;
    }

    @Override
    public void write(Encoder out) {
        blocks.write(out.varint(group).varint(replica + 1));
    }
}
