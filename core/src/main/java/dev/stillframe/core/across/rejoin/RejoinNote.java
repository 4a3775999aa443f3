package dev.stillframe.core.across.rejoin;

import dev.stillframe.core.across.outside.Endpoints;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Condemned;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.catalog.PastReleases;
import dev.stillframe.core.group.catalog.PossibleKeepers;
import dev.stillframe.core.group.catalog.SortingKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.List;

/** What a group that is quarantined asks the others, and what they answer. {@code noticedAt} is its {@link HistoryLoss}'s. */
public sealed interface RejoinNote extends LinkMessage {
    /** @param lost what the others must hear, as in {@link LossNotice} */
    record Question(long noticedAt, List<LostTime> lost) implements RejoinNote {}

    /**
     * All in a group's certified state that may have come of another group's lost entries.
     *
     * @param halfDropped those of the removed services whose drop it has yet to finish
     * @param running the services that it runs
     * @param pastVersions those that it has replaced
     * @param keepers its {@link PossibleKeepers}
     * @param endpoints sent only if they have a revision, and so never before cluster version 7
     */
    record RecoveryReport(
            long noticedAt,
            int group,
            Deployment deployment,
            List<Leftovers.Service> removed,
            List<String> halfDropped,
            List<String> running,
            List<String> pastVersions,
            List<SortingKeys> sortings,
            List<Integer> keepers,
            long ids,
            Endpoints endpoints)
            implements RejoinNote {
        static RecoveryReport of(long noticedAt, int group, Rows state, Catalog catalog, long ids) {
            return new RecoveryReport(
                    noticedAt,
                    group,
                    Deployment.of(state.get(Deployment.key())),
                    Leftovers.of(state).services(),
                    Condemned.all(state),
                    catalog.shards().stream()
                            .map(shard -> shard.service().name())
                            .distinct()
                            .toList(),
                    PastReleases.all(state),
                    SortingKeys.all(state),
                    PossibleKeepers.all(state),
                    ids,
                    Endpoints.of(state));
        }

        Homes homes() {
            return deployment.homes();
        }

        boolean isQuarantined() {
            return deployment.quarantined();
        }
    }

    static RejoinNote read(Decoder in) {
        return in.bool()
                ? new Question(in.i64(), in.list(LostTime::read))
                : new RecoveryReport(
                        in.i64(),
                        in.below(Topology.MOST_GROUPS),
                        Deployment.of(in.bytes()),
                        Leftovers.read(in).services(),
                        in.list(Decoder::string),
                        in.list(Decoder::string),
                        in.list(Decoder::string),
                        in.list(SortingKeys::read),
                        in.list(_ -> in.below(Topology.MOST_GROUPS)),
                        in.varint(),
                        in.remaining() == 0 ? Endpoints.NONE : Endpoints.read(in.bytes()));
    }

    @Override
    default Tag tag() {
        return Tag.REJOIN;
    }

    @Override
    default void write(Encoder out) {
        switch (this) {
            case Question question -> out.bool(true).i64(question.noticedAt()).list(question.lost(), LostTime::write);
            case RecoveryReport report -> {
                out.bool(false).i64(report.noticedAt()).varint(report.group());
                new Leftovers(List.of(), report.removed())
                        .write(out.bytes(report.deployment().toBytes()));
                out.list(report.halfDropped(), (service, _) -> out.string(service));

                out.list(report.running(), (service, _) -> out.string(service));
                out.list(report.pastVersions(), (version, _) -> out.string(version));
                out.list(report.sortings(), SortingKeys::write);
                out.list(report.keepers(), (group, _) -> out.varint(group));
                out.varint(report.ids());
                if (report.endpoints().revision() > 0) {
                    out.bytes(report.endpoints().toBytes());
                }
            }
        }
    }
}
