package dev.stillframe.core.replica;

import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import java.util.List;

/** Finds rows in a group that the placement puts in another. */
final class Strays {
    private Strays() {}

    static List<String> shards(Catalog catalog, Rows state, int group) {
        return catalog.shards().stream()
                .filter(shard ->
                        shard.group() != group && Move.find(state, shard.name()) == null && hasRows(shard, state))
                .map(Shard::name)
                .toList();
    }

    private static boolean hasRows(Shard shard, Rows state) {
        return shard.service().tables().stream()
                .anyMatch(table ->
                        !StateKeys.ofTable(state, shard.prefixOf(table), 1).isEmpty());
    }
}
