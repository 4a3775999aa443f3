package dev.stillframe.bench.model;

import dev.stillframe.bench.market.Layout;
import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.market.Service;
import dev.stillframe.bench.market.Shard;
import dev.stillframe.bench.market.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Applies one group's entries by Quillmarket's rules, and holds each logged result to the one that the rules give. */
public final class Replay {
    private static final int CART_LINES = 10;
    private static final String NOTHING = "null";

    private final History history;
    private final RowHistory rows;
    private final Post post;
    private final Map<String, Boolean> concerns = new HashMap<>();
    private final Map<Integer, List<Order>> orders = new HashMap<>();

    /** It is for one group, and any that share its rows. */
    public Replay(History history, int group, Post post) {

        this.history = history;
        this.rows = history.rows(group);
        this.post = post;
    }

    /** Whether an entry is Quillmarket's at all, and not a deployment or another application's. */
    public boolean concerns(Entry entry) {
        return concerns.computeIfAbsent(
                entry.service(),
                name -> Service.named(name.replaceFirst("-\\d+$", "")).isPresent());
    }

    /** Each user's orders, oldest first. */
    public Map<Integer, List<Order>> orders() {
        return Collections.unmodifiableMap(orders);
    }

    public void apply(Entry entry) {
        rows.moveTo(entry.stamp());
        if (!entry.isOk()) {
            if (entry.isMessage()) {
                throw new Wrong(Flaw.WRONG_RESULT, "no message may fail");
            }
            return;
        }
        String expected = entry.isMessage() ? handle(entry) : update(entry);
        if (!expected.equals(entry.result())) {
            boolean oversold = entry.method().equals("reserve") && expected.equals("false");
            throw new Wrong(oversold ? Flaw.OVERSOLD : Flaw.WRONG_RESULT, "the result should be " + expected);
        }
    }

    private String update(Entry entry) {
        int user = entry.number("user");
        int product = entry.number("product");
        StringBuilder result = new StringBuilder();
        switch (entry.method()) {
            case "login" -> {
                long[] was = own(entry, Table.VISITOR, user);
                Json.visitor(result, rows.put(Table.VISITOR, user, was[0] + 1, was[1], entry.number("region")));
            }
            case "price" -> {
                own(entry, Table.PRICE, product);
                rows.put(Table.PRICE, product, entry.number("cents"));
                result.append(NOTHING);
            }
            case "restock" -> Json.stock(result, add(entry, Table.STOCK, product, entry.number("units"), 0));
            case "review" -> Json.rating(result, add(entry, Table.RATING, product, 1, entry.number("stars")));
            case "offer" -> {
                int percent = entry.number("percent");
                own(entry, Table.OFFER, entry.number("seller"));
                rows.put(Table.OFFER, entry.number("seller"), percent, percent + 5L, percent + 10L);
                result.append(NOTHING);
            }
            case "index" -> {
                own(entry, Table.FOUND, product);
                rows.put(Table.FOUND, product, entry.argument().path("found").asBoolean() ? 1 : 0);
                result.append(NOTHING);
            }
            case "add_to_cart" -> {
                long[] was = own(entry, Table.CART, user);
                var kept = Arrays.stream(was).skip(was.length < CART_LINES ? 0 : 1);
                setCart(result, user, LongStream.concat(kept, LongStream.of(product)));
            }
            case "remove_from_cart" ->
                setCart(
                        result,
                        user,
                        Arrays.stream(own(entry, Table.CART, user)).filter(line -> line != product));
            case "checkout" -> result.append(checkout(entry, user, product).json());
            case "fill" -> {
                if (!rows.isUntouched()) {
                    throw new Wrong(Flaw.INVENTED_UPDATE, "the data was filled again after it had been used");
                }
                result.append(NOTHING);
            }
            default -> throw new Wrong(Flaw.INVENTED_UPDATE, "Quillmarket has no such update");
        }
        return result.toString();
    }

    private void setCart(StringBuilder result, int user, LongStream lines) {
        Json.list(result, Json.ids(rows.put(Table.CART, user, lines.toArray())));
    }

    private Order checkout(Entry entry, int user, int product) {
        int[] cart = Json.ids(own(entry, Table.CART, user));
        int[] products = cart.length == 0 ? new int[] {product} : cart;
        rows.put(Table.CART, user);
        List<Order> earlier = orders.computeIfAbsent(user, _ -> new ArrayList<>(1));
        Order order = new Order(earlier.size() + 1, products, entry);
        earlier.add(order);
        for (int line = 0; line < products.length; line++) {
            post.sent(Post.Kind.RESERVE, order.claim(line), entry.stamp());
        }
        return order;
    }

    private String handle(Entry entry) {
        Claim claim = Claim.of(entry);
        switch (entry.method()) {
            case "reserve" -> {
                post.handled(Post.Kind.RESERVE, claim, entry.stamp());
                boolean inStock = own(entry, Table.STOCK, claim.product())[0] > 0;
                if (inStock) {
                    add(entry, Table.STOCK, claim.product(), -1, 1);
                }
                post.sent(Post.Kind.settle(inStock), claim, entry.stamp());
                return String.valueOf(inStock);
            }
            case "release" -> {
                post.handled(Post.Kind.RELEASE, claim, entry.stamp());
                add(entry, Table.STOCK, claim.product(), 1, -1);
            }
            case "settle" -> settle(entry, claim);
            default -> throw new Wrong(Flaw.WRONG_MESSAGES, "Quillmarket sends no such message");
        }
        return NOTHING;
    }

    private void settle(Entry entry, Claim claim) {
        boolean reserved = entry.json().path("reply").path("value").asBoolean();
        post.handled(Post.Kind.settle(reserved), claim, entry.stamp());
        requireOwner(entry, Service.STOREFRONT, claim.user());
        List<Order> own = orders.getOrDefault(claim.user(), List.of());
        if (claim.order() < 1
                || claim.order() > own.size()
                || !own.get(claim.order() - 1).awaits(claim)) {
            throw new Wrong(Flaw.WRONG_MESSAGES, "no order is waiting for this");
        }
        Order order = own.get(claim.order() - 1);
        for (int line : order.settle(claim.line(), reserved, entry.stamp())) {
            post.sent(Post.Kind.RELEASE, order.claim(line), entry.stamp());
        }
    }

    private long[] add(Entry entry, Table table, int id, long toFirst, long toSecond) {
        long[] was = own(entry, table, id);
        return rows.put(table, id, was[0] + toFirst, was[1] + toSecond);
    }

    /** A row that the entry's shard must be the one to hold. */
    private long[] own(Entry entry, Table table, int id) {
        requireOwner(entry, table.service(), id);
        return rows.get(table, id);
    }

    private void requireOwner(Entry entry, Service service, int key) {
        Layout layout = history.group(entry.group()).layoutAt(entry.stamp());
        Shard owner = layout.shardOf(service, key);
        int group = layout.groupOf(owner);
        if (!owner.name().equals(entry.service()) || group != entry.group()) {
            throw new Wrong(Flaw.WRONG_RESULT, "it should have run on " + owner.name() + " in g" + group);
        }
    }

    /** The units of a product that the inventory now holds for orders. */
    public static long reserved(Market market, History history, int product) {
        return history.rows(market.layout().groupOf(Service.INVENTORY, product)).get(Table.STOCK, product)[1];
    }
}
