package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A scan in a routed call gives all the rows of its range, or fails, whatever the type of the shard key. */
class WholeScansTest {
    /** {@code key(n + 1)} is the very next key after {@code key(n)}. */
    private static final String SOURCE = """
            enum Day { MON, TUE, WED, THU }
            record Pair(String region, byte number) {}
            record When(TYPE key, int hour) {}
            record Ask(@ShardKey TYPE key, String range) {}
            @Application(name = "meter", services = {Desk.class, Readings.class}) class Meter {}
            @Service(name = "desk") class Desk {
                static final Table<String, String> HEARD = Table.of("heard", String.class, String.class);
                @Exposed public static void fill(Update cx) { for (int n = 0; n < 4; n++) cx.send(Readings::fill, Readings.key(n)); }
                @Exposed public static int read(Read cx, String range) { return cx.call(Readings::read, new Ask(Readings.key(1), range)); }
                @Exposed @Atomic public static int atomic(Update cx, String range) { return cx.update(Readings::update, new Ask(Readings.key(1), range)); }
                @Exposed public static void send(Update cx, String range) { cx.send(Readings::update, new Ask(Readings.key(1), range), Desk::back, range); }
                public static void back(Update cx, String range, Outcome<Integer> outcome) {
                    cx.put(HEARD, range, outcome instanceof Outcome.Done<Integer> done ? "" + done.value() : ((Outcome.Failed<Integer>) outcome).code());
                }
                @Exposed public static String heard(Update cx, String range) { return cx.get(HEARD, range).orElse(null); }
            }
            @Service(name = "readings", shards = 4) class Readings {
                static final Table<When, Integer> ROWS = Table.of("rows", When.class, Integer.class).shardedBy("key");
                static TYPE key(int n) { return KEY; }
                static When at(int n, int hour) { return new When(key(n), hour); }
                public static void fill(Update cx, @ShardKey TYPE key) { for (int hour = 0; hour < 10; hour++) cx.put(ROWS, new When(key, hour), 1); }
                public static int read(Read cx, Ask ask) { return scan(cx, ask.range()).size(); }
                public static int update(Update cx, Ask ask) { return scan(cx, ask.range()).size(); }
                static List<Row<When, Integer>> scan(Context cx, String range) {
                    return switch (range) {
                        case "within" -> cx.scan(ROWS, at(1, 2), at(1, 7), 99);
                        case "to next" -> cx.scan(ROWS, at(1, 2), at(2, 0), 99);
                        case "to least of next" -> cx.scanBackward(ROWS, at(1, -5), at(2, Integer.MIN_VALUE), 99);
                        case "first few" -> cx.scan(ROWS, at(1, 2), null, 8);
                        case "last few" -> cx.scanBackward(ROWS, null, at(2, 0), 10);
                        case "empty" -> cx.scan(ROWS, at(3, 0), at(1, 0), 99);
                        case "into next" -> cx.scan(ROWS, at(1, 5), at(2, 5), 99);
                        case "back from within next" -> cx.scanBackward(ROWS, at(1, 5), at(2, 1), 3);
                        case "negatives of next" -> cx.scan(ROWS, at(1, -5), at(2, 0), 99);
                        case "back from negatives of next" -> cx.scanBackward(ROWS, at(1, -5), at(2, 0), 3);
                        case "over next" -> cx.scan(ROWS, at(1, 0), at(3, 0), 99);
                        case "one too many" -> cx.scan(ROWS, at(1, 2), null, 9);
                        case "one too many back" -> cx.scanBackward(ROWS, null, at(1, 5), 6);
                        case "before" -> cx.scan(ROWS, null, at(1, 5), 99);
                        case "all" -> cx.scan(ROWS, null, null, 99);
                        case "no prefix" -> cx.scanPrefix(ROWS, 99);
                        default -> throw new Rejected(range);
                    };
                }
            }
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            long          | n - 2L
            char          | (char) (97 + n)
            String        | "al" + String.valueOf((char) 0).repeat(n)
            Day           | Day.values()[n]
            UUID          | new UUID(n < 2 ? 7 : 8, Long.MAX_VALUE - 1 + n)
            Instant       | Instant.EPOCH.plusNanos(n - 2)
            LocalDate     | LocalDate.of(2027, 3, 1 + n)
            LocalTime     | LocalTime.NOON.plusNanos(n)
            LocalDateTime | LocalDateTime.of(2027, 3, 1, 0, 0).plusNanos(n - 2)
            YearMonth     | YearMonth.of(2026, 11).plusMonths(n)
            Duration      | Duration.ofNanos(n - 2)
            Pair          | new Pair(n < 2 ? "a" : "a" + (char) 0, (byte) (126 + n))
            """)
    void aScanIsWholeOrRefused(String type, String key) {
        var stage = new Stage(TestJars.compile(SOURCE.replace("TYPE", type).replace("KEY", key)), 2);
        stage.update(0, "desk.fill", "{}").result();
        stage.runFor(2000);

        assertGives(stage, "within", "5");
        assertGives(stage, "to next", "8");
        assertGives(stage, "to least of next", "10");
        assertGives(stage, "first few", "8");
        for (String range : List.of(
                "into next",
                "back from within next",
                "negatives of next",
                "back from negatives of next",
                "over next",
                "one too many",
                "one too many back",
                "before",
                "all",
                "no prefix")) {
            assertGives(stage, range, "service_error");
        }
        assertGives(stage, "last few", "10");
        assertGives(stage, "empty", "0");
        assertThat(stage.read(0, "desk.read", "'all'").message()).contains("wrong shard", "cx.scanPrefix(", "askAll");
        stage.assertUnharmed();
    }

    @Test
    void aZeroBoundHidesNoNegativeKeyOfTheNextShardKey() {
        var stage = new Stage(TestJars.compile("""
                record Id(int member, long number) {}
                record Pair(@ShardKey int member, int other) {}
                @Application(name = "club", services = Club.class) @Service(name = "club", shards = 4) class Club {
                    static final Table<Id, Long> ROWS = Table.of("rows", Id.class, Long.class).shardedBy("member");
                    @Exposed public static void put(Update cx, Pair row) { cx.put(ROWS, new Id(row.member(), row.other()), 1L); }
                    @Exposed public static void delete(Update cx, Pair row) { cx.delete(ROWS, new Id(row.member(), row.other())); }
                    @Exposed public static boolean together(Read cx, @ShardKey int m) { return cx.shardOf(Club.class, m + 1) == cx.shard(); }
                    static int count(Context cx, int m, long end, int limit) { return cx.scan(ROWS, new Id(m, 0), new Id(m + 1, end), limit).size(); }
                    @Exposed public static int read(Read cx, @ShardKey int m) { return count(cx, m, 0, 9); }
                    @Exposed public static int update(Update cx, @ShardKey int m) { return count(cx, m, 0, 9); }
                    @Exposed @Atomic public static int atomic(Update cx, @ShardKey int m) { return count(cx, m, 0, 9); }
                    @Exposed public static int other(Update cx, Pair pair) { return cx.call(Club::read, pair.other()); }
                    @Exposed public static int first(Read cx, @ShardKey int m) { return count(cx, m, 0, 1); }
                    @Exposed public static int least(Read cx, @ShardKey int m) { return count(cx, m, Long.MIN_VALUE, 9); }
                    @Exposed public static int last(Read cx, @ShardKey int m) {
                        return cx.scanBackward(ROWS, null, new Id(m + 1, 0), 1).getFirst().key().member() - m + 1;
                    }
                }
                """), 2);
        int apart = 0;
        for (int member = 252; member < 260; member++) {
            boolean together = stage.read(0, "club.together", member).outcome().equals("true");
            String negative = "{'member': " + (member + 1) + ", 'other': -1}";
            String fromNext = "{'member': " + (member + 1) + ", 'other': " + member + "}";
            stage.update(0, "club.put", "{'member': " + member + ", 'other': 5}")
                    .result();
            assertZeroBoundGives(stage, member, "1");

            stage.update(0, "club.put", negative).result();
            assertZeroBoundGives(stage, member, together ? "2" : "service_error");
            if (!together) {
                apart++;
                assertThat(stage.update(0, "club.other", fromNext).message()).contains("wrong shard");
                stage.update(0, "club.delete", negative).result();
                assertZeroBoundGives(stage, member, "1");
                assertThat(stage.update(0, "club.other", fromNext).outcome()).isEqualTo("1");
            }
        }
        assertThat(apart).isBetween(1, 7);
        stage.assertUnharmed();
    }

    private static void assertZeroBoundGives(Stage stage, int member, String outcome) {
        stage.runFor(500);
        assertThat(List.of(
                        stage.read(0, "club.read", member).outcome(),
                        stage.read(1, "club.last", member).outcome(),
                        stage.update(0, "club.update", member).outcome(),
                        stage.update(0, "club.atomic", member).outcome()))
                .containsOnly(outcome);
        assertThat(stage.read(0, "club.first", member).outcome()).isEqualTo("1");
        assertThat(stage.read(0, "club.least", member).outcome()).isEqualTo("1");
    }

    @Test
    void aNodeWithALowerLimitThanItsCallersCutsNoScanShort() {
        var cluster = new SimulatedCluster(new Topology(2, 1), Limits.DEFAULTS, 1L << 30, 1);
        cluster.machine(1).setLimits(Limits.DEFAULTS.with(Limit.ALLOCATION_BYTES, 2 << 20));
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        cluster.deploy(TestJars.compile("""
                @Application(name = "shop", services = {Reports.class, Stock.class}) class Shop {}
                @Service(name = "reports") class Reports {
                    @Exposed public static int look(Read cx) { return cx.call(Stock::count, 0); }
                    @Exposed public static int close(Update cx) { return cx.call(Stock::count, 0); }
                }
                @Service(name = "stock") class Stock {
                    static final Table<Integer, Integer> ITEMS = Table.of("items", Integer.class, Integer.class);
                    @Exposed public static void fill(Update cx, int first) { for (int id = first; id < first + 5000; id++) cx.put(ITEMS, id, 1); }
                    public static int count(Read cx, int from) { return cx.scan(ITEMS, from, null, 1_000_000).size(); }
                }
                """), 1);
        var stage = new Stage(cluster);
        for (int first = 0; first < 30_000; first += 5000) {
            stage.update(1, "stock.fill", first).result();
        }

        assertThat(stage.update(0, "reports.close", "{}").outcome()).isEqualTo("30000");
        assertThat(stage.read(0, "reports.look", "{}").outcome()).isEqualTo("30000");
    }

    /** In a read, an atomic update and a handler. */
    private static void assertGives(Stage stage, String range, String outcome) {
        String argument = "'" + range + "'";
        assertThat(stage.read(0, "desk.read", argument).outcome()).as(range).isEqualTo(outcome);
        assertThat(stage.update(0, "desk.atomic", argument).outcome()).as(range).isEqualTo(outcome);
        stage.update(0, "desk.send", argument).result();
        stage.runFor(500);
        assertThat(stage.update(0, "desk.heard", argument).outcome()).as(range).isEqualTo("'" + outcome + "'");
    }
}
