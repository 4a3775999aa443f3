package billing;

import dev.stillframe.api.*;
import java.util.*;

/** Outside calls, local indexes, and rows that an operator changes. `billing.py` has the rules. */
@Application(name = "billing", services = {Billing.Bills.class, Billing.Cards.class, Billing.Clerk.class})
public final class Billing {
    static final String V = "@1";

    public record Id(long org, long n) {}

    /** The nonce differs for each run of the update, and goes out with its call. */
    public record Invoice(long nonce, long callbacks, String outcome) {}

    /** `how` is "plain", "chained", "reject", "atomic" or "mailed". `mock` says how the provider replies. */
    public record Order(@ShardKey long org, long id, String how, String mock) {}

    /** A name of 0 is none. */
    public record Card(long rank, long name) {}

    public record Rank(long org, long rank) {}

    public record Name(long org, long name) {}

    public record Write(@ShardKey long org, long n, long rank, long name) {}

    public record Pair(long a, long b, long n, long rank) {}

    @Service(name = "bill", shards = 3)
    public static final class Bills {
        static final Table<Id, Invoice> ROWS = Table.of("invoices", Id.class, Invoice.class).shardedBy("org");
        static final Table<Long, Long> TALLY = Table.of("tally", Long.class, Long.class).shardedByKey();

        @Exposed
        public static Long charge(Update cx, Order o) {
            long nonce = cx.newId();
            if (o.how().equals("mailed")) {
                cx.send(Bills::charge, new Order(o.org() + 1, o.id(), "plain", o.mock()));
                return 0L;
            }
            Id id = new Id(o.org(), o.id());
            cx.put(ROWS, id, new Invoice(nonce, cx.get(ROWS, id).isPresent() ? 99 : 0, ""));
            tally(cx, o.org());
            cx.post(o.mock().equals("never") ? "brief" : "pay", "/" + o.mock(), "[" + o.id() + "," + nonce + "]", Bills::charged, id);
            if (o.how().equals("chained")) {
                cx.call(Cards::list, o.org());
            } else if (o.how().equals("reject")) {
                throw new Rejected("as_asked", "as asked");
            }
            return nonce;
        }

        /** It asks for the call before it borrows, so its first runs are thrown away. */
        @Exposed
        @Atomic
        public static Long atomic(Update cx, Order o) {
            long nonce = charge(cx, o);
            cx.update(Bills::tally, (o.org() + 1) % 4);
            return nonce;
        }

        public static void tally(Update cx, @ShardKey Long org) {
            cx.put(TALLY, org, cx.get(TALLY, org).orElse(0L) + 1);
        }

        public static void charged(Update cx, Id id, Outcome<String> outcome) {
            Invoice old = cx.get(ROWS, id).orElse(new Invoice(0, 99, ""));
            tally(cx, id.org());
            cx.put(ROWS, id, new Invoice(old.nonce(), old.callbacks() + 1, switch (outcome) {
                case Outcome.Done<String> done -> "200 " + done.value();
                case Outcome.Failed<String> failed -> failed.wasRejected() ? failed.rejectionCode() + " " + failed.message() : failed.code();
            }));
        }

        public static List<List<String>> all(Read cx, Long unused) {
            return cx.scan(ROWS, null, null, 100_000).stream()
                    .map(r -> List.of("" + r.key().n(), "" + r.value().nonce(), "" + r.value().callbacks(), r.value().outcome())).toList();
        }
    }

    @Service(name = "card", shards = 3)
    public static final class Cards {
        static final Table<Id, Card> ROWS = Table.of("cards", Id.class, Card.class).shardedBy("org");
        static final Index<Rank, Id, Card> BY_RANK = ROWS.index("by_rank", Rank.class, (id, card) -> new Rank(id.org(), card.rank())).local();
        static final Index<Name, Id, Card> BY_NAME = ROWS.index("by_name", Name.class, (id, card) -> card.name() == 0 ? null : new Name(id.org(), card.name())).local().unique();

        static List<List<Long>> rows(List<Row<Id, Card>> rows) {
            return rows.stream().map(r -> List.of(r.key().org(), r.key().n(), r.value().rank(), r.value().name())).toList();
        }

        /** A rank of -1 deletes, and a name of -1 keeps the name. Returns the tenant's cards by rank, as it left them. */
        @Exposed
        public static List<List<Long>> write(Update cx, Write w) {
            Id id = new Id(w.org(), w.n());
            if (w.rank() < 0) {
                cx.delete(ROWS, id);
            } else {
                cx.put(ROWS, id, new Card(w.rank(), w.name() < 0 ? cx.get(ROWS, id).map(Card::name).orElse(0L) : w.name()));
            }
            return rows(cx.scan(BY_RANK.withPrefix(w.org()), 100).rows());
        }

        /** The tenant's cards by key, by rank in two pages, and by name. */
        @Exposed
        public static List<List<List<Long>>> list(Read cx, @ShardKey Long org) {
            var first = cx.scan(BY_RANK.withPrefix(org), 2);
            var ranked = new ArrayList<>(first.rows());
            if (first.next() != null) {
                ranked.addAll(cx.scan(BY_RANK.withPrefix(org).after(first.next()), 100).rows());
            }
            return List.of(rows(cx.scanPrefix(ROWS, 100, org)), rows(ranked), rows(cx.scan(BY_NAME.withPrefix(org), 100).rows()));
        }

        /** Every tenant's cards by rank. */
        @Exposed
        public static List<List<Long>> everyone(Read cx, @ShardKey Long unused) {
            return rows(cx.scan(BY_RANK.all(), 1000).rows());
        }
    }

    @Service(name = "clerk")
    public static final class Clerk {
        @Exposed
        @Atomic
        public static List<List<List<Long>>> pair(Update cx, Pair p) {
            return List.of(cx.update(Cards::write, new Write(p.a(), p.n(), p.rank(), -1)), cx.update(Cards::write, new Write(p.b(), p.n(), p.rank(), -1)));
        }

        @Exposed
        public static List<List<String>> invoices(Read cx, Long unused) {
            return cx.askAll(Bills::all, 0L).get().stream().flatMap(List::stream).toList();
        }
    }
}
