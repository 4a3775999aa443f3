package dev.stillframe.core.updates.mail;

import dev.stillframe.core.app.Allowance;
import dev.stillframe.core.app.IndexEntry;
import dev.stillframe.core.app.IndexType;
import dev.stillframe.core.app.OverBudget;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.updates.lead.BlockBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The entries that must go with some expired rows. Only service code can name them, so a worker does that before the block. */
final class ExpiredEntries {
    /** How many requests' steps one stretch may take. The rest of its rows wait for its next turn. */
    private static final int MOST_BUDGETS = 4;

    @SuppressWarnings("ArrayRecordComponent")
    private record Found(byte[] value, List<byte[]> entries) {}

    private final Map<byte[], Found> byRow = new TreeMap<>(Arrays::compareUnsigned);

    ExpiredEntries(Shard shard, TableType table, Rows state, List<byte[]> rows, Limits limits) {
        long leftSteps = MOST_BUDGETS * limits.get(Limit.STEPS);
        for (int i = 0; i < rows.size() && leftSteps > 0; i++) {
            byte[] row = rows.get(i);
            byte[] value = Objects.requireNonNull(state.get(row));
            Allowance allowance = Budget.of(limits).allowance();
            try {
                byRow.put(
                        row, new Found(value, shard.program().metered(allowance, () -> of(shard, table, row, value))));
            } catch (OverBudget _) {
                // The row stays, since an update could not delete it either.
            }
            leftSteps -= limits.get(Limit.STEPS) - allowance.steps();
        }
    }

    private static List<byte[]> of(Shard shard, TableType table, byte[] row, byte[] value) {
        List<byte[]> keys = new ArrayList<>();
        for (IndexType index : table.indexes()) {
            IndexEntry entry = index.entryOfStored(row, value);
            if (entry != null) {
                keys.add(entry.under(shard.prefixOf(index.entries())));
            }
        }
        return keys;
    }

    /** By row, the entries of those that are still as they were, and none of whose entries is lent. */
    Map<byte[], List<byte[]>> deletableIn(BlockBuilder builder) {
        Map<byte[], List<byte[]>> deletable = new TreeMap<>(Arrays::compareUnsigned);
        byRow.forEach((row, found) -> {
            if (Arrays.equals(found.value(), builder.run().state().get(row))
                    && found.entries().stream().noneMatch(builder.gate()::isLent)) {
                deletable.put(row, found.entries());
            }
        });
        return deletable;
    }
}
