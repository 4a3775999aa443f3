package dev.stillframe.core.updates.archive;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.frame.Verdict;
import java.util.List;

/** A frame that a replica has sealed, the groups that it knows of, and whether their updates are in order there. */
public record FrameOffer(long frame, List<Integer> groups, Verdict verdict) {
    public static FrameOffer of(byte[] bytes) {
        var in = new Decoder(bytes);
        return new FrameOffer(in.i64(), in.list(each -> each.below(Topology.MOST_GROUPS)), in.oneOf(Verdict.values()));
    }

    public boolean isInOrder() {
        return verdict == Verdict.STAND;
    }

    public boolean isUndecided() {
        return verdict == Verdict.WAIT;
    }

    byte[] toBytes() {
        return new Encoder()
                .i64(frame)
                .list(groups, (group, to) -> to.varint(group))
                .u8(List.of(Verdict.values()).indexOf(verdict))
                .toBytes();
    }
}
