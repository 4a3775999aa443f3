package dev.stillframe.examples.quillmarket;

import dev.stillframe.api.Context;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Outcome;
import dev.stillframe.api.Pending;
import dev.stillframe.api.Read;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Row;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import dev.stillframe.examples.quillmarket.Catalog.Listing;
import dev.stillframe.examples.quillmarket.Catalog.Look;
import dev.stillframe.examples.quillmarket.Pages.CartPage;
import dev.stillframe.examples.quillmarket.Pages.HomePage;
import dev.stillframe.examples.quillmarket.Pages.ProductPage;
import dev.stillframe.examples.quillmarket.Pages.ProductVisit;
import dev.stillframe.examples.quillmarket.Pages.SearchPage;
import dev.stillframe.examples.quillmarket.Pages.SearchVisit;
import dev.stillframe.examples.quillmarket.Pages.SellerPage;
import dev.stillframe.examples.quillmarket.Pages.SellerVisit;
import dev.stillframe.examples.quillmarket.Pages.Visit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The front door: it assembles pages from the other services, and keeps carts and orders. */
@Service(name = "storefront", shards = 12)
public final class Storefront {
    static final Table<Integer, Cart> CARTS =
            Table.of("carts", Integer.class, Cart.class).shardedByKey();
    static final Table<OrderKey, Order> ORDERS =
            Table.of("orders", OrderKey.class, Order.class).shardedBy("user");

    private static final int MOST_ITEMS = 500;
    private static final int MOST_ORDERS = 100;
    private static final int RECENT_LINES = 3;

    public record OrderKey(int user, int number) {}

    public record Choice(@ShardKey int user, int product) {}

    /** {@code product} is bought if the cart is empty. */
    public record Checkout(@ShardKey int user, int session, int product) {}

    /** One line of a cart, as the shopper saw it. */
    public record Shown(int product, long price) {}

    public record Purchase(@ShardKey int user, int session, List<Shown> lines) {}

    /** The newest orders, and a card for each product in them. */
    public record OrdersPage(List<Order> orders, List<Catalog.Card> products) {}

    public record History(@ShardKey int user, int from) {}

    public record Shopper(@ShardKey int user) {}

    public record Runaway(@ShardKey int user, int product) {}

    private Storefront() {}

    @Exposed(readerKey = "product")
    public static ProductPage product(Read cx, ProductVisit visit) {
        var session = Session.of(visit.user(), visit.session());
        var visitor = cx.ask(Auth::session, session);
        var listing = cx.call(Catalog::listing, new Look(visit.product(), session));
        var related = listings(cx, listing.item().related(), session);
        return new ProductPage(visitor.get(), listing, related.get());
    }

    @Exposed(readerKey = "term")
    public static SearchPage search(Read cx, SearchVisit visit) {
        int items = Checks.within("items", visit.items(), 0, MOST_ITEMS);
        var session = Session.of(visit.user(), visit.session());
        var visitor = cx.ask(Auth::session, session);
        var matches = matches(cx, visit.term());
        var listings = listings(cx, lowest(matches, items), session);
        return new SearchPage(visitor.get(), matches, listings.get());
    }

    @Exposed
    public static CartPage cart(Read cx, Visit visit) {
        var session = Session.of(visit.user(), visit.session());
        var visitor = cx.ask(Auth::session, session);
        var listings = listings(cx, cartOf(cx, session).lines(), session).get();
        return new CartPage(
                visitor.get(),
                listings,
                listings.stream().mapToLong(listing -> listing.quote().total()).sum());
    }

    @Exposed(readerKey = "seller")
    public static SellerPage seller(Read cx, SellerVisit visit) {
        int items = Checks.within("items", visit.items(), 0, MOST_ITEMS);
        var session = Session.of(visit.user(), visit.session());
        var visitor = cx.ask(Auth::session, session);
        var shop = cx.ask(Sellers::shop, new Sellers.Browse(visit.seller(), session, items));
        return new SellerPage(visitor.get(), shop.get());
    }

    @Exposed
    public static HomePage home(Read cx, Visit visit) {
        var session = Session.of(visit.user(), visit.session());
        var visitor = cx.ask(Auth::session, session);
        var recent = listings(cx, cartOf(cx, session).newest(RECENT_LINES), session);
        var featured = cx.ask(Promotions::featured, visitor.get().region());
        return new HomePage(visitor.get(), featured.get(), recent.get());
    }

    @Exposed
    public static List<Order> orders(Read cx, History history) {
        var from = new OrderKey(history.user(), history.from());
        var to = new OrderKey(history.user(), Integer.MAX_VALUE);
        return cx.scan(ORDERS, from, to, MOST_ORDERS).stream().map(Row::value).toList();
    }

    @Exposed
    public static List<Order> newestOrders(Read cx, Shopper shopper) {
        var from = new OrderKey(shopper.user(), 1);
        var to = new OrderKey(shopper.user(), Integer.MAX_VALUE);
        return cx.scanBackward(ORDERS, from, to, MOST_ORDERS).stream()
                .map(Row::value)
                .toList();
    }

    @Exposed
    public static OrdersPage ordersPage(Read cx, Shopper shopper) {
        var orders = newestOrders(cx, shopper);
        var products = orders.stream()
                .flatMap(order -> order.lines().stream())
                .map(Order.Line::product)
                .distinct()
                .toList();
        return new OrdersPage(orders, cx.askEach(Catalog::card, products).get());
    }

    /** The shop's {@link #addToCart}, which drops no line, and takes nothing that could not be bought. */
    @Exposed
    public static List<Integer> pick(Update cx, Choice choice) {
        if (cartOf(cx, choice.user()).isFull()) {
            throw new Rejected("cart_full", "Your cart is full. Remove something first.");
        }
        var lines = addToCart(cx, choice);
        requireStock(cx, lines.stream().filter(line -> line == choice.product()).toList());
        return lines;
    }

    /** The shop's {@link #checkout}, which orders exactly what the shopper saw. A rejection undoes the order, and keeps the cart. */
    @Exposed
    public static Order buy(Update cx, Purchase purchase) {
        var products = purchase.lines().stream().map(Shown::product).toList();
        if (products.isEmpty() || !products.equals(cartOf(cx, purchase.user()).lines())) {
            throw new Rejected("cart_changed", "Your cart has changed, so this click has ordered nothing.");
        }
        requireStock(cx, products);
        var order = checkout(cx, new Checkout(purchase.user(), purchase.session(), products.getFirst()));
        var charged = order.lines().stream()
                .map(line -> new Shown(line.product(), line.price()))
                .toList();
        if (!charged.equals(purchase.lines())) {
            throw new Rejected("price_changed", "A price has changed, so nothing was ordered. Check the new total.");
        }
        return order;
    }

    /** It spares the shopper an order that is sure to fail. Only a reservation makes sure of a unit. */
    private static void requireStock(Update cx, List<Integer> lines) {
        var stocks = cx.askEach(Inventory::stock, lines).get();
        for (int line = 0; line < lines.size(); line++) {
            long left = stocks.get(line).available();
            if (left < Collections.frequency(lines, lines.get(line))) {
                String title = cx.call(Catalog::card, lines.get(line)).title();
                throw new Rejected(
                        "sold_out", title + (left == 0 ? " is sold out." : " has only " + left + " in stock."));
            }
        }
    }

    @Exposed
    public static List<Integer> addToCart(Update cx, Choice choice) {
        var cart = cartOf(cx, choice.user()).with(choice.product());
        cx.put(CARTS, choice.user(), cart);
        return cart.lines();
    }

    @Exposed
    public static List<Integer> removeFromCart(Update cx, Choice choice) {
        var cart = cartOf(cx, choice.user()).without(choice.product());
        cx.put(CARTS, choice.user(), cart);
        return cart.lines();
    }

    /**
     * Places an order at the prices of one frame. The stock that the listings show is a fact about that frame and no
     * lock, so the units are reserved by messages, and {@link #settle} hears the answers.
     */
    @Exposed
    public static Order checkout(Update cx, Checkout checkout) {
        int user = checkout.user();
        var session = new Session(user, Checks.within("session", checkout.session(), 1, Integer.MAX_VALUE));
        var cart = cartOf(cx, user);
        var lines = cart.lines().isEmpty() ? List.of(checkout.product()) : cart.lines();
        var order =
                Order.pending(cart.orders() + 1, listings(cx, lines, session).get());
        cx.put(CARTS, user, cart.checkedOut());
        cx.put(ORDERS, new OrderKey(user, order.number()), order);
        for (var claim : order.claims(user, Order.State.WAITING)) {
            cx.send(Inventory::reserve, claim, Storefront::settle, claim);
        }
        return order;
    }

    /** Hears whether a line's unit was reserved. An order that sells out gives back what it had. */
    public static void settle(Update cx, Inventory.Claim claim, Outcome<Boolean> outcome) {
        boolean reserved = outcome instanceof Outcome.Done<Boolean> done && done.value();
        var key = new OrderKey(claim.user(), claim.order());
        var order = cx.get(ORDERS, key).orElseThrow().answered(claim.line(), reserved);
        cx.put(ORDERS, key, order);
        for (var released : order.claims(claim.user(), Order.State.RELEASED)) {
            cx.send(Inventory::release, released);
        }
    }

    /** Exists to be refused: it comes back to itself through catalog and pricing. */
    @Exposed
    public static int loop(Read cx, Runaway runaway) {
        return cx.call(Catalog::loop, new Catalog.Detour(runaway.product(), runaway.user()));
    }

    /** Exists to be refused: it passes through twenty services, and would return that number. */
    @Exposed
    public static int dive(Read cx, Runaway runaway) {
        return cx.askShard(0, Catalog::dive, 2).get();
    }

    @Exposed(admin = true)
    public static void fill(Update cx, Fill fill) {
        fill.expect(Fill.Ids.USERS)
                .owned(
                        cx,
                        Storefront.class,
                        user -> cx.put(CARTS, user, fill.data().cart(user)));
    }

    private static Pending<List<Listing>> listings(Context cx, List<Integer> products, Session session) {
        return cx.askEach(Catalog::listing, Look.at(products, session));
    }

    private static List<List<Integer>> matches(Read cx, int term) {
        int first = Math.floorMod(term, Catalog.bands(cx)) * Catalog.SHARDS_PER_TERM;
        var asked = new ArrayList<Pending<List<Integer>>>(Catalog.SHARDS_PER_TERM);
        for (int i = 0; i < Catalog.SHARDS_PER_TERM; i++) {
            asked.add(cx.askShard(first + i, Catalog::match, term));
        }
        var matches = new ArrayList<List<Integer>>(asked.size());
        for (var answer : asked) {
            matches.add(answer.get());
        }
        return matches;
    }

    private static List<Integer> lowest(List<List<Integer>> matches, int count) {
        var all = new ArrayList<Integer>();
        matches.forEach(all::addAll);
        Collections.sort(all);
        return all.subList(0, Math.min(count, all.size()));
    }

    private static Cart cartOf(Context cx, Session session) {
        return session.anonymous() ? Cart.empty() : cartOf(cx, session.user());
    }

    private static Cart cartOf(Context cx, int user) {
        return cx.get(CARTS, user).orElseGet(Cart::empty);
    }
}
