package dev.stillframe.core.replica;

import dev.stillframe.core.app.IndexType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Snapshot;
import java.util.Map;
import java.util.TreeMap;

/**
 * How hot and how large one shard is.
 *
 * @param updates the calls and messages that this node has logged for it, as its leader
 * @param rows an estimate, which costs no walk of the tables
 * @param bytes about what its tables take
 * @param tableBytes the same for each of them
 * @param tableRows an estimate for each of them
 */
public record ShardFigures(
        String shard,
        String service,
        long updates,
        long rows,
        long bytes,
        Map<String, Long> tableBytes,
        Map<String, Long> tableRows) {
    ShardFigures with(long updateCount) {
        return new ShardFigures(shard, service, updateCount, rows, bytes, tableBytes, tableRows);
    }

    /** With no count of updates. Any thread may ask. */
    static ShardFigures of(Shard shard, Snapshot state) {
        Map<String, Long> tableRows = new TreeMap<>();
        Map<String, Long> tableBytes = new TreeMap<>();
        for (TableType table : shard.service().tables()) {
            byte[] from = new Encoder(Long.BYTES).i64(shard.prefixOf(table)).toBytes();
            byte[] to = StateKeys.after(from);
            if (table.hiddenBy() == null) {
                tableRows.put(table.name(), state.estimateRows(from, to));
            }
            IndexType index = table.hiddenBy();
            tableBytes.merge(
                    (index == null ? table : index.entries()).name(), state.estimateBytes(from, to), Long::sum);
        }
        long rows = tableRows.values().stream().mapToLong(Long::longValue).sum();
        long bytes = tableBytes.values().stream().mapToLong(Long::longValue).sum();
        return new ShardFigures(shard.name(), shard.service().name(), 0, rows, bytes, tableBytes, tableRows);
    }
}
