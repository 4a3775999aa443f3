package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.updates.submit.Command;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A long that was an int finds all that the int stored and sent, and the int never gets a number that it cannot hold. */
class WidenedIntsTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Front.class, Back.class, Lines.class}) class Shop {}
            record Box<T>(T content) {}
            record User(PLAIN credit, List<BOXED> past, Map<BOXED, Long> byYear, Set<BOXED> tags, Optional<BOXED> limit, Box<BOXED> box) {}
            record Line(PLAIN order, PLAIN number) {}
            @Service(name = "front") class Front {
                static final Table<String, CLASS> HEARD = Table.of("heard", String.class, CLASS.class)/*w .valueWasInt() w*/;
                @Exposed public static void send(Update cx, PLAIN n) { cx.send(Back::count, n); }
                @Exposed public static void later(Update cx, PLAIN n) { cx.sendAt(cx.now().plusSeconds(8), Back::count, n); }
                @Exposed public static void ask(Update cx, PLAIN n) { cx.send(Back::square, n, Front::told, n); }
                public static void told(Update cx, PLAIN n, Outcome<BOXED> outcome) {
                    if (outcome instanceof Outcome.Done<CLASS>(var square)) { cx.put(HEARD, "", square); }
                }
                @Exposed public static BOXED heard(Read cx) { return cx.get(HEARD, "").orElse(null); }
                @Exposed public static BOXED counted(Read cx) { return cx.call(Back::counted, ""); }
            }
            @Service(name = "back") class Back {
                static final Table<String, User> USERS = Table.of("users", String.class, User.class);
                static final Table<String, CLASS> COUNTS = Table.of("counts", String.class, CLASS.class)/*w .valueWasInt() w*/;
                @Exposed public static void save(Update cx, User user) { cx.put(USERS, "", user); }
                @Exposed public static User user(Read cx) { return cx.get(USERS, "").orElse(null); }
                @Exposed public static void count(Update cx, PLAIN n) { cx.put(COUNTS, "", n); }
                @Exposed public static BOXED counted(Read cx, String key) { return cx.get(COUNTS, key).orElse(null); }
                public static PLAIN square(Update cx, PLAIN n) { return n * n; }
            }
            @Service(name = "lines", shards = 4) class Lines {
                static final Table<CLASS, String> ORDERS = Table.of("orders", CLASS.class, String.class)/*w .keyWasInt() w*/.shardedByKey();
                static final Table<Line, String> LINES = Table.of("lines", Line.class, String.class).shardedBy("order");
                @Exposed public static void add(Update cx, @ShardKey PLAIN order) {
                    cx.put(ORDERS, order, "open");
                    for (var number : List.of(order, -order, order - order)) { cx.put(LINES, new Line(order, number), ""); }
                }
                @Exposed public static String show(Read cx, @ShardKey PLAIN order) {
                    return cx.get(ORDERS, order).orElse("none") + cx.scanPrefix(LINES, 9, order).stream().map(row -> row.key().number()).toList();
                }
            }
            """;
    private static final String WIDE_SOURCE = SOURCE.replace("PLAIN", "@WasInt long")
            .replace("BOXED", "@WasInt Long")
            .replace("CLASS", "Long")
            .replace("/*w", "")
            .replace("w*/", "");
    private static final byte[] NARROW =
            TestJars.compile(SOURCE.replace("PLAIN", "int").replaceAll("BOXED|CLASS", "Integer"));
    private static final byte[] WIDE = TestJars.compile(WIDE_SOURCE);
    private static final String LARGE = "5000000000";
    private static final String USER =
            "{'credit':-2147483648,'past':[11,-300],'byYear':{'22':6},'tags':[33],'limit':44,'box':{'content':55}}";

    private final Stage stage =
            new Stage(NARROW, new Topology(3, 3).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);

    @Test
    void bothEnginesFindOldRowsInTheirOrderAndTheirShards() {
        stage.update(0, "back.save", USER).result();
        List<Integer> orders = List.of(1, 239, 240, 70_000, Integer.MAX_VALUE);
        orders.forEach(order -> stage.update(0, "lines.add", order).result());
        stage.cluster.deploy(WIDE, 1);
        stage.update(0, "lines.add", LARGE).result();
        stage.update(0, "back.count", LARGE).result();

        assertBothEngines("back.user", "{}", USER);
        assertBothEngines("front.counted", "{}", LARGE);
        Stream.concat(orders.stream(), Stream.of(LARGE))
                .forEach(order -> assertBothEngines("lines.show", order, "'open[-%s, 0, %1$s]'".formatted(order)));
        stage.assertUnharmed();
    }

    @Test
    void aRollbackIsTakenOnlyWhileEveryNumberFits() {
        stage.cluster.deploy(WIDE, 1);
        for (String number : List.of("2147483648", "11", "22", "33", "44", "55")) {
            stage.update(0, "back.save", USER.replace(number, LARGE)).result();
            assertThat(refusalOf(NARROW)).contains("back.users: cannot read a row", LARGE + " is out of range");
        }
        stage.update(0, "back.save", USER).result();
        stage.cluster.deploy(NARROW, 1);
        assertBothEngines("back.user", "{}", USER);

        stage.cluster.deploy(WIDE, 1);
        stage.update(0, "back.count", LARGE).result();
        assertThat(refusalOf(NARROW)).contains("back.counts: cannot read a row");
    }

    @Test
    void soForKeys() {
        stage.cluster.deploy(WIDE, 1);
        stage.update(0, "lines.add", LARGE).result();

        assertThat(refusalOf(NARROW)).contains("lines.orders: cannot read a row", "lines.lines: cannot read a row");
    }

    @Test
    void anOldTimerRunsAndOneThatARollbackCannotReadIsKeptWhole() {
        stage.update(0, "front.later", -7).result();
        stage.cluster.deploy(WIDE, 1);
        stage.awaitOutcome(0, "front.counted", "{}", "-7");

        stage.update(0, "front.later", LARGE).result();
        stage.cluster.deploy(NARROW, 1);
        stage.cluster.await("the timer to fail", () -> stage.count(Counter.MESSAGES_FAILED) > 0);
        assertThat(stage.read(0, "front.counted", "{}").outcome()).isEqualTo("-7");
        stage.cluster.deploy(WIDE, 1);
        stage.administer(0, 1, new Command.Messages(new Triage(Triage.Verb.RETRY, "")))
                .body();
        stage.awaitOutcome(0, "front.counted", "{}", LARGE);
    }

    @Test
    void aLargeNumberWaitsForItsReceiversGroup() {
        stage.upgradeAllBut(1, WIDE);
        stage.update(0, "front.send", 3).result();
        stage.update(0, "front.send", LARGE).result();
        stage.runFor(2_000);
        assertThat(stage.read(0, "front.counted", "{}").outcome()).isEqualTo("3");

        stage.cluster.deploy(WIDE, 1);
        stage.awaitOutcome(0, "front.counted", "{}", LARGE);
    }

    @Test
    void anOldCallerIsGivenNoLargeResult() {
        stage.upgradeAllBut(0, WIDE);
        stage.update(3, "back.count", LARGE).result();
        stage.update(0, "front.ask", 100_000).result();
        stage.runFor(2_000);
        assertThat(stage.read(9, "front.counted", "{}").outcome()).isEqualTo("unavailable");
        assertThat(stage.read(0, "front.heard", "{}").outcome()).isEqualTo("null");

        stage.cluster.deploy(WIDE, 1);
        stage.awaitOutcome(0, "front.heard", "{}", "10000000000");
    }

    @Test
    void theMarkCanBeNeitherForgottenNorTakenAway() {
        byte[] unmarked = TestJars.compile(SOURCE.replace("PLAIN", "long").replaceAll("BOXED|CLASS", "Long"));
        String[] reasons = {
            "User.credit: the type changed from int to long; mark",
            "lines.orders: cannot read stored keys",
            "Line.number",
            "back.counts"
        };
        assertThat(refusalOf(unmarked)).contains(reasons);

        stage.cluster.deploy(WIDE, 1);
        assertThat(refusalOf(unmarked)).contains(reasons);
        assertThat(refusalOf(TestJars.compile(WIDE_SOURCE.replace(", Long> byYear", ", @WasInt Long> byYear"))))
                .contains("never an int");
        assertThat(refusalOf(TestJars.compile(WIDE_SOURCE.replace("List<@WasInt Long>", "@WasInt List<Long>"))))
                .contains("put the mark on a long");
    }

    /** A read with a trace runs in the general engine. */
    private void assertBothEngines(String call, Object argument, String outcome) {
        long compiled = stage.count(Counter.READS_COMPILED);
        stage.cluster.await("a compiled read", () -> {
            assertThat(stage.read(9, call, argument).outcome()).isEqualTo(outcome);
            return stage.count(Counter.READS_COMPILED) > compiled;
        });
        assertThat(stage.read(9, call, argument, Consistency.FRAME, false, true).outcome())
                .isEqualTo(outcome);
    }

    private String refusalOf(byte[] jar) {
        return stage.cluster.tryDeploy(0, jar, 1) instanceof Failure failure ? failure.message() : "accepted";
    }
}
