package dev.stillframe.core.updates.block;

import dev.stillframe.core.across.move.ShardRows;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;

/** The items by which idempotency keys follow their shard keys through a resharding. */
public final class KeyInheritance {
    /** The name of no shard. A call with no shard key names its shard, and so will its retry, so no heir needs its key. */
    private static final String NO_HEIR = "";

    private static final long PAGE_BYTES = 1 << 20;

    private KeyInheritance() {}

    /**
     * Copies each key of a group's row to the heir that its retry will go to. An unsalted row does not say, so every heir gets it.
     *
     * @param ownerOf names the new shard of a shard key's hash
     */
    public static List<Item> bequeath(Entry row, List<String> heirs, LongFunction<String> ownerOf) {
        byte[] bundle = row.value();
        if (!ReceiptBatch.isSalted(bundle)) {
            return heirs.stream()
                    .<Item>map(heir -> new Item.Adopt(heir, bundle))
                    .toList();
        }
        if (Tombstone.isInEveryShard(bundle)) {
            // The heir of a merge has its own.
            int source = numberOf(ShardRows.shardOfReceipt(row.key()));
            return heirs.stream()
                    .filter(heir -> numberOf(heir) > source)
                    .<Item>map(heir -> Tombstone.copyTo(heir, bundle))
                    .toList();
        }
        Map<String, byte[]> parts = ReceiptBatch.divide(
                bundle,
                receipt -> receipt.shardKeyHash().isPresent()
                        ? ownerOf.apply(receipt.shardKeyHash().getAsLong())
                        : NO_HEIR);
        return parts.entrySet().stream()
                .filter(part -> heirs.contains(part.getKey()))
                .<Item>map(part -> new Item.Inherit(part.getKey(), part.getValue()))
                .toList();
    }

    /** The room that each heir needs for those keys of a shard that all its heirs get. It reads all the shard's keys. */
    public static long bytesForEveryHeir(Rows state, String shard) {
        long bytes = 0;
        byte[] from = new ReceiptTable(shard, true).prefix();
        byte[] end = StateKeys.after(from);
        List<Entry> page = state.scan(from, end, Integer.MAX_VALUE, PAGE_BYTES, false);
        while (!page.isEmpty()) {
            for (Entry row : page) {
                bytes += ReceiptBatch.isSalted(row.value()) && !Tombstone.isInEveryShard(row.value())
                        ? 0
                        : ReceiptBatch.heapBytes(row.key(), row.value());
            }
            from = Range.of(page.getLast().key()).to();
            page = state.scan(from, end, Integer.MAX_VALUE, PAGE_BYTES, false);
        }
        return bytes;
    }

    private static int numberOf(String shard) {
        return Integer.parseInt(shard.substring(shard.lastIndexOf('-') + 1));
    }

    /** Takes the keys out of a bundle's row that have shard keys which its shard does not own, if there are any. */
    public static Optional<Item> thin(Entry row, LongPredicate owned, boolean shardExists) {
        if (!shardExists && Tombstone.isInEveryShard(row.value())) {
            return Optional.of(new Item.Disown(row.key()));
        }
        Map<Boolean, byte[]> parts = ReceiptBatch.divide(
                row.value(), receipt -> receipt.shardKeyHash().stream().allMatch(owned));
        byte[] kept = parts.get(true);
        if (!parts.containsKey(false)) {
            return Optional.empty();
        }
        return Optional.of(kept == null ? new Item.Disown(row.key()) : new Item.Thin(row.key(), kept));
    }
}
