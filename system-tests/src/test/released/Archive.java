import dev.stillframe.api.*;
import java.math.*;
import java.time.*;
import java.util.*;

/** Stores every type of value and key, and puts every kind of item into the log. */
@Application(name = "archive", services = {Archive.Shelf.class, Archive.Desk.class, Archive.Bell.class})
public final class Archive {
    public enum Colour { RED, GREEN }

    public sealed interface Shape {}

    public record Dot() implements Shape {}

    public record Box(int side, List<Shape> inside) implements Shape {}

    public record Numbers(boolean flag, byte b, short s, int i, long l, float f, double d, Long boxed, BigInteger big, BigDecimal exact) {}

    public record Times(Instant instant, LocalDate date, LocalTime time, LocalDateTime local, OffsetDateTime offset, YearMonth month, Duration duration, Period period) {}

    public record Key(byte b, short s, int i, long l, char c, boolean flag, String text, UUID id, Colour colour, When when) {}

    public record When(Instant instant, LocalDate date, LocalTime time, LocalDateTime local, YearMonth month, Duration duration) {}

    public record Value(/* v2 String added, */ Numbers numbers, Times times, String text, char c, byte[] bytes, Colour colour, UUID id, Shape shape, Optional<String> maybe, List<Integer> list, Set<String> set, Map<String, Long> map, Map<Key, Colour> keyed) {}

    public record Put(@ShardKey String name, Key key, Value value) {}

    public record Churn(@ShardKey String name, long seed, int puts, int deletes) {}

    public record Contents(List<Row<Key, Value>> values, int rows, long rowsHash) {}

    public record Everything(List<Contents> shelves, List<Row<Long, String>> notes) {}

    @Service(name = "shelf", shards = 2)
    public static final class Shelf {
        static final Table<Key, Value> VALUES = Table.of("values", Key.class, Value.class);
        static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);

        @Exposed
        public static Value put(Update cx, Put put) {
            cx.put(VALUES, put.key(), put.value());
            return put.value();
        }

        /** Splits and merges nodes at every level of the tree. Some values are too long to stay in their leaf. */
        @Exposed
        public static int churn(Update cx, Churn churn) {
            long x = churn.seed();
            for (int i = 0; i < churn.puts(); i++) {
                x = x * 6364136223846793005L + 1442695040888963407L;
                cx.put(ROWS, (int) (x >> 50), "r".repeat(i % 97 == 0 ? 250 + i % 13 : i % (2 + (int) Math.abs(churn.seed() % 100))));
            }
            cx.scan(ROWS, (int) (x >> 50) - 4000, null, churn.deletes()).stream()
                    .filter(row -> (row.key() + churn.seed()) % 3 != 0)
                    .forEach(row -> cx.delete(ROWS, row.key()));
            if (churn.seed() < 0) {
                throw new Rejected("a negative seed");
            }
            return churn.puts();
        }

        public static Contents contents(Read cx, Void none) {
            List<Row<Integer, String>> rows = cx.scan(ROWS, null, null, 10_000);
            long hash = 0;
            for (Row<Integer, String> row : rows) {
                hash = (hash * 31 + row.key()) * 31 + row.value().hashCode();
            }
            return new Contents(cx.scan(VALUES, null, null, 100), rows.size(), hash);
        }

        public static boolean has(Read cx, @ShardKey int row) {
            return cx.get(ROWS, row).isPresent();
        }
    }

    @Service(name = "desk")
    public static final class Desk {
        static final Table<Long, String> NOTES = Table.of("notes", Long.class, String.class);

        /** Calls reads, so their answers go into the log. */
        @Exposed
        public static long note(Update cx, List<Integer> rows) {
            long id = cx.newId();
            cx.put(NOTES, id, cx.askEach(Shelf::has, rows).get() + " at " + cx.now());
            return id;
        }

        @Exposed
        public static void order(Update cx, Churn churn) {
            cx.send(Shelf::churn, churn, Desk::ordered, churn.name());
        }

        public static void ordered(Update cx, String name, Outcome<Integer> outcome) {
            cx.put(NOTES, cx.newId(), switch (outcome) {
                case Outcome.Done<Integer> done -> name + " got " + done.value();
                case Outcome.Failed<Integer> failed -> name + " failed: " + failed.message();
            });
        }

        /** Messages that change nothing that `everything` shows. */
        @Exposed
        public static void ping(Update cx, Void none) {
            cx.sendToShard(0, Bell::ring, null);
        }

        @Exposed
        public static void pingLater(Update cx, int seconds) {
            cx.sendAt(cx.now().plusSeconds(seconds), Bell::ring, null);
        }

        @Exposed
        public static Everything everything(Read cx, Void none) {
            return new Everything(cx.askAll(Shelf::contents, null).get(), cx.scan(NOTES, null, null, 100));
        }
    }

    @Service(name = "bell")
    public static final class Bell {
        static final Table<Boolean, Integer> RINGS = Table.of("rings", Boolean.class, Integer.class);

        public static void ring(Update cx, Void none) {
            cx.put(RINGS, true, cx.get(RINGS, true).orElse(0) + 1);
        }

        @Exposed
        public static int rings(Read cx, Void none) {
            return cx.get(RINGS, true).orElse(0);
        }
    }
}
