package dev.stillframe.core.updates.block;

import dev.stillframe.core.group.state.Entry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;

/** The items by which idempotency keys follow their shard keys through a resharding. */
public final class KeyInheritance {
    /** The name of no shard. A call with no shard key names its shard, and so will its retry, so no heir needs its key. */
    private static final String NO_HEIR = "";

    private KeyInheritance() {}

    /**
     * Copies each key of a group's row to the heir that its retry will go to. An unsalted row does not say, so every heir gets it.
     *
     * @param ownerOf names the new shard of a shard key's hash
     */
    public static List<Item> bequeath(Entry row, int group, List<String> heirs, LongFunction<String> ownerOf) {
        byte[] bundle = Shelf.bundleOf(row, group);
        if (!Bundle.isSalted(bundle)) {
            return heirs.stream()
                    .<Item>map(heir -> new Item.Adopt(heir, bundle))
                    .toList();
        }
        Map<String, byte[]> parts = Bundle.divide(
                bundle,
                receipt -> receipt.shardKeyHash().isPresent()
                        ? ownerOf.apply(receipt.shardKeyHash().getAsLong())
                        : NO_HEIR);
        return parts.entrySet().stream()
                .filter(part -> heirs.contains(part.getKey()))
                .<Item>map(part -> new Item.Inherit(part.getKey(), part.getValue()))
                .toList();
    }

    /** Takes the keys out of a bundle's row that have shard keys which its shard does not own, if there are any. */
    public static Optional<Item> thin(Entry row, LongPredicate owned) {
        Map<Boolean, byte[]> parts = Bundle.divide(
                row.value(), receipt -> receipt.shardKeyHash().stream().allMatch(owned));
        byte[] kept = parts.get(true);
        if (!parts.containsKey(false)) {
            return Optional.empty();
        }
        return Optional.of(kept == null ? new Item.Disown(row.key()) : new Item.Thin(row.key(), kept));
    }
}
