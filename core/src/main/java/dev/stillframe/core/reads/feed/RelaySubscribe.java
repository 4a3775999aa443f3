package dev.stillframe.core.reads.feed;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;

/** A {@link Subscribe} for a {@link FeedRelay}, which has several groups. */
public record RelaySubscribe(int group, Subscribe subscribe) implements LinkMessage {
    public static RelaySubscribe read(Decoder in) {
        return new RelaySubscribe(in.below(Topology.MOST_GROUPS), Subscribe.read(in));
    }

    @Override
    public Tag tag() {
        return Tag.RELAY_SUBSCRIBE;
    }

    @Override
    public void write(Encoder out) {
        subscribe.write(out.varint(group));
    }
}
