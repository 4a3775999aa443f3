package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.call.Consistency;
import dev.stillframe.core.cluster.Limit;
import dev.stillframe.core.cluster.Limits;
import dev.stillframe.core.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A call's result is reused for as long as the tables below it stay as they were, and no longer. */
class ReusedResultsTest {
    /** {@code front} and {@code leaf} are in g0, and {@code back} is in g1. With three groups, each has its own. */
    private static final String SOURCE = """
            @Application(name = "shop", services = {Front.class, Back.class, Leaf.class}) class Shop {}

            @Service(name = "front") class Front {
                @Exposed public static int go(Read cx, int key) { return cx.call(Back::sum, key); }

                @Exposed public static int nest(Read cx, int key) { return cx.call(Front::go, key); }

                @Exposed public static int count(Read cx, int key) { return cx.call(Back::count, key); }

                @Exposed public static int late(Read cx, int key) {
                    return cx.call(Leaf::row, 99) + cx.call(Back::count, key);
                }

                @Exposed public static int keep(Update cx, int key) { return cx.call(Back::sum, key); }
            }

            @Service(name = "back") class Back {
                static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);
                static final Table<Integer, Integer> OTHER = Table.of("other", Integer.class, Integer.class);

                @Exposed public static void put(Update cx, int key) { cx.put(ROWS, key, 0); }

                @Exposed public static void delete(Update cx, int key) { cx.delete(ROWS, key); }

                @Exposed public static void other(Update cx, int key) { cx.put(OTHER, key, 0); }

                @Exposed public static void tell(Update cx, int key) { cx.send(Leaf::put, key); }

                @Exposed public static void ask(Update cx, int key) { cx.send(Leaf::echo, key, Back::heard, key); }

                public static void heard(Update cx, int key, Outcome<Integer> outcome) { put(cx, key); }

                public static int count(Read cx, int key) { return cx.scan(ROWS, key, null, 9).size(); }

                public static int sum(Read cx, int key) {
                    return cx.scan(ROWS, key, null, 9).size() + 10 * cx.call(Leaf::row, key) /*back*/;
                }
            }

            @Service(name = "leaf") class Leaf {
                static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);

                @Exposed public static void put(Update cx, int key) { cx.put(ROWS, key, 1); }

                public static int echo(Update cx, int key) { return key; }

                @Exposed public static int row(Read cx, int key) { return cx.get(ROWS, key).orElse(0) /*leaf*/; }
            }
            """;

    private static final byte[] JAR = TestJars.compile(SOURCE);

    /** Its {@code back} adds 1000 to the sum, and its {@code leaf} 100. */
    private static final byte[] SECOND =
            TestJars.compile(SOURCE.replace("/*back*/", "+ 1000").replace("/*leaf*/", "+ 10"));

    private static final Limits SHORT_WINDOW = Limits.DEFAULTS.with(Limit.SNAPSHOT_WINDOW_MS, 400);

    private Stage stage = new Stage(JAR, 2, Limits.DEFAULTS);

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aChangeToAnyTableBelowShowsAtOnce(int node) {
        awaitReuse(node, "0");
        stage.update(node, "back.put", "5").result();
        assertThat(go(node)).isEqualTo("1");

        awaitReuse(node, "1");
        stage.update(node, "leaf.put", "1").result();
        assertThat(go(node)).isEqualTo("11");
    }

    @Test
    void aChangeToAnotherTableCostsNothing() {
        awaitReuse(3, "0");
        stage.update(3, "back.other", "1").result();
        long reused = stage.count(Counter.SUB_READS_REUSED);
        // The first read at a new frame brings the other group's changes.
        go(3);

        assertThat(go(3)).isEqualTo("0");
        assertThat(stage.count(Counter.SUB_READS_REUSED) - reused).isGreaterThanOrEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void soDoesAMessageACallbackOrADelete(int node) {
        awaitReuse(node, "0");
        stage.update(node, "back.tell", "1").result();
        stage.runFor(200);
        awaitReuse(node, "10");

        stage.update(node, "back.ask", "5").result();
        stage.runFor(200);
        awaitReuse(node, "11");

        stage.update(node, "back.delete", "5").result();
        awaitReuse(node, "10");
        assertThat(stage.count(Counter.RESULTS_OUTDATED)).isGreaterThanOrEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aResultThatWasMadeOfAReusedOneDependsOnItsTables(int node) {
        awaitReuse(node, "0");
        assertThat(stage.repeat(node, "front.nest", 1, "0")).isGreaterThan(2 * 60);

        stage.update(node, "leaf.put", "1").result();

        assertThat(stage.repeat(node, "front.nest", 1, "10")).isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void nothingIsReusedAcrossAGapInTheChanges(int node) {
        stage = new Stage(JAR, 2, SHORT_WINDOW);
        awaitReuse(node, "0");

        stage.update(1, "leaf.put", "1").result();
        stage.runFor(3_000);

        awaitReuse(node, "10");
    }

    @Test
    void norAcrossATransferOfState() {
        stage = new Stage(JAR, 2, Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 1 << 10));
        int node = follower(0);
        awaitReuse(node, "0");

        stage.cluster.network().add(LinkFault.cut(Set.of(node), stage.cluster.nodes(other -> other != node)));
        for (int key = 1; key < 200; key++) {
            stage.update(3, "leaf.put", key).result();
        }
        stage.cluster.network().heal();
        stage.runFor(2_000);

        assertThat(stage.cluster.machine(node).replica().counters().get(Counter.STATE_TRANSFERS))
                .isPositive();
        awaitReuse(node, "10");
    }

    @Test
    void aReadAtAnEarlierFrameDoesNotTakeALaterResult() {
        stage = new Stage(JAR, 3);
        int node = follower(1);
        assertThat(stage.repeat(node, "front.count", 1, "0")).isPositive();
        stage.cluster.network().add(LinkFault.cutOneWay(Set.of(6, 7, 8), Set.of(node)));
        Stage.Reply early = stage.startRead(node, "front.late", 1);

        stage.update(node, "back.put", "5").result();
        stage.runFor(150);
        long reused = stage.count(Counter.SUB_READS_REUSED);
        for (int i = 0; i < 4; i++) {
            assertThat(stage.read(node, "front.count", 1, Consistency.FRESH, false)
                            .outcome())
                    .isEqualTo("1");
        }
        assertThat(stage.count(Counter.SUB_READS_REUSED)).isGreaterThan(reused);
        assertThat(early.hasCome()).isFalse();
        stage.cluster.network().heal();

        assertThat(stage.await(early).outcome()).isEqualTo("0");
    }

    @Test
    void theAnswerNamesEveryGroupBelowAReusedCall() {
        stage = new Stage(JAR, 3);

        long reused = stage.repeat(() ->
                assertThat(stage.read(0, "front.go", 1).body().get("heights")).hasSize(3));

        assertThat(reused).isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void anotherReleaseHasItsOwnResults(int node) {
        awaitReuse(node, "0");
        stage.cluster.deploy(SECOND, 1);
        stage.runFor(100);
        awaitReuse(node, "1100");
        stage.cluster.deploy(JAR, 1);
        stage.runFor(100);
        awaitReuse(node, "0");
    }

    /** A node guesses that every group runs its own group's release, which is wrong for some of them here. */
    @ParameterizedTest
    @CsvSource({"0, 1100", "1, 100", "2, 1000"})
    void eachCallRunsItsOwnGroupsReleaseDuringAnUpgrade(int laggard, String mixed) {
        stage = new Stage(JAR, 3);
        for (int node = 0; node < 9; node++) {
            awaitReuse(node, "0");
        }

        stage.upgradeAllBut(laggard, SECOND);
        for (int node = 0; node < 9; node++) {
            long reused = stage.repeat(node, "front.go", 1, mixed);
            assertThat(laggard == 0 || reused == 0).as("reuse across releases").isTrue();
        }

        stage.cluster.deploy(SECOND, 1);
        for (int node = 0; node < 9; node++) {
            // A method whose results could not be kept is left alone for a while.
            stage.repeat(node, "front.go", 1, "1100");
            awaitReuse(node, "1100");
        }
    }

    @Test
    void aFreshReadReusesResultsAndSeesEveryChange() {
        assertThat(stage.repeat(() -> assertThat(count(Consistency.FRESH)).isEqualTo("0")))
                .isPositive();

        stage.await(stage.startUpdate(0, "back.put", "5", null)).result();

        assertThat(count(Consistency.FRESH)).isEqualTo("1");
    }

    @Test
    void replicatedTracedAndProvenReadsAndThoseOfUpdatesRunEveryCall() {
        awaitReuse(3, "0");

        long reused = stage.repeat(() -> {
            stage.read(3, "front.go", 1, Consistency.REPLICATED, false).result();
            stage.read(3, "front.go", 1, Consistency.FRAME, true).result();
            assertThat(stage.read(3, "front.go", 1, Consistency.FRAME, false, true)
                            .body()
                            .get("trace")
                            .toString())
                    .contains("leaf");
            stage.update(3, "front.keep", 1).result();
        });

        assertThat(reused).isZero();
    }

    private String count(Consistency consistency) {
        return stage.read(3, "front.count", 1, consistency, false).outcome();
    }

    private int follower(int group) {
        return 3 * group + (stage.cluster.awaitLeader(group).node() + 1) % 3;
    }

    private void awaitReuse(int node, String expected) {
        assertThat(stage.repeat(node, "front.go", 1, expected)).isPositive();
    }

    private String go(int node) {
        return stage.read(node, "front.go", "1").outcome();
    }
}
