package dev.stillframe.examples.quillmarket;

import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;

/** Prices, and what they come to for a given buyer. All money is in cents. */
@Service(name = "pricing", shards = 5, reshardable = true)
public final class Pricing {
    static final Table<Integer, Integer> PRICES =
            Table.of("prices", Integer.class, Integer.class).shardedByKey();

    private static final int HIGHEST_PRICE = 100_000_000;

    public record Ask(@ShardKey int product, int seller, int tier, int region) {}

    public record Quote(int base, long total, int tax, Promotions.Discount discount) {
        static Quote of(int base, int tax, Promotions.Discount discount) {
            long net = base - (long) base * discount.percent() / 100;
            return new Quote(base, net + net * tax / 10_000, tax, discount);
        }
    }

    public record NewPrice(@ShardKey int product, int cents) {}

    private Pricing() {}

    public static Quote quote(Read cx, Ask ask) {
        var tax = cx.ask(Tax::rate, ask.region()); // Both calls go out together.
        var discount = cx.ask(Promotions::discount, new Promotions.Offer(ask.seller(), ask.tier()));
        int base = Checks.known(cx.get(PRICES, ask.product()), "product", ask.product());
        return Quote.of(base, tax.get(), discount.get());
    }

    @Exposed
    public static int base(Read cx, @ShardKey int product) {
        return Checks.known(cx.get(PRICES, product), "product", product);
    }

    @Exposed
    public static void price(Update cx, NewPrice change) {
        Checks.known(cx.get(PRICES, change.product()), "product", change.product());
        cx.put(PRICES, change.product(), Checks.within("cents", change.cents(), 1, HIGHEST_PRICE));
    }

    /** Closes the cycle of {@link Storefront#loop}. */
    public static int loop(Read cx, Catalog.Detour detour) {
        return cx.call(Storefront::loop, new Storefront.Runaway(detour.user(), detour.product()));
    }

    /** A part of {@link Storefront#dive}. */
    public static int dive(Read cx, int depth) {
        return cx.shard() < 4
                ? cx.askShard(cx.shard() + 1, Pricing::dive, depth + 1).get()
                : cx.askShard(0, Inventory::dive, depth + 1).get();
    }

    @Exposed(admin = true)
    public static void fill(Update cx, Fill fill) {
        fill.expect(Fill.Ids.PRODUCTS)
                .owned(
                        cx,
                        Pricing.class,
                        product -> cx.put(PRICES, product, fill.data().base(product)));
    }
}
