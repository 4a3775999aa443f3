package dev.stillframe.core.replica;

import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import java.util.List;

/** Compares the rows in a group with the placement. */
final class Strays {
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

    private static boolean hasRows(Shard shard, Rows state) {
        return shard.service().tables().stream()
                .anyMatch(table ->
                        !StateKeys.ofTable(state, shard.prefixOf(table), 1).isEmpty());
    }
}
