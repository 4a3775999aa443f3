package dev.stillframe.core.across.reshard;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What leaders tell each other about a resharding. Each says only what its group had certified at a stamp. */
public sealed interface ReshardNote extends LinkMessage {
    /** The coordinator's phase, for the others to follow. */
    record Order(Plan plan, Reshard.Phase phase, int round, List<Release> releases, long stamp)
            implements ReshardNote {}

    /**
     * How far a group has come.
     *
     * @param ready whether it has copied all but the last moment's changes, or if it is frozen, all
     * @param sent how many messages to or from the service it has ever sent
     * @param pruned how many of those it knows to have been handled. A receiver's count may be of a lost history
     * @param problem why it cannot go on, if it cannot
     */
    record Report(
            Plan plan,
            int group,
            long progress,
            boolean ready,
            long sent,
            long pruned,
            long rows,
            @Nullable String problem,
            long stamp)
            implements ReshardNote {}

    record Decision(long id, boolean done, long stamp) implements ReshardNote {}

    static ReshardNote read(Decoder in) {
        return switch (in.below(3)) {
            case 0 ->
                new Order(
                        Plan.read(in),
                        in.oneOf(Reshard.Phase.values()),
                        in.below(Integer.MAX_VALUE),
                        in.list(Release::read),
                        in.i64());
            case 1 ->
                new Report(
                        Plan.read(in),
                        in.below(Topology.MOST_GROUPS),
                        in.varint(),
                        in.bool(),
                        in.varint(),
                        in.varint(),
                        in.varint(),
                        in.optionalString(),
                        in.i64());
            default -> new Decision(in.i64(), in.bool(), in.i64());
        };
    }

    @Override
    default Tag tag() {
        return Tag.RESHARD;
    }

    @Override
    default void write(Encoder out) {
        switch (this) {
            case Order order ->
                order.plan()
                        .write(out.u8(0))
                        .varint(order.phase().ordinal())
                        .varint(order.round())
                        .list(order.releases(), Release::write)
                        .i64(order.stamp());
            case Report report -> {
                report.plan()
                        .write(out.u8(1))
                        .varint(report.group())
                        .varint(report.progress())
                        .bool(report.ready());
                out.varint(report.sent())
                        .varint(report.pruned())
                        .varint(report.rows())
                        .optionalString(report.problem())
                        .i64(report.stamp());
            }
            case Decision decision ->
                out.u8(2).i64(decision.id()).bool(decision.done()).i64(decision.stamp());
        }
    }
}
