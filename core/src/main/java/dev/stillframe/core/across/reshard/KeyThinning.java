package dev.stillframe.core.across.reshard;

import dev.stillframe.core.across.move.Steps;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Once a resharding is done or undone, takes each idempotency key that it copied out of the shard that has no use for it. */
final class KeyThinning {
    private static final int PAGE_ROWS = 256;

    /** Updates add rows ahead of it in every block. Those need no change, and it must pass them faster than they come. */
    private static final long LEAST_READ_BYTES = 32 << 10;

    private KeyThinning() {}

    /** Changes about {@code mostBytes} of rows from a key on. Returns the key to go on from, or null at the end. */
    static byte @Nullable [] step(Steps.Edit edit, Plan plan, ServiceType service, byte[] from, long mostBytes) {
        int count = Homes.of(edit.state()).countOf(service).shards();
        long leftToChange = mostBytes;
        long leftBytes = Math.max(mostBytes, LEAST_READ_BYTES);
        for (String shard : StateKeys.firstNames(edit.state(), PlatformRow.KEYED_BUNDLES)) {
            byte[] prefix = PlatformRow.KEYED_BUNDLES.key().string(shard).toBytes();
            byte[] next = Arrays.compareUnsigned(from, prefix) > 0 ? from : prefix;
            byte[] end = StateKeys.after(prefix);
            boolean exists = IntStream.range(0, count)
                    .anyMatch(index -> Shard.nameOf(service.name(), index).equals(shard));
            while (plan.covers(shard) && Arrays.compareUnsigned(next, end) < 0) {
                if (leftBytes <= 0) {
                    return next;
                }
                List<Entry> rows = edit.state().scan(next, end, PAGE_ROWS, leftBytes, false);
                for (Entry row : rows) {
                    if (leftToChange <= 0) {
                        return row.key();
                    }
                    if (edit.thinReceipts(
                            row,
                            hash -> Shard.nameOf(service.name(), service.shardOf(hash, count))
                                    .equals(shard),
                            exists)) {
                        leftToChange -= Range.bytesOf(List.of(row));
                    }
                }
                leftBytes -= Range.bytesOf(rows);
                next = rows.isEmpty() ? end : Range.of(rows.getLast().key()).to();
            }
        }
        return null;
    }
}
