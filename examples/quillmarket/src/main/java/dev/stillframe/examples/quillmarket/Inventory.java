package dev.stillframe.examples.quillmarket;

import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;

/** Stock. A unit only moves between available and reserved, so their sum changes by restocking alone. */
@Service(name = "inventory", shards = 5, reshardable = true)
public final class Inventory {
    static final Table<Integer, Stock> STOCK =
            Table.of("stock", Integer.class, Stock.class).shardedByKey();

    private static final int LARGEST_RESTOCK = 1_000_000;

    public record Stock(long available, long reserved) {
        Stock reserving(int units) {
            return new Stock(available - units, reserved + units);
        }
    }

    public record Restock(@ShardKey int product, int units) {}

    /** One unit of a product, wanted for one line of an order. */
    public record Claim(@ShardKey int product, int user, int order, int line) {}

    private Inventory() {}

    @Exposed
    public static Stock stock(Read cx, @ShardKey int product) {
        return Checks.known(cx.get(STOCK, product), "product", product);
    }

    @Exposed
    public static Stock restock(Update cx, Restock restock) {
        int units = Checks.within("units", restock.units(), 1, LARGEST_RESTOCK);
        var before = Checks.known(cx.get(STOCK, restock.product()), "product", restock.product());
        var after = new Stock(before.available() + units, before.reserved());
        cx.put(STOCK, restock.product(), after);
        return after;
    }

    /** Says whether there was a unit to reserve. A message is handled exactly once, so no claim counts twice. */
    public static boolean reserve(Update cx, Claim claim) {
        var stock = cx.get(STOCK, claim.product()).orElseThrow();
        if (stock.available() == 0) {
            return false;
        }
        cx.put(STOCK, claim.product(), stock.reserving(1));
        return true;
    }

    public static void release(Update cx, Claim claim) {
        cx.put(
                STOCK,
                claim.product(),
                cx.get(STOCK, claim.product()).orElseThrow().reserving(-1));
    }

    /** The end of {@link Storefront#dive}. */
    public static int dive(Read cx, int depth) {
        return cx.shard() < 3
                ? cx.askShard(cx.shard() + 1, Inventory::dive, depth + 1).get()
                : depth;
    }

    @Exposed(admin = true)
    public static void fill(Update cx, Fill fill) {
        var stock = new Stock(fill.data().stock(), 0);
        fill.expect(Fill.Ids.PRODUCTS).owned(cx, Inventory.class, product -> cx.put(STOCK, product, stock));
    }
}
