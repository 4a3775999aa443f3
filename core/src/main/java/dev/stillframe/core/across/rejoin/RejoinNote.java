package dev.stillframe.core.across.rejoin;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.MergedQueues;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Condemned;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What a group that is apart asks the others, and what they answer. {@code noticedAt} is its {@link HistoryLoss}'s. */
public sealed interface RejoinNote extends LinkMessage {
    record Question(long noticedAt) implements RejoinNote {}

    /**
     * All in a group's certified state that may have come of another group's lost entries.
     *
     * @param halfDropped those of the removed services whose drop it has yet to finish
     * @param pruned on each channel from it, the last message that it can no longer send
     * @param received on each channel to it, the last message that it has handled
     */
    record Ties(
            long noticedAt,
            int group,
            Deployment deployment,
            List<Leftovers.Service> removed,
            List<String> halfDropped,
            Map<Channel, Long> pruned,
            Map<Channel, Long> received,
            long ids)
            implements RejoinNote {
        static Ties of(long noticedAt, int group, Rows state, long ids) {
            Map<Channel, Long> pruned = new LinkedHashMap<>();
            MergedQueues.sent(state).forEach((channel, backlog) -> pruned.put(channel, backlog.pruned()));
            return new Ties(
                    noticedAt,
                    group,
                    Deployment.of(state.get(Deployment.key())),
                    Leftovers.of(state).services(),
                    Condemned.all(state),
                    pruned,
                    MergedQueues.received(state),
                    ids);
        }

        Homes homes() {
            return deployment.homes();
        }

        boolean isApart() {
            return deployment.apart();
        }
    }

    static RejoinNote read(Decoder in) {
        return in.bool()
                ? new Question(in.i64())
                : new Ties(
                        in.i64(),
                        in.below(Topology.MOST_GROUPS),
                        Deployment.of(in.bytes()),
                        Leftovers.read(in).services(),
                        in.list(Decoder::string),
                        readCounts(in),
                        readCounts(in),
                        in.varint());
    }

    @Override
    default Tag tag() {
        return Tag.REJOIN;
    }

    @Override
    default void write(Encoder out) {
        switch (this) {
            case Question question -> out.bool(true).i64(question.noticedAt());
            case Ties ties -> {
                out.bool(false).i64(ties.noticedAt()).varint(ties.group());
                new Leftovers(List.of(), ties.removed())
                        .write(out.bytes(ties.deployment().toBytes()));
                out.list(ties.halfDropped(), (service, _) -> out.string(service));
                writeCounts(ties.pruned(), out);
                writeCounts(ties.received(), out);
                out.varint(ties.ids());
            }
        }
    }

    private static Map<Channel, Long> readCounts(Decoder in) {
        Map<Channel, Long> counts = new LinkedHashMap<>();
        for (int left = in.count(); left > 0; left--) {
            counts.put(Channel.read(in), in.varint());
        }
        return counts;
    }

    private static void writeCounts(Map<Channel, Long> counts, Encoder out) {
        out.list(counts.entrySet(), (count, _) -> count.getKey().write(out).varint(count.getValue()));
    }
}
