package dev.stillframe.core.replica;

import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How hot and how large one shard is.
 *
 * @param updates the calls and messages that this node has logged for it, as its leader
 * @param rows an estimate, which costs no walk of the tables
 * @param bytes about what its tables take
 * @param tableBytes the same for each of them
 */
public record ShardFigures(
        String shard, String service, long updates, long rows, long bytes, Map<String, Long> tableBytes) {
    /** For each shard of the node's own group. */
    static List<ShardFigures> of(Node node, Catalog catalog, Snapshot state) {
        return catalog.shards().stream()
                .filter(shard -> shard.group() == node.group())
                .map(shard -> of(shard, node.counters().updatesOf(shard.name()), state))
                .toList();
    }

    private static ShardFigures of(Shard shard, long updates, Snapshot state) {
        long rows = 0;
        Map<String, Long> tableBytes = new TreeMap<>();
        for (TableType table : shard.service().tables()) {
            byte[] from = new Encoder(Long.BYTES).i64(shard.prefixOf(table)).toBytes();
            byte[] to = StateKeys.after(from);
            rows += state.estimateRows(from, to);
            tableBytes.put(table.name(), state.estimateBytes(from, to));
        }
        long bytes = tableBytes.values().stream().mapToLong(Long::longValue).sum();
        return new ShardFigures(shard.name(), shard.service().name(), updates, rows, bytes, tableBytes);
    }
}
