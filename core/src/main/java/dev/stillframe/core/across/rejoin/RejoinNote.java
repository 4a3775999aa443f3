package dev.stillframe.core.across.rejoin;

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
import java.util.List;

/** What a group that is apart asks the others, and what they answer. {@code noticedAt} is its {@link HistoryLoss}'s. */
public sealed interface RejoinNote extends LinkMessage {
    record Question(long noticedAt) implements RejoinNote {}

    /**
     * All in a group's certified state that may have come of another group's lost entries.
     *
     * @param halfDropped those of the removed services whose drop it has yet to finish
     */
    record Ties(
            long noticedAt,
            int group,
            Deployment deployment,
            List<Leftovers.Service> removed,
            List<String> halfDropped,

            long ids)
            implements RejoinNote {
        static Ties of(long noticedAt, int group, Rows state, long ids) {
            return new Ties(
                    noticedAt,
                    group,
                    Deployment.of(state.get(Deployment.key())),
                    Leftovers.of(state).services(),
                    Condemned.all(state),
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

                out.varint(ties.ids());
            }
        }
    }
}
