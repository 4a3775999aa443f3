package dev.stillframe.examples.quillmarket;

import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Service;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.List;

/** Discounts by seller and tier, and featured products by region. */
@Service(name = "promotions")
public final class Promotions {
    static final Table<Offer, Integer> PERCENTS = Table.of("percents", Offer.class, Integer.class);
    static final Table<Integer, ProductIds> FEATURED = Table.of("featured", Integer.class, ProductIds.class);

    private static final int TRUSTED_BONUS_PERCENT = 2;

    public record Offer(int seller, int tier) {}

    public record Discount(int percent, Sellers.Profile seller) {}

    public record Sale(int seller, int percent) {}

    private Promotions() {}

    public static Discount discount(Read cx, Offer offer) {
        var profile = cx.ask(Sellers::profile, offer.seller());
        int percent = cx.get(PERCENTS, offer).orElse(0);
        var seller = profile.get();
        return new Discount(seller.standing().trusted() ? percent + TRUSTED_BONUS_PERCENT : percent, seller);
    }

    public static List<Catalog.Card> featured(Read cx, int region) {
        var products = Checks.known(cx.get(FEATURED, region), "region", region);
        return cx.askEach(Catalog::card, products.ids()).get();
    }

    /** Sets a seller's discount. Each higher tier gets five percent more. */
    @Exposed
    public static void offer(Update cx, Sale sale) {
        Checks.known(cx.get(PERCENTS, new Offer(sale.seller(), 0)), "seller", sale.seller());
        int percent = Checks.within("percent", sale.percent(), 0, 50);
        for (int tier = 0; tier < Quillmarket.TIERS; tier++) {
            cx.put(PERCENTS, new Offer(sale.seller(), tier), percent + 5 * tier);
        }
    }

    @Exposed(admin = true)
    public static void fill(Update cx, Fill fill) {
        switch (fill.ids()) {
            case REGIONS ->
                fill.each(cx, region -> cx.put(FEATURED, region, fill.data().featured(region)));
            case SELLERS ->
                fill.each(cx, seller -> {
                    for (int tier = 0; tier < Quillmarket.TIERS; tier++) {
                        cx.put(PERCENTS, new Offer(seller, tier), fill.data().offer(seller, tier));
                    }
                });
            default -> throw fill.notHere();
        }
    }
}
