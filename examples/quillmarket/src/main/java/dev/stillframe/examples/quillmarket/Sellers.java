package dev.stillframe.examples.quillmarket;

import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.List;

/** Sellers' profiles, and the ids of their products. */
@Service(name = "sellers", shards = 2, reshardable = true)
public final class Sellers {
    static final Table<Integer, Seller> SELLERS =
            Table.of("sellers", Integer.class, Seller.class).shardedByKey();
    static final Table<Integer, ProductIds> PRODUCTS =
            Table.of("products", Integer.class, ProductIds.class).shardedByKey();

    public record Seller(String name, int since) {}

    public record Profile(String name, int since, Reputation.Standing standing) {}

    public record Browse(@ShardKey int seller, Session session, int items) {}

    public record Shop(String name, List<Catalog.Listing> listings) {}

    private Sellers() {}

    public static Profile profile(Read cx, @ShardKey int id) {
        var standing = cx.ask(Reputation::seller, id);
        var seller = Checks.known(cx.get(SELLERS, id), "seller", id);
        return new Profile(seller.name(), seller.since(), standing.get());
    }

    public static Shop shop(Read cx, Browse browse) {
        var products = Checks.known(cx.get(PRODUCTS, browse.seller()), "seller", browse.seller());
        var listings = cx.askEach(Catalog::listing, Catalog.Look.at(products.first(browse.items()), browse.session()));
        return new Shop(cx.get(SELLERS, browse.seller()).orElseThrow().name(), listings.get());
    }

    @Exposed(admin = true)
    public static void fill(Update cx, Fill fill) {
        fill.expect(Fill.Ids.SELLERS).owned(cx, Sellers.class, id -> {
            cx.put(SELLERS, id, fill.data().seller(id));
            cx.put(PRODUCTS, id, new ProductIds(fill.data().productsOfSeller(id)));
        });
    }
}
