package dev.stillframe.core.replica;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Compares the rows in a group with the placement. */
final class Strays {
    private static final double UNLIKELY = 0.01;
    private static final int MOST_COUNTED = 1000;

    private Strays() {}

    static List<String> shards(Catalog catalog, Rows state, int group) {
        return catalog.shards().stream()
                .filter(shard ->
                        shard.group() != group && Move.find(state, shard.name()) == null && hasRows(shard, state))
                .map(Shard::name)
                .toList();
    }

    /** The shards that are placed in a group and have tables, but no rows there. */
    static List<String> rowless(Catalog catalog, Rows state, int group) {
        return catalog.shards().stream()
                .filter(shard ->
                        shard.group() == group && !shard.service().tables().isEmpty() && !hasRows(shard, state))
                .map(Shard::name)
                .toList();
    }

    /** For data of 0.1.0, in which no shard has moved. Null if there is none. */
    static @Nullable String signOfMoreGroups(Catalog catalog, Rows state, Topology topology, int group) {
        for (Channel channel : Channel.all(state)) {
            int receiver = channel.backlog(state).group();
            if (!topology.hasGroup(receiver)) {
                return "it has sent messages to " + Topology.groupName(receiver) + ", which the file does not list";
            }
        }
        for (Channel channel : Channel.allIncoming(state)) {
            if (catalog.groupOf(channel.from(), Topology.NO_GROUP) == group
                    && channel.backlog(state).sent() == 0) {
                return "it has had messages from " + channel.from()
                        + " in another group, and the file places that here";
            }
        }
        List<Shard> here = catalog.shards().stream()
                .filter(shard -> shard.group() == group)
                .toList();
        List<Shard> filled =
                here.stream().filter(shard -> hasRows(shard, state)).toList();
        for (int groups = topology.groupBound() + 1; groups <= Topology.MOST_GROUPS; groups++) {
            int tried = groups;
            Predicate<Shard> stays = shard -> (shard.service().firstSlot() + shard.index()) % tried == group;
            if (filled.stream().allMatch(stays)) {
                for (Shard shard : filled) {
                    List<Shard> siblings = here.stream()
                            .filter(other -> other.service().equals(shard.service()))
                            .toList();
                    if (isTooUneven(siblings, stays, state)) {
                        return "all rows of " + shard.service().name()
                                + " here are in the shards that it would hold among " + groups
                                + " groups, though keys spread evenly";
                    }
                }
            }
        }
        return null;
    }

    /** Whether hashed keys are unlikely to have fallen only to some of a service's shards. */
    private static boolean isTooUneven(List<Shard> shards, Predicate<Shard> some, Rows state) {
        double share = (double) shards.stream().filter(some).count() / shards.size();
        return share < 1
                && shards.getFirst().service().methods().stream().anyMatch(ServiceMethod::hasShardKey)
                && Math.pow(
                                share,
                                shards.stream()
                                        .mapToInt(shard -> likelyKeys(shard, state))
                                        .sum())
                        < UNLIKELY;
    }

    /** A key may have many rows in a table, so the smallest is the best guess. */
    private static int likelyKeys(Shard shard, Rows state) {
        return shard.service().tables().stream()
                .mapToInt(table -> StateKeys.ofTable(state, shard.prefixOf(table), MOST_COUNTED)
                        .size())
                .filter(rows -> rows > 0)
                .min()
                .orElse(0);
    }

    private static boolean hasRows(Shard shard, Rows state) {
        return shard.service().tables().stream()
                .anyMatch(table ->
                        !StateKeys.ofTable(state, shard.prefixOf(table), 1).isEmpty());
    }
}
