package dev.stillframe.core.updates.archive;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.List;

/** A frame that a fresh read of all these groups could take: it is in order, and holds all that was acknowledged before it was asked for. */
record FrameOffer(String cluster, SavedSettings settings, long frame, List<Integer> groups) {
    static FrameOffer of(byte[] bytes) {
        var in = new Decoder(bytes);
        return new FrameOffer(
                in.string(), SavedSettings.read(in), in.i64(), in.list(each -> each.below(Topology.MOST_GROUPS)));
    }

    byte[] toBytes() {
        return settings.write(new Encoder().string(cluster))
                .i64(frame)
                .list(groups, (group, to) -> to.varint(group))
                .toBytes();
    }
}
