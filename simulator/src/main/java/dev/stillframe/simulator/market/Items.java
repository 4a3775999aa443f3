package dev.stillframe.simulator.market;

import dev.stillframe.api.Atomic;
import dev.stillframe.api.Backfill;
import dev.stillframe.api.Context;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Index;
import dev.stillframe.api.IndexPage;
import dev.stillframe.api.IndexRange;
import dev.stillframe.api.Outcome;
import dev.stillframe.api.Read;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Row;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import dev.stillframe.simulator.market.Deed.Found;
import dev.stillframe.simulator.market.Deed.Seen;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table with an expiry, four indexes and a backfill, which plain and atomic updates, messages and timers all write. */
@Service(name = "items", shards = 4)
public final class Items {
    public static final int LIFETIME_MS = 400;

    /** An item's key. */
    public record Place(int owner, int slot) {}

    /** Each put raises its version, and each pass of the backfill its visits. */
    record Item(
            Sticker sticker,
            int version,
            int shelf,
            int code,
            int visits,
            @Nullable Instant since) {}

    /** How often a backfill has visited an owner's label, or its item in slot 0. */
    public record Visits(int owner, int count) {}

    static final Table<Place, Item> ITEMS = Table.of("items", Place.class, Item.class)
            .shardedBy("owner")
            .expiring("since", Duration.ofMillis(LIFETIME_MS));
    static final Index<Integer, Place, Item> BY_SHELF =
            ITEMS.index("by_shelf_" + Naming.number(), Integer.class, item -> keyOf(item.shelf()));
    static final Index<Integer, Place, Item> BY_CODE = ITEMS.index(
                    "by_code_" + Naming.number(), Integer.class, item -> keyOf(Math.max(0, item.code())))
            .unique();

    /** A key of the local indexes. */
    public record Own(int owner, int number) {}

    static final Index<Own, Place, Item> OWN_SHELF = ITEMS.index(
                    "own_shelf_" + Naming.number(), Own.class, (place, item) -> ownKeyOf(place, item.shelf()))
            .local();
    static final Index<Own, Place, Item> OWN_CODE = ITEMS.index(
                    "own_code_" + Naming.number(),
                    Own.class,
                    (place, item) -> ownKeyOf(place, Math.min(0, item.code())))
            .local()
            .unique();

    /** One jar lacks this table, and every method with "label" in its name. */
    static final Table<Integer, Integer> LABELS =
            Table.of("labels", Integer.class, Integer.class).shardedByKey();

    public static final String PROVIDER = "provider";

    /** What one outside call charges. */
    public record Bill(@ShardKey int owner, int number) {}

    record Outcomes(List<String> told) {}

    static final Table<Bill, Outcomes> BILLS =
            Table.of("bills", Bill.class, Outcomes.class).shardedBy("owner");

    private Items() {}

    @Exposed
    public static Bill bill(Update cx, Bill bill) {
        cx.put(BILLS, bill, new Outcomes(List.of()));
        cx.post(PROVIDER, "/charges", Integer.toString(bill.number()), Items::billed, bill);
        if (bill.number() % 7 == 0) {
            throw new Rejected("it changes its mind");
        }
        return bill;
    }

    public static void billed(Update cx, Bill bill, Outcome<String> outcome) {
        List<String> told = new ArrayList<>(cx.get(BILLS, bill).orElseThrow().told());
        told.add(
                switch (outcome) {
                    case Outcome.Done<String> done -> done.value();
                    case Outcome.Failed<String> failed -> failed.code();
                });
        cx.put(BILLS, bill, new Outcomes(told));
    }

    @Exposed
    public static List<String> outcomesOf(Read cx, Bill bill) {
        return cx.get(BILLS, bill).orElseThrow().told();
    }

    @Exposed
    @Atomic
    public static Deed atomic(Update cx, Deal deal) {
        List<Seen> seen = new ArrayList<>();
        for (Step step : deal.steps()) {
            try {
                seen.add(step.writes() ? cx.update(Items::change, step) : lookAnywhere(cx, step));
            } catch (Rejected fumbled) {
                seen.add(new Seen(List.of(), List.of(), 0));
            }
        }
        return finish(cx, deal, seen);
    }

    /** All its steps are of one owner. */
    @Exposed
    public static Deed plain(Update cx, Deal deal) {
        List<Seen> seen = new ArrayList<>();
        for (Step step : deal.steps()) {
            seen.add(step.writes() ? change(cx, step) : new Seen(find(cx, step), List.of(), 0));
        }
        return finish(cx, deal, seen);
    }

    @Exposed
    public static Deed survey(Read cx, Deal deal) {
        List<Seen> seen = new ArrayList<>();
        for (Step step : deal.steps()) {
            seen.add(lookAnywhere(cx, step));
        }
        return new Deed(deal, seen, 0);
    }

    @Exposed
    public static Deed timedSurvey(Read cx, Deal deal) {
        return new Deed(deal, survey(cx, deal).seen(), cx.now().toEpochMilli());
    }

    public static Seen change(Update cx, Step step) {
        List<Found> before = find(cx, step);
        if (step.verb() == Step.Verb.DELETE) {
            cx.delete(ITEMS, step.place());
            return new Seen(before, List.of(), 0);
        }
        Item old = cx.get(ITEMS, step.place()).orElse(new Item(Sticker.of(0), 0, 0, 0, 0, null));
        int code = step.code() == Step.SAME_CODE ? old.code() : step.code();
        var item = new Item(
                Sticker.of(step.writer()),
                old.version() + 1,
                step.shelf(),
                code,
                old.visits(),
                step.expires() ? cx.now() : null);
        List<Found> put = tryToPut(cx, step.place(), item);
        if (step.verb() == Step.Verb.FUMBLE) {
            throw new Rejected("it fumbles");
        }
        return new Seen(before, put, step.writer() % 2 == 0 ? cx.newId() : 0);
    }

    public static List<Found> look(Read cx, Step step) {
        return find(cx, step);
    }

    public static List<Found> all(Read cx, boolean unused) {
        return describe(cx.scan(ITEMS, null, null, Integer.MAX_VALUE));
    }

    @Backfill("items")
    public static void visitItems(Update cx, Row<Place, Item> row) {
        Item old = row.value();
        cx.put(
                ITEMS,
                row.key(),
                new Item(old.sticker(), old.version(), old.shelf(), old.code(), old.visits() + 1, old.since()));
    }

    @Exposed
    public static List<Visits> visitsOfItems(Read cx, @ShardKey int unused) {
        return joined(cx.askAll(Items::visitsOfOwnItems, true).get());
    }

    public static List<Visits> visitsOfOwnItems(Read cx, boolean unused) {
        return cx.scan(ITEMS, null, null, Integer.MAX_VALUE).stream()
                .filter(row -> row.key().slot() == 0)
                .map(row -> new Visits(row.key().owner(), row.value().visits()))
                .toList();
    }

    @Exposed
    @Atomic
    public static void addLabels(Update cx, @ShardKey int owners) {
        for (int owner = 0; owner < owners; owner++) {
            cx.update(Items::addLabel, owner);
        }
    }

    public static void addLabel(Update cx, @ShardKey int owner) {
        cx.put(LABELS, owner, cx.get(LABELS, owner).orElse(0));
    }

    @Backfill("labels")
    public static void visitLabels(Update cx, Row<Integer, Integer> row) {
        cx.put(LABELS, row.key(), row.value() + 1);
    }

    @Exposed
    public static List<Visits> visitsOfLabels(Read cx, @ShardKey int unused) {
        return joined(cx.askAll(Items::visitsOfOwnLabels, true).get());
    }

    public static List<Visits> visitsOfOwnLabels(Read cx, boolean unused) {
        return cx.scan(LABELS, null, null, Integer.MAX_VALUE).stream()
                .map(row -> new Visits(row.key(), row.value()))
                .toList();
    }

    private static @Nullable Integer keyOf(int number) {
        return number == 0 ? null : number;
    }

    private static @Nullable Own ownKeyOf(Place place, int number) {
        return number == 0 ? null : new Own(place.owner(), number);
    }

    private static List<Found> tryToPut(Update cx, Place place, Item item) {
        try {
            cx.put(ITEMS, place, item);
            return List.of(describe(place, item));
        } catch (Rejected taken) {
            return List.of();
        }
    }

    private static Deed finish(Update cx, Deal deal, List<Seen> seen) {
        if (deal.repents()) {
            throw new Rejected("it repents");
        }
        for (Deal.Errand errand : deal.errands()) {
            Instant due = cx.now().plusMillis(errand.delayMs());
            if (errand.delayMs() > 0) {
                var _ = errand.atomic()
                        ? cx.sendAt(due, Items::atomic, errand.deal())
                        : cx.sendAt(due, Items::plain, errand.deal());
            } else if (errand.atomic()) {
                cx.send(Items::atomic, errand.deal());
            } else {
                cx.send(Items::plain, errand.deal());
            }
        }
        return new Deed(deal, seen, cx.now().toEpochMilli());
    }

    private static Seen lookAnywhere(Context cx, Step step) {
        List<Found> found = switch (step.verb()) {
            case BY_SHELF -> scan(cx, step.shelf() == 0 ? BY_SHELF.all() : BY_SHELF.at(step.shelf()), 3);
            case BY_CODE -> scan(cx, step.code() == 0 ? BY_CODE.all() : BY_CODE.at(step.code()), 3);
            case OWN_SHELF, OWN_CODE ->
                step.slot() == 1 || step.owner() == Step.ANY_OWNER ? find(cx, step) : cx.call(Items::look, step);
            case ALL -> joined(cx.askAll(Items::all, true).get());
            default -> cx.call(Items::look, step);
        };
        return new Seen(found, List.of(), 0);
    }

    private static List<Found> scan(Context cx, IndexRange<Place, Item> range, int firstRows) {
        List<Found> found = new ArrayList<>();
        String next = null;
        do {
            IndexPage<Place, Item> page = cx.scan(range.after(next), firstRows + 100 * found.size());
            found.addAll(describe(page.rows()));
            next = page.next();
        } while (next != null);
        boolean hasMarks = Sticker.of(1).mark() != 0;
        return hasMarks
                ? found
                : found.stream().map(item -> item.withMark(Found.NO_FIELD)).toList();
    }

    private static IndexRange<Place, Item> ownRange(Step step) {
        Index<Own, Place, Item> index = step.verb() == Step.Verb.OWN_SHELF ? OWN_SHELF : OWN_CODE;
        if (step.owner() == Step.ANY_OWNER) {
            return index.all();
        }
        return step.verb() == Step.Verb.OWN_CODE || step.shelf() == 0
                ? index.withPrefix(step.owner())
                : index.between(new Own(step.owner(), 0), new Own(step.owner(), step.shelf() + 1));
    }

    private static List<Found> find(Context cx, Step step) {
        if (step.verb() == Step.Verb.OWN_SHELF || step.verb() == Step.Verb.OWN_CODE) {
            return scan(cx, ownRange(step), 1);
        }
        if (step.verb() == Step.Verb.LIST) {
            return describe(cx.scanPrefix(ITEMS, 100, step.owner()));
        }
        List<Found> found = cx.get(ITEMS, step.place()).map(item -> describe(step.place(), item)).stream()
                .toList();
        int lacking =
                step.leastVersion() - (found.isEmpty() ? 0 : found.getFirst().version());
        while (lacking > 0) {
            // As a program may do on rows that break its rules, it runs until its budget is spent.
            lacking |= 1;
        }
        return found;
    }

    private static <T> List<T> joined(List<List<T>> lists) {
        return lists.stream().flatMap(List::stream).toList();
    }

    private static List<Found> describe(List<Row<Place, Item>> rows) {
        return rows.stream().map(row -> describe(row.key(), row.value())).toList();
    }

    private static Found describe(Place place, Item item) {
        long dueMs = item.since() == null ? 0 : item.since().toEpochMilli() + LIFETIME_MS;
        return new Found(
                place,
                item.sticker().writer(),
                item.version(),
                item.shelf(),
                item.code(),
                dueMs,
                item.sticker().mark());
    }
}
