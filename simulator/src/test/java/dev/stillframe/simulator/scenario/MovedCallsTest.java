package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.metrics.Counter;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A call that needs a great many rows goes to them, and gives the answer that it would have given anywhere. */
class MovedCallsTest {
    private static final int ROWS = 6_000;

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class, Side.class}) class Shop {}

            @Service(name = "front") class Front {
                @Exposed public static int scan(Read cx) { return cx.call(Back::total, 0); }

                @Exposed public static String chase(Read cx, int hops) {
                    try {
                        return cx.call(Back::chase, hops);
                    } catch (Rejected e) {
                        return "caught " + e.getMessage();
                    }
                }

                @Exposed public static int fan(Read cx, int width) {
                    var keys = IntStream.range(0, width).boxed().toList();
                    return cx.askEach(Back::next, keys).get().stream().mapToInt(key -> key).sum();
                }

                @Exposed public static int fanChases(Read cx, int width) {
                    return cx.askEach(Back::chase, Collections.nCopies(width, 6)).get().size();
                }

                @Exposed public static int tour(Read cx, int stops) { return cx.call(Back::tour, stops); }

                @Exposed public static String detour(Read cx) { return cx.call(Back::detour, 0); }

                @Exposed public static int store(Update cx) { return cx.call(Back::total, 0); }

                @Recursive @Exposed public static int ring(Read cx, int n) { return cx.call(Back::ring, n); }

                @Exposed public static int spin(Read cx, int rounds) {
                    int rows = cx.call(Back::heavy, "x".repeat(6_400));
                    for (int round = 0; round < rounds; round++) { rows |= 0; }
                    return rows;
                }
            }

            @Service(name = "back") class Back {
                record Link(int next, String padding) {}

                static final Table<Integer, Link> LINKS = Table.of("links", Integer.class, Link.class);

                @Exposed public static void fill(Update cx, int rows) {
                    for (int key = 0; key < rows; key++) { cx.put(LINKS, key, new Link(key + 1, "x".repeat(100))); }
                }

                public static int next(Read cx, int key) { return cx.get(LINKS, key).get().next(); }

                @Exposed public static int total(Read cx, int unused) { return cx.scan(LINKS, null, null, 1_000_000).size(); }

                public static String chase(Read cx, int hops) {
                    var side = cx.ask(Side::name, 0);
                    int key = 0;
                    for (int hop = 0; hop < hops; hop++) {
                        key = cx.get(LINKS, key).orElseThrow(() -> new Rejected("the end")).next();
                    }
                    return key + " for " + cx.caller() + " and " + side.get();
                }

                public static String detour(Read cx, int unused) {
                    cx.scan(LINKS, null, null, 1_000_000);
                    return cx.call(Side::name, 0);
                }

                public static int tour(Read cx, int stops) {
                    cx.call(Side::name, 0);
                    int key = 0;
                    for (int hop = 0; hop < 5_000; hop++) { key = cx.get(LINKS, key).get().next(); }
                    for (int stop = 1; stop <= stops; stop++) { cx.call(Side::name, stop); }
                    return key;
                }

                @Recursive public static int heavy(Read cx, String unused) { return cx.scan(LINKS, null, null, 1_000_000).size(); }

                @Recursive public static int ring(Read cx, int n) {
                    cx.scan(LINKS, null, null, 1_000_000);
                    return n == 0 ? 0 : 1 + cx.call(Front::ring, n < 0 ? n : n - 1);
                }
            }

            @Service(name = "side") class Side {
                public static String name(Read cx, int unused) { return cx.caller().toString(); }
            }
            """);

    private final Stage stage = new Stage(JAR, 3);

    @BeforeEach
    void fill() {
        stage.update(0, "back.fill", ROWS).result();
    }

    @Test
    void aLongScanMovesFromAReadFromAnUpdateAndAsTheFirstCall() {
        assertThat(stage.read(0, "front.scan", "{}").outcome()).isEqualTo("" + ROWS);
        assertThat(stage.update(0, "front.store", "{}").outcome()).isEqualTo("" + ROWS);
        assertThat(stage.read(6, "back.total", 0).outcome()).isEqualTo("" + ROWS);

        assertThat(stage.count(Counter.CALLS_MOVED)).isEqualTo(3);
    }

    @Test
    void manyDependentGetsMoveWithTheirCallerTheirCalleesAndTheirHeights() {
        JsonNode moved = stage.read(0, "front.chase", 5_000).body();

        assertThat(moved.get("result").asText()).isEqualTo("5000 for Inside[service=front] and Inside[service=back]");
        assertThat(moved.get("sub_reads").asInt()).isEqualTo(3);
        assertThat(moved.get("heights").fieldNames()).toIterable().containsExactly("g0", "g1", "g2");
        assertThat(stage.count(Counter.CALLS_MOVED)).isEqualTo(1);
        assertThat(stage.count(Counter.ROWS_FETCHED)).isLessThan(20);
    }

    @Test
    void aGroupThatOnlyTheMovedCallEntersIsAmongTheHeights() {
        JsonNode moved = stage.read(0, "front.detour", "{}").body();

        assertThat(stage.count(Counter.CALLS_MOVED)).isEqualTo(1);
        assertThat(moved.get("heights").fieldNames()).toIterable().containsExactly("g0", "g1", "g2");
    }

    @Test
    void aReplicatedCallMovesAndEachOfItsCalleesStillPaysAConsensusRound() {
        long before = heightOfSide();

        assertThat(stage.read(0, "front.tour", 40, Consistency.REPLICATED, false)
                        .outcome())
                .isEqualTo("5000");

        assertThat(stage.count(Counter.CALLS_MOVED)).isEqualTo(1);
        assertThat(stage.count(Counter.ROWS_FETCHED)).isLessThan(20);
        assertThat(heightOfSide() - before)
                .as("a block for each callee in turn")
                .isGreaterThan(40);
    }

    @Test
    void aCallMovesThoughAProofIsWanted() {
        JsonNode answer =
                stage.read(0, "front.chase", 5_000, Consistency.FRAME, true).body();

        assertThat(answer.at("/proof/groups")).hasSize(3);
        assertThat(stage.count(Counter.CALLS_MOVED)).isEqualTo(1);
        assertThat(stage.count(Counter.ROWS_FETCHED)).isLessThan(20);
    }

    private long heightOfSide() {
        return Stage.log(stage.cluster.awaitLeader(2)).getLast().get("height").asLong();
    }

    @Test
    void whatAMovedCallThrowsCanBeCaught() {
        assertThat(stage.read(0, "front.chase", ROWS + 1).outcome()).isEqualTo("'caught the end'");
    }

    @Test
    void aMovedCallWhoseReplicaDiesRunsOnAnother() {
        Stage.Reply reply = stage.startRead(0, "front.chase", 5_000);
        stage.cluster.timeline().runUntil(() -> stage.count(Counter.CALLS_MOVED) > 0, 1_000_000);
        stage.cluster.machine(3).cutPower();

        assertThat(stage.await(reply).outcome()).startsWith("'5000 ");
    }

    @Test
    void aFanOutOfFiveThousandTakesAFewBatches() {
        long batches = stage.cluster.machine(0).traffic().batchesSent();
        JsonNode answer = stage.read(0, "front.fan", 5_000).body();

        assertThat(answer.get("result").asInt()).isEqualTo(5_000 * 5_001 / 2);
        assertThat(answer.get("sub_reads").asInt()).isEqualTo(5_001);
        assertThat(stage.cluster.machine(0).traffic().batchesSent() - batches).isLessThan(30);
    }

    @Test
    void aFanOutOfCallsThatAllMoveIsStillCountedExactly() {
        assertThat(stage.read(0, "front.fan_chases", 4_999)
                        .body()
                        .get("sub_reads")
                        .asInt())
                .isEqualTo(9_999);
        assertThat(stage.read(1, "front.fan_chases", 5_000).message()).contains("sub_reads = 10000");
    }

    @Test
    void aRecursiveCallThatMovesPaysForItsArgumentOnce() {
        int most = 0;
        for (int more = 1 << 22; more > 0; more /= 2) {
            most += stage.read(3, "front.spin", most + more).outcome().equals("" + ROWS) ? more : 0;
        }
        assertThat(stage.count(Counter.CALLS_MOVED)).isZero();

        assertThat(stage.read(0, "front.spin", most).outcome()).isEqualTo("" + ROWS);
        assertThat(stage.read(0, "front.spin", most + 1).outcome()).isEqualTo("over_budget");
        assertThat(stage.count(Counter.CALLS_MOVED)).isPositive();
    }

    @Test
    void aRecursiveMethodIsACycleOnlyWithAnEqualArgumentWhereverItRuns() {
        for (int node : List.of(0, 3, 6)) {
            assertThat(stage.read(node, "front.ring", 7).outcome()).isEqualTo("7");
            assertThat(stage.read(node, "front.ring", 8).outcome()).isEqualTo("too_deep");
            assertThat(stage.read(node, "front.ring", -1).message())
                    .isEqualTo("the calls form a cycle: front.ring > back.ring > front.ring");
        }
    }
}
