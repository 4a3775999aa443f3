package dev.stillframe.bench.model;

import dev.stillframe.bench.market.Call;
import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.market.Service;
import dev.stillframe.bench.market.Shard;
import dev.stillframe.bench.market.Table;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Writes the one right result of a page, going through the application's calls and counting them. Used once. */
public final class PageWriter {
    private static final long[] ANONYMOUS = {0, 0, 0};
    private static final int RECENT_LINES = 3;

    private final Market market;
    private final Rows rows;
    private final int user;
    private final long[] visitor;
    private final StringBuilder out = new StringBuilder(10_000);
    private int subReads;

    /** A page as it must be. */
    public record Expected(String result, int subReads) {}

    private PageWriter(Market market, Rows rows, int user) {
        this.market = market;
        this.rows = rows;
        this.user = user;
        this.visitor = user == Call.NO_USER ? ANONYMOUS : rows.get(Table.VISITOR, user);
    }

    public static Expected write(Market market, Rows rows, Call.Page page) {
        PageWriter writer = new PageWriter(market, rows, page.user());
        writer.page(page);
        return new Expected(writer.out.toString(), writer.subReads);
    }

    /** What a user pays for each of these products. */
    public static long[] prices(Market market, Rows rows, int user, int[] products) {
        return Arrays.stream(products)
                .mapToLong(new PageWriter(market, rows, user)::listing)
                .toArray();
    }

    private void page(Call.Page page) {
        if (user == Call.NO_USER) {
            subReads++;
        } else {
            call(Service.STOREFRONT, user);
        }
        call(Service.AUTH, 0);
        Json.visitor(out.append("{\"visitor\":"), visitor);
        switch (page.kind()) {
            case PRODUCT -> {
                out.append(",\"listing\":");
                listing(page.subject());
                listings("related", related(page.subject()));
            }
            case SEARCH -> search(page.subject(), page.items());
            case CART -> {
                long total = listings("listings", cart());
                out.append(",\"total\":").append(total);
            }
            case SELLER -> {
                call(Service.SELLERS, page.subject());
                market.sellerName(out.append(",\"shop\":{\"name\":\""), page.subject());
                out.append('"');
                listings("listings", market.productsOf(page.subject(), page.items()));
                out.append('}');
            }
            case HOME -> home();
        }
        out.append('}');
    }

    private void search(int term, int items) {
        int[][] matches = market.matches(term, product -> rows.get(Table.FOUND, product)[0] != 0);
        out.append(",\"matches\":[");
        for (int i = 0; i < matches.length; i++) {
            call(new Shard(Service.CATALOG, market.firstSearchedShard(term) + i));
            Json.list(out.append(i == 0 ? "" : ","), matches[i]);
        }
        out.append(']');
        listings(
                "listings",
                Arrays.stream(matches)
                        .flatMapToInt(IntStream::of)
                        .sorted()
                        .limit(items)
                        .toArray());
    }

    private void home() {
        call(Service.PROMOTIONS, 0);
        out.append(",\"featured\":[");
        for (int i = 0; i < Market.FEATURED; i++) {
            int product = market.featured((int) visitor[2], i);
            call(Service.CATALOG, product);
            out.append(i == 0 ? "" : ",").append("{\"product\":").append(product);
            market.title(out.append(",\"title\":\""), product);
            out.append("\",\"base\":").append(read(Table.PRICE, product)[0]).append('}');
        }
        out.append(']');
        int[] cart = cart();
        int[] recent = new int[Math.min(RECENT_LINES, cart.length)];
        Arrays.setAll(recent, i -> cart[cart.length - 1 - i]);
        listings("recent", recent);
    }

    /** Returns the sum of their prices. */
    private long listings(String field, int[] products) {
        long total = 0;
        out.append(",\"").append(field).append("\":[");
        for (int i = 0; i < products.length; i++) {
            out.append(i == 0 ? "" : ",");
            total += listing(products[i]);
        }
        out.append(']');
        return total;
    }

    /** Returns the visitor's price. */
    private long listing(int product) {
        int seller = market.seller(product);
        call(Service.CATALOG, product);
        market.title(out.append("{\"product\":").append(product).append(",\"item\":{\"title\":\""), product);
        market.description(out.append("\",\"description\":\""), product);
        out.append("\",\"seller\":").append(seller).append(",\"term\":").append(market.term(product));
        Json.list(out.append(",\"related\":"), related(product));
        call(Service.AUTH, 0);
        Json.visitor(out.append("},\"visitor\":"), visitor);
        Json.stock(out.append(",\"stock\":"), read(Table.STOCK, product));
        Json.rating(out.append(",\"rating\":"), read(Table.RATING, product));
        long total = quote(product, seller);
        out.append('}');
        return total;
    }

    private long quote(int product, int seller) {
        long base = read(Table.PRICE, product)[0];
        call(Service.TAX, 0);
        int tax = market.tax((int) visitor[2]);
        call(Service.PROMOTIONS, 0);
        long percent = rows.get(Table.OFFER, seller)[(int) visitor[1]] + market.bonus(seller);
        long net = base - base * percent / 100;
        long total = net + net * tax / 10_000;
        out.append(",\"quote\":{\"base\":").append(base).append(",\"total\":").append(total);
        out.append(",\"tax\":")
                .append(tax)
                .append(",\"discount\":{\"percent\":")
                .append(percent);
        profile(seller);
        out.append("}}");
        return total;
    }

    private void profile(int seller) {
        call(Service.SELLERS, seller);
        market.sellerName(out.append(",\"seller\":{\"name\":\""), seller);
        out.append("\",\"since\":").append(market.since(seller));
        call(Service.REPUTATION, seller);
        Json.rating(out.append(",\"standing\":{\"rating\":"), market.sellerRating(seller));
        call(Service.AUTH, 0);
        out.append(",\"account\":{\"handle\":\"seller-").append(seller);
        out.append("\",\"verified\":").append(market.isVerified(seller)).append("}}}");
    }

    private int[] related(int product) {
        int[] related = new int[Market.RELATED];
        Arrays.setAll(related, i -> market.related(product, i));
        return related;
    }

    private int[] cart() {
        return user == Call.NO_USER ? new int[0] : Json.ids(rows.get(Table.CART, user));
    }

    private long[] read(Table table, int id) {
        call(table.service(), id);
        return rows.get(table, id);
    }

    private void call(Service service, int key) {
        subReads++;
        rows.called(service, key);
    }

    private void call(Shard shard) {
        subReads++;
        rows.called(shard);
    }
}
