package dev.stillframe.core.updates.lead;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.updates.block.Transaction;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A leader's count of the tables that declare a limit. Each count is what the table took at
 * some block of the log, and all that updates have been allowed to add since. Past half of its limit, a table is measured
 * again for each block that adds to it.
 */
final class LimitedTables {
    private static final class Count {
        long measuredAt = -1;
        long bytes;

        /** The stamp of the last block that has changed the table without being counted. */
        long uncountedAt;

        /** What the blocks that are not yet in the log add, by their stamps. */
        final TreeMap<Long, Long> unlogged = new TreeMap<>();
    }

    private final Map<Long, Count> counts = new HashMap<>();
    private Snapshot state = Snapshot.EMPTY;
    private long stamp;
    private byte @Nullable [] deployment;

    /** Takes the last block of the log. */
    void renew(Snapshot logged, Header header) {
        state = logged;
        stamp = header.stamp();
        byte[] row = logged.get(Deployment.key());
        if (!Arrays.equals(row, deployment)) {
            // Rows may have come uncounted, by a move or under a version with no limit.
            counts.values().forEach(count -> count.measuredAt = -1);
            deployment = row;
        }
    }

    /** What a table takes in the last block of the log. */
    long bytesOf(long table) {
        return StateKeys.bytesUnder(state, new Encoder(Long.BYTES).i64(table).toBytes());
    }

    void noteUncounted(long table, long blockStamp) {
        counts.computeIfAbsent(table, _ -> new Count()).uncountedAt = blockStamp;
    }

    /** Counts what a transaction adds to a table in the block with a stamp, or returns false if that does not fit. */
    boolean admit(long table, Transaction transaction, long blockStamp, long mostBytes) {
        long growth = transaction.growth(key -> StateKeys.tableOf(key) == table);
        if (growth <= 0) {
            return true;
        }
        Count count = counts.computeIfAbsent(table, _ -> new Count());
        count.unlogged.headMap(stamp, true).clear();
        if (count.measuredAt < Math.min(count.uncountedAt, stamp)
                || (count.bytes + growth > mostBytes / 2 && count.measuredAt != stamp)) {
            count.measuredAt = stamp;
            count.bytes = bytesOf(table)
                    + count.unlogged.values().stream()
                            .mapToLong(Long::longValue)
                            .sum();
        }
        if (count.bytes + growth > mostBytes) {
            return false;
        }
        count.bytes += growth;
        count.unlogged.merge(blockStamp, growth, Long::sum);
        return true;
    }
}
