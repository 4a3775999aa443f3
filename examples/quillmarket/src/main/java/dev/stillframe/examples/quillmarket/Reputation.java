package dev.stillframe.examples.quillmarket;

import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;

/** Ratings of products and of sellers. */
@Service(name = "reputation", shards = 3, reshardable = true)
public final class Reputation {
    static final Table<Integer, Rating> PRODUCTS =
            Table.of("products", Integer.class, Rating.class).shardedByKey();
    static final Table<Integer, Rating> SELLERS =
            Table.of("sellers", Integer.class, Rating.class).shardedByKey();

    /** {@code stars} is the sum over all reviews. */
    public record Rating(int reviews, int stars) {}

    public record Standing(Rating rating, Auth.Account account) {
        boolean trusted() {
            return account.verified() && rating.stars() >= 4 * rating.reviews();
        }
    }

    public record Review(@ShardKey int product, int stars) {}

    private Reputation() {}

    public static Rating product(Read cx, @ShardKey int product) {
        return Checks.known(cx.get(PRODUCTS, product), "product", product);
    }

    public static Standing seller(Read cx, @ShardKey int seller) {
        var account = cx.ask(Auth::account, seller);
        return new Standing(Checks.known(cx.get(SELLERS, seller), "seller", seller), account.get());
    }

    @Exposed
    public static Rating review(Update cx, Review review) {
        int stars = Checks.within("stars", review.stars(), 1, 5);
        var before = Checks.known(cx.get(PRODUCTS, review.product()), "product", review.product());
        var after = new Rating(before.reviews() + 1, before.stars() + stars);
        cx.put(PRODUCTS, review.product(), after);
        return after;
    }

    @Exposed(admin = true)
    public static void fill(Update cx, Fill fill) {
        var data = fill.data();
        switch (fill.ids()) {
            case PRODUCTS -> fill.owned(cx, Reputation.class, id -> cx.put(PRODUCTS, id, data.productRating(id)));
            case SELLERS -> fill.owned(cx, Reputation.class, id -> cx.put(SELLERS, id, data.sellerRating(id)));
            default -> throw fill.notHere();
        }
    }
}
