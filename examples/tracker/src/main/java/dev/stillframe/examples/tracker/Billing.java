package dev.stillframe.examples.tracker;

import dev.stillframe.api.Exposed;
import dev.stillframe.api.Index;
import dev.stillframe.api.IndexPage;
import dev.stillframe.api.Outcome;
import dev.stillframe.api.Read;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.Optional;

/** Invoices. Each is stored with the request that charges it, so there is no queue, lease or retry here. */
@Service(name = "billing", shards = 4)
public final class Billing {
    private static final int PAGE_ROWS = 100;

    public enum State {
        CHARGING,
        PAID,
        /** Nothing was charged. */
        UNPAID,
        /** The provider gave no verdict in time. Somebody must ask it before the invoice is charged again. */
        UNKNOWN
    }

    public record Id(String org, int number) {}

    /** {@code reply} is the provider's. */
    public record Invoice(long cents, State state, String reply) {}

    record ByState(String org, State state) {}

    static final Table<Id, Invoice> INVOICES =
            Table.of("invoices", Id.class, Invoice.class).shardedBy("org");
    static final Index<ByState, Id, Invoice> BY_STATE = INVOICES.index(
                    "by_state", ByState.class, (id, invoice) -> new ByState(id.org(), invoice.state()))
            .local();

    public record Bill(@ShardKey String org, int number, long cents) {}

    public record Listing(@ShardKey String org, State state, Optional<String> after) {}

    private Billing() {}

    /** A number that the organisation has already is charged again only if it is unpaid. */
    @Exposed
    public static void invoice(Update cx, Bill bill) {
        if (bill.cents() <= 0) {
            throw new Rejected("bad_amount", "an invoice is for a cent or more");
        }
        var id = new Id(cx.call(Orgs::get, bill.org()).org(), bill.number());
        if (cx.get(INVOICES, id).map(old -> old.state() == State.UNPAID).orElse(true)) {
            cx.put(INVOICES, id, new Invoice(bill.cents(), State.CHARGING, ""));
            String json =
                    "{\"org\": \"%s\", \"number\": %d, \"cents\": %d}".formatted(id.org(), id.number(), bill.cents());
            cx.post("payments", "/charges", json, Billing::charged, id);
        }
    }

    public static void charged(Update cx, Id id, Outcome<String> outcome) {
        long cents = cx.get(INVOICES, id).orElseThrow().cents();
        cx.put(
                INVOICES,
                id,
                switch (outcome) {
                    case Outcome.Done<String> done -> new Invoice(cents, State.PAID, done.value());
                    case Outcome.Failed<String> failed ->
                        new Invoice(cents, failed.isUnknown() ? State.UNKNOWN : State.UNPAID, failed.message());
                });
    }

    @Exposed
    public static IndexPage<Id, Invoice> invoices(Read cx, Listing listing) {
        return cx.scan(
                BY_STATE.at(new ByState(listing.org(), listing.state()))
                        .after(listing.after().orElse(null)),
                PAGE_ROWS);
    }

    public static boolean isSuspended(Read cx, @ShardKey String org) {
        return !cx.scan(BY_STATE.at(new ByState(org, State.UNPAID)), 1).rows().isEmpty();
    }
}
