package dev.stillframe.simulator.tallies;

import dev.stillframe.api.Backfill;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Row;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.util.List;

/** Counts for each owner, keeps a window of marks that the count alone fixes, and has some owners tell the next one. */
@Service(name = "tally", shards = 2, reshardable = true)
public final class Tally {
    public static final int WINDOW = 12;
    public static final int CARDS_PER_OWNER = 8;

    static final Table<Integer, Integer> COUNTS =
            Table.of("counts", Integer.class, Integer.class).shardedByKey();
    static final Table<Mark, String> MARKS =
            Table.of("marks", Mark.class, String.class).shardedBy("owner");

    static final Table<Integer, Integer> ECHOES =
            Table.of("echoes", Integer.class, Integer.class).shardedByKey();

    /** How often each has been punched. */
    static final Table<Mark, Integer> CARDS =
            Table.of("cards", Mark.class, Integer.class).shardedBy("owner");

    /** Large enough for a copy to take several blocks. */
    private static final String PADDING = "x".repeat(20);

    record Mark(int owner, int number) {}

    /** What one shard has of one owner. */
    public record Holding(int owner, int count, List<Integer> marks, int echoes, boolean atHome) {}

    /** The count of the owner before this one. */
    public record Echo(@ShardKey int owner, int count) {}

    /** Names an owner, and is sent to another's shard. */
    public record Peek(@ShardKey int neighbour, int owner) {}

    private Tally() {}

    /** Afterwards the owner has the marks from its count on, {@link #WINDOW} of them. */
    @Exposed
    public static int count(Update cx, @ShardKey int owner) {
        int count = cx.get(COUNTS, owner).orElse(0) + 1;
        cx.put(COUNTS, owner, count);
        cx.delete(MARKS, new Mark(owner, count - 1));
        for (int number = count == 1 ? 1 : count + WINDOW - 1; number < count + WINDOW; number++) {
            cx.put(MARKS, new Mark(owner, number), PADDING);
        }
        if (owner % 4 == 0) {
            cx.send(Tally::echo, new Echo(owner + 1, count));
        }
        return count;
    }

    @Exposed
    public static void deal(Update cx, @ShardKey int owner) {
        for (int number = 0; number < CARDS_PER_OWNER; number++) {
            cx.put(CARDS, new Mark(owner, number), 0);
        }
    }

    @Backfill("cards")
    public static void punch(Update cx, Row<Mark, Integer> card) {
        cx.put(CARDS, card.key(), card.value() + 1);
    }

    /** An update, so that it needs no token to see every punch. */
    @Exposed
    public static List<Integer> punches(Update cx, @ShardKey int owner) {
        return cx.scanPrefix(CARDS, 1_000, owner).stream().map(Row::value).toList();
    }

    /** One that is out of order spoils the number for good. */
    public static void echo(Update cx, Echo echo) {
        boolean inOrder = cx.get(ECHOES, echo.owner()).orElse(0) + 1 == echo.count();
        cx.put(ECHOES, echo.owner(), inOrder ? echo.count() : -1);
    }

    @Exposed
    public static Holding holding(Read cx, @ShardKey int owner) {
        List<Integer> marks = cx.scanPrefix(MARKS, 1_000, owner).stream()
                .map(row -> row.key().number())
                .toList();
        boolean atHome = cx.shardOf(Tally.class, owner) == cx.shard();
        return new Holding(
                owner,
                cx.get(COUNTS, owner).orElse(0),
                marks,
                cx.get(ECHOES, owner).orElse(0),
                atHome);
    }

    /** It must be refused unless the two share a shard in its frame, although it catches everything. */
    @Exposed
    public static Holding peek(Read cx, Peek peek) {
        try {
            return holding(cx, peek.owner());
        } catch (RuntimeException e) {
            return new Holding(peek.owner(), 0, List.of(), 0, false);
        }
    }

    /** What every shard has of every owner. */
    @Exposed
    public static List<Holding> census(Read cx, @ShardKey int anyOwner) {
        return cx.askAll(Tally::holdings, anyOwner).get().stream()
                .flatMap(List::stream)
                .toList();
    }

    public static List<Holding> holdings(Read cx, int unused) {
        return cx.scan(COUNTS, null, null, 1_000).stream()
                .map(Row::key)
                .map(owner -> holding(cx, owner))
                .toList();
    }
}
