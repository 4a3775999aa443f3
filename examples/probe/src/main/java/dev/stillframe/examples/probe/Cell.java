package dev.stillframe.examples.probe;

import dev.stillframe.api.Context;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Outcome;
import dev.stillframe.api.Pending;
import dev.stillframe.api.Read;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A map from strings to strings. No client gives a shard key: callers name the cell, such as {@code cell-4}. */
@Service(name = "cell", shards = 24)
public final class Cell {
    static final Table<String, String> VALUES =
            Table.of("values", String.class, String.class).perShard();

    private static final String PREFIX = "cell-";

    public record Entry(String key, String value) {}

    public record Key(String key) {}

    public record Relay(String key, String value, @Nullable List<String> to) {}

    /** The first {@code limit} rows from {@code from} up to but excluding {@code to}. */
    public record Range(String from, String to, int limit) {}

    /** Keys and a range to read here, and walks to make elsewhere. */
    public record Walk(
            @Nullable List<String> keys,
            @Nullable Range range,
            @Nullable List<Call> calls) {}

    public record Call(
            String service,
            @Nullable List<String> keys,
            @Nullable Range range,
            @Nullable List<Call> calls) {}

    /** @param guarded whether to read the key first, so that the update conflicts with other writers of it */
    public record Recording(String key, Call call, @Nullable Boolean guarded) {}

    public record Delegation(String key, String to, Call call) {}

    public record Errand(@ShardKey int route, Recording recording) {}

    public record Nothing() {}

    private Cell() {}

    @Exposed
    public static void put(Update cx, Entry entry) {
        cx.put(VALUES, entry.key(), entry.value());
    }

    @Exposed
    public static String append(Update cx, Entry entry) {
        var value = cx.get(VALUES, entry.key()).orElse("") + entry.value();
        cx.put(VALUES, entry.key(), value);
        return value;
    }

    @Exposed
    public static void remove(Update cx, Key key) {
        cx.delete(VALUES, key.key());
    }

    @Exposed
    public static long id(Update cx) {
        return cx.newId();
    }

    /** Puts here, and passes the update on down the list. */
    @Exposed
    public static void relay(Update cx, Relay relay) {
        var to = orEmpty(relay.to());
        to.forEach(name -> shard(cx, name)); // Only the first cell can still tell the client about a wrong name.
        cx.put(VALUES, relay.key(), relay.value());
        if (!to.isEmpty()) {
            var rest = new Relay(relay.key(), relay.value(), to.subList(1, to.size()));
            cx.sendToShard(shard(cx, to.getFirst()), Cell::relay, rest);
        }
    }

    /** Reads the keys, and makes the calls side by side. */
    @Exposed
    public static Found walk(Read cx, Walk walk) {
        var asked = new ArrayList<Pending<Found>>();
        for (var call : orEmpty(walk.calls())) {
            asked.add(start(cx, call));
        }
        var values = new TreeMap<String, @Nullable String>();
        for (var key : orEmpty(walk.keys())) {
            values.put(key, cx.get(VALUES, key).orElse(null));
        }
        var range = walk.range();
        if (range != null) {
            for (var row : cx.scan(VALUES, range.from(), range.to(), range.limit())) {
                values.put(row.key(), row.value());
            }
        }
        var calls = new ArrayList<Found>();
        for (var answer : asked) {
            calls.add(answer.get());
        }
        return new Found(values, calls);
    }

    /** An update that calls a read: it stores what a walk found. */
    @Exposed
    public static Found record(Update cx, Recording recording) {
        if (Boolean.TRUE.equals(recording.guarded())) {
            cx.get(VALUES, recording.key());
        }
        var found = start(cx, recording.call()).get();
        cx.put(VALUES, recording.key(), found.json());
        return found;
    }

    /** Has another cell make a guarded {@link #record}. Then the key here gains a "+", or a "-" if that failed. */
    @Exposed
    public static void delegate(Update cx, Delegation delegation) {
        int shard = shard(cx, delegation.to());
        int route = 0;
        while (cx.shardOf(Cell.class, route) != shard) {
            route++;
        }
        var errand = new Errand(route, new Recording(delegation.key(), delegation.call(), true));
        cx.send(Cell::errand, errand, Cell::errandDone, delegation.key());
    }

    public static Found errand(Update cx, Errand errand) {
        return record(cx, errand.recording());
    }

    public static void errandDone(Update cx, String key, Outcome<Found> outcome) {
        append(cx, new Entry(key, outcome instanceof Outcome.Done<Found> ? "+" : "-"));
    }

    /** Loops until the platform stops it. */
    @Exposed
    public static long spin(Read cx, Nothing nothing) {
        long odd = 1;
        while (odd != 0) {
            odd += 2;
        }
        return odd;
    }

    private static Pending<Found> start(Context cx, Call call) {
        return cx.askShard(shard(cx, call.service()), Cell::walk, new Walk(call.keys(), call.range(), call.calls()));
    }

    private static int shard(Context cx, String name) {
        int shards = cx.shards(Cell.class);
        for (int shard = 0; shard < shards; shard++) {
            if (name.equals(PREFIX + shard)) {
                return shard;
            }
        }
        throw new Rejected("there is no service " + name + ", only " + PREFIX + "0 to " + PREFIX + (shards - 1));
    }

    private static <T> List<T> orEmpty(@Nullable List<T> list) {
        return list == null ? List.of() : list;
    }
}
