package dev.stillframe.examples.quillmarket;

import dev.stillframe.api.Context;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.ArrayList;
import java.util.List;

/** What products are, and how to find them. */
@Service(name = "catalog", shards = Catalog.SHARDS_PER_TERM)
public final class Catalog {
    /** A spread catalog is several bands of this many shards, and a term's products all lie in one band. */
    static final int SHARDS_PER_TERM = 10;

    static final Table<Integer, Item> ITEMS =
            Table.of("items", Integer.class, Item.class).shardedByKey();
    static final Table<Posting, Boolean> BY_TERM =
            Table.of("by_term", Posting.class, Boolean.class).perShard();
    static final Table<Integer, ProductIds> BY_SELLER =
            Table.of("by_seller", Integer.class, ProductIds.class).perShard();

    private static final int MATCHES_PER_SHARD = 10;

    public record Item(String title, String description, int seller, int term, List<Integer> related) {}

    /** Keys sort by term and then by product, so a term's products are one range. */
    public record Posting(int term, int product) {}

    public record Indexing(@ShardKey int product, boolean found) {}

    public record Look(@ShardKey int product, Session session) {
        static List<Look> at(List<Integer> products, Session session) {
            var looks = new ArrayList<Look>(products.size());
            for (int product : products) {
                looks.add(new Look(product, session));
            }
            return looks;
        }
    }

    public record Listing(
            int product,
            Item item,
            Auth.Visitor visitor,
            Inventory.Stock stock,
            Reputation.Rating rating,
            Pricing.Quote quote) {}

    public record Card(int product, String title, int base) {}

    public record Detour(@ShardKey int product, int user) {}

    private Catalog() {}

    /** Everything about a product that a buyer sees: ten reads in eight services, six deep, all at one frame. */
    @Exposed
    public static Listing listing(Read cx, Look look) {
        int product = look.product();
        var session = cx.ask(Auth::session, look.session());
        var stock = cx.ask(Inventory::stock, product);
        var rating = cx.ask(Reputation::product, product);
        var item = Checks.known(cx.get(ITEMS, product), "product", product);
        var visitor = session.get();
        var quote = cx.ask(Pricing::quote, new Pricing.Ask(product, item.seller(), visitor.tier(), visitor.region()));
        return new Listing(product, item, visitor, stock.get(), rating.get(), quote.get());
    }

    public static Card card(Read cx, @ShardKey int product) {
        var base = cx.ask(Pricing::base, product);
        return new Card(
                product,
                Checks.known(cx.get(ITEMS, product), "product", product).title(),
                base.get());
    }

    /** This shard's lowest ids with a term. */
    public static List<Integer> match(Read cx, int term) {
        var products = new ArrayList<Integer>(MATCHES_PER_SHARD);
        for (var row :
                cx.scan(BY_TERM, new Posting(term, 0), new Posting(term, Integer.MAX_VALUE), MATCHES_PER_SHARD)) {
            products.add(row.key().product());
        }
        return products;
    }

    /** This shard's ids from a seller. */
    @Exposed
    public static List<Integer> supplied(Read cx, int seller) {
        return cx.get(BY_SELLER, seller).orElseGet(ProductIds::none).ids();
    }

    /** A part of {@link Storefront#loop}. */
    public static int loop(Read cx, Detour detour) {
        return cx.call(Pricing::loop, detour);
    }

    /** A part of {@link Storefront#dive}. */
    public static int dive(Read cx, int depth) {
        return cx.shard() < 9
                ? cx.askShard(cx.shard() + 1, Catalog::dive, depth + 1).get()
                : cx.askShard(0, Pricing::dive, depth + 1).get();
    }

    /** Sets whether a search for a product's term finds it. */
    @Exposed
    public static void index(Update cx, Indexing change) {
        var item = Checks.known(cx.get(ITEMS, change.product()), "product", change.product());
        var posting = new Posting(item.term(), change.product());
        if (change.found()) {
            cx.put(BY_TERM, posting, true);
        } else {
            cx.delete(BY_TERM, posting);
        }
    }

    @Exposed(admin = true)
    public static void fill(Update cx, Fill fill) {
        var data = fill.data();
        int bands = bands(cx);
        int band = cx.shard() / SHARDS_PER_TERM;
        switch (fill.ids()) {
            case PRODUCTS -> fill.owned(cx, Catalog.class, id -> cx.put(ITEMS, id, data.item(id, band, bands)));
            case SELLERS ->
                fill.each(
                        cx,
                        seller -> cx.put(BY_SELLER, seller, new ProductIds(here(cx, data.productsOfSeller(seller)))));
            case TERMS ->
                fill.each(cx, term -> {
                    if (term % bands == band) {
                        for (int product : here(cx, data.candidatesOfTerm(term, bands))) {
                            cx.put(BY_TERM, new Posting(term, product), true);
                        }
                    }
                });
            default -> throw fill.notHere();
        }
    }

    static int bands(Context cx) {
        return cx.shards(Catalog.class) / SHARDS_PER_TERM;
    }

    private static List<Integer> here(Update cx, List<Integer> products) {
        int shard = cx.shard();
        return products.stream()
                .filter(product -> cx.shardOf(Catalog.class, product) == shard)
                .toList();
    }
}
