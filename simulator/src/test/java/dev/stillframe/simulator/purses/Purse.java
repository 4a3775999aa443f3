package dev.stillframe.simulator.purses;

import dev.stillframe.api.Atomic;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Owners with coins, who may run into debt, and with numbered notes. */
@Service(name = "purse", shards = 3, reshardable = true)
public final class Purse {
    public record Pair(@ShardKey int owner, int other) {}

    public record Coins(@ShardKey int owner, long amount) {}

    public record NoteId(@ShardKey int owner, long number) {}

    public record Notes(@ShardKey int owner, long first, int count, int bytes) {}

    public record Filing(@ShardKey int home, Notes notes) {}

    public record Stamp(Instant at) {}

    static final Table<Integer, Long> COINS =
            Table.of("coins", Integer.class, Long.class).shardedByKey();
    static final Table<NoteId, byte[]> NOTES =
            Table.of("notes", NoteId.class, byte[].class).shardedBy("owner").limitedTo(3 << 20);
    static final Table<NoteId, byte[]> ARCHIVE =
            Table.of("archive", NoteId.class, byte[].class).shardedBy("owner");
    static final Table<Integer, Stamp> STAMPS =
            Table.of("stamps", Integer.class, Stamp.class).shardedByKey().expiring("at", Duration.ofSeconds(1));

    private Purse() {}

    /** An owner in each shard, and then another in each. */
    @Exposed
    public static List<Integer> owners(Read cx, @ShardKey int any) {
        List<Integer> owners = new ArrayList<>();
        for (int owner = 0; owners.size() < 6; owner++) {
            if (cx.shardOf(Purse.class, owner) == owners.size() % 3) {
                owners.add(owner);
            }
        }
        return owners;
    }

    @Exposed
    public static long coins(Read cx, @ShardKey int owner) {
        return cx.get(COINS, owner).orElse(0L);
    }

    @Exposed
    public static List<Long> both(Read cx, Pair pair) {
        return cx.askEach(Purse::coins, List.of(pair.owner(), pair.other())).get();
    }

    /** Long enough to be worth keeping for its next call. */
    @Exposed
    public static long wealth(Read cx, @ShardKey int owner) {
        return IntStream.range(0, 15)
                .filter(other -> cx.shardOf(Purse.class, other) == cx.shard())
                .mapToLong(other -> cx.get(COINS, other).orElse(0L))
                .sum();
    }

    @Exposed
    public static int count(Read cx, @ShardKey int owner) {
        return cx.scanPrefix(NOTES, 1_000_000, owner).size();
    }

    @Exposed
    public static boolean stamped(Read cx, @ShardKey int owner) {
        return cx.get(STAMPS, owner).isPresent();
    }

    @Exposed
    public static long add(Update cx, Coins coins) {
        long sum = cx.get(COINS, coins.owner()).orElse(0L) + coins.amount();
        cx.put(COINS, coins.owner(), sum);
        return sum;
    }

    @Exposed
    public static void file(Update cx, Notes notes) {
        for (int i = 0; i < notes.count(); i++) {
            var id = new NoteId(notes.owner(), notes.first() + i);
            if (notes.bytes() < 0) {
                cx.delete(NOTES, id);
            } else {
                cx.put(NOTES, id, new byte[notes.bytes()]);
            }
        }
    }

    @Exposed
    public static void stamp(Update cx, @ShardKey int owner) {
        cx.put(STAMPS, owner, new Stamp(cx.now()));
    }

    @Exposed
    @Atomic
    public static long pay(Update cx, Pair pair) {
        add(cx, new Coins(pair.owner(), -1));
        return cx.update(Purse::add, new Coins(pair.other(), 1));
    }

    @Exposed
    @Atomic
    public static void payAll(Update cx, @ShardKey int owner) {
        cx.call(Purse::owners, owner).subList(0, 3).forEach(other -> cx.update(Purse::tip, other));
    }

    public static void tip(Update cx, @ShardKey int owner) {
        add(cx, new Coins(owner, 1));
    }

    @Exposed
    public static void payLater(Update cx, Pair pair) {
        cx.send(Purse::pay, pair);
    }

    @Exposed
    @Atomic
    public static long peek(Update cx, Pair pair) {
        return cx.call(Purse::coins, pair.other());
    }

    @Exposed
    @Atomic
    public static boolean checkStamp(Update cx, Pair pair) {
        return cx.call(Purse::stamped, pair.other());
    }

    /** Returns how many notes their owner then has. */
    @Exposed
    @Atomic
    public static int fileFor(Update cx, Filing filing) {
        cx.update(Purse::file, filing.notes());
        return cx.call(Purse::count, filing.notes().owner());
    }

    @Exposed
    @Atomic
    public static void fileById(Update cx, Pair pair) {
        cx.update(Purse::file, new Notes(pair.other(), cx.newId(), 1, 0));
    }

    @Exposed
    @Atomic
    public static void fileByTime(Update cx, Pair pair) {
        cx.update(Purse::file, new Notes(pair.other(), cx.now().toEpochMilli(), 1, 0));
    }

    @Exposed
    @Atomic
    public static void fileByCoins(Update cx, Pair pair) {
        cx.update(Purse::file, new Notes(pair.other(), -add(cx, new Coins(pair.owner(), 1)), 1, 0));
    }

    /** Asks for each of the notes by itself, and returns their size. */
    @Exposed
    @Atomic
    public static int weigh(Update cx, Filing filing) {
        List<NoteId> ids = IntStream.range(0, filing.notes().count())
                .mapToObj(i -> new NoteId(filing.notes().owner(), i))
                .toList();
        return cx.askEach(Purse::size, ids).get().stream()
                .mapToInt(Integer::intValue)
                .sum();
    }

    public static int size(Read cx, NoteId id) {
        return cx.get(ARCHIVE, id).orElseThrow().length;
    }

    @Exposed
    public static void archive(Update cx, NoteId id) {
        cx.put(ARCHIVE, id, new byte[400_000]);
    }

    @Exposed
    public static long addAfterAsking(Update cx, Pair pair) {
        return add(cx, new Coins(pair.owner(), 1)) + cx.call(Purse::count, pair.other());
    }

    @Exposed
    public static long unmarked(Update cx, Pair pair) {
        return pay(cx, pair);
    }

    /** Pays, and then has the other's shard break one of the rules, by its number. It catches what it can. */
    @Exposed
    @Atomic
    public static String dare(Update cx, Filing filing) {
        pay(cx, new Pair(filing.home(), filing.notes().owner()));
        try {
            cx.update(Purse::misbehave, filing.notes());
            return "nothing";
        } catch (RuntimeException e) {
            return e.getMessage();
        }
    }

    public static void misbehave(Update cx, Notes notes) {
        tip(cx, notes.owner());
        switch (notes.count()) {
            case 0 -> throw new IllegalStateException("oops");
            case 1 -> cx.send(Purse::tip, notes.owner());
            case 2 -> cx.update(Purse::misbehave, notes);
            case 3 -> IntStream.range(0, 9_000).forEach(_ -> cx.update(Purse::spin, notes.owner()));
            case 4 -> cx.put(COINS, notes.owner() + 1, 5L);
            default -> cx.call(Purse::sneak, notes.owner());
        }
    }

    public static long spin(Update cx, @ShardKey int owner) {
        long sum = 0;
        for (int i = 0; i < 100_000; i++) {
            sum += i;
        }
        return sum;
    }

    public static long sneak(Read cx, @ShardKey int owner) {
        return add((Update) cx, new Coins(owner, 1));
    }
}
