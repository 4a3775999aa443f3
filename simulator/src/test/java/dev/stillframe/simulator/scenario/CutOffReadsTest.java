package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The updates of g0 read g1, and links between them are down. Some third node still reaches both. */
class CutOffReadsTest {
    private static final Set<Integer> FRONT = Set.of(0, 1, 2);
    private static final Set<Integer> BACK = Set.of(3, 4, 5);
    private static final int ROWS = 6_000;

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}

            @Service(name = "front") class Front {
                static final Table<Integer, Integer> COPIES = Table.of("copies", Integer.class, Integer.class);

                @Exposed public static int order(Update cx, int key) { return cx.call(Back::get, key); }
                @Exposed public static int count(Update cx, int unused) { return cx.call(Back::count, 0); }
                @ReadsOwnService @Exposed
                public static int round(Update cx, int key) { return cx.call(Back::countAndAsk, key); }
                public static int peek(Read cx, int key) { return cx.get(COPIES, key).orElse(0); }
                @Exposed public static void post(Update cx, int key) { cx.send(Front::copy, key); }
                public static void copy(Update cx, int key) { cx.put(COPIES, key, cx.call(Back::get, key)); }
                @Exposed public static int copied(Update cx, int key) { return cx.get(COPIES, key).orElse(0); }
            }

            @Service(name = "back") class Back {
                static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);

                @Exposed public static void fill(Update cx, int rows) {
                    for (int key = 0; key < rows; key++) { cx.put(ROWS, key, "x".repeat(100)); }
                }

                public static int get(Read cx, int key) { return cx.get(ROWS, key).orElse("").length(); }
                public static int countAndAsk(Read cx, int key) { return count(cx, 0) + cx.call(Front::peek, key); }
                public static int count(Read cx, int unused) { return cx.scan(ROWS, null, null, 1_000_000).size(); }
            }
            """);

    private Stage stage;
    private Machine leader;

    @ParameterizedTest
    @ValueSource(strings = {"none", "own", "other", "both", "apart"})
    void p8UpdatesReadAGroupFromWhichTheirsIsCut(String readers) {
        start(3, readers);
        stage.cluster.network().add(LinkFault.cut(FRONT, BACK));

        assertOrdersGoOn(0);
        assertThat(stage.cluster.awaitLeader(0)).isSameAs(leader);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void p8AlsoIfItIsCutOneWay(boolean outward) {
        start(3, "none");
        stage.cluster.network().add(outward ? LinkFault.cutOneWay(FRONT, BACK) : LinkFault.cutOneWay(BACK, FRONT));

        assertOrdersGoOn(0);
    }

    @Test
    void p8SoDoHandlersAndCallsThatMoveToTheirRows() {
        start(3, "none");
        stage.cluster.network().add(LinkFault.cut(FRONT, BACK));
        stage.runFor(3_000);

        stage.update(0, "front.post", 7).body();
        stage.runFor(5_000);

        assertThat(stage.update(0, "front.copied", 7).outcome()).isEqualTo("100");
        assertThat(stage.update(0, "front.count", 0).outcome()).isEqualTo("" + ROWS);
        assertThat(stage.update(0, "front.round", 7).outcome()).isEqualTo("" + (ROWS + 100));
    }

    @Test
    void theFirstUpdateAfterAQuietTimeFindsTheWay() {
        start(8, "none");
        stage.cluster.network().add(LinkFault.cut(FRONT, BACK));
        stage.runFor(10_000);

        assertThat(stage.update(0, "front.order", 1).outcome()).isEqualTo("100");
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "other", "apart"})
    void p8ALeaderThatReachesOnlyItsGroupHandsOverAndIsNamedUntilItsLinksHeal(String readers) {
        start(3, readers);
        var cut = LinkFault.cut(Set.of(leader.node()), stage.cluster.nodes(node -> !FRONT.contains(node)));
        stage.cluster.network().add(cut);

        assertOrdersGoOn((leader.node() + 1) % 3);
        stage.runFor(20_000);

        assertThat(stage.cluster.awaitLeader(0)).isNotSameAs(leader);
        assertThat(leader.replica().status().warnings()).anyMatch(text -> text.contains("only through other nodes"));

        stage.cluster.network().remove(cut);
        stage.runFor(3_000);
        assertThat(stage.warnings()).isEmpty();
        stage.runFor(20_000);
        assertThat(stage.cluster.awaitLeader(0)).isSameAs(leader);
    }

    @Test
    void aLeaderWhoseUpdatesReadADeadGroupKeepsItsLead() {
        start(3, "none");
        stage.cluster.group(1).forEach(Machine::cutPower);

        orders(0).forEach(stage::await);

        assertThat(stage.cluster.awaitLeader(0)).isSameAs(leader);
        assertThat(leader.replica().status().warnings()).noneMatch(text -> text.contains("only through other nodes"));
    }

    private void assertOrdersGoOn(int node) {
        stage.runFor(3_000);
        orders(node).forEach(stage::await);
        assertThat(orders(node)).map(order -> stage.await(order).outcome()).containsOnly("100");
    }

    private List<Stage.Reply> orders(int node) {
        List<Stage.Reply> orders = new ArrayList<>();
        for (int key = 0; key < 20; key++) {
            orders.add(stage.startUpdate(node, "front.order", key, null));
            stage.runFor(200);
        }
        return orders;
    }

    private void start(int groups, String readers) {
        var plain = new Topology(groups, 3);
        Topology topology = switch (readers) {
            case "own" -> plain.withReaders(List.of(2));
            case "other" -> plain.withReaders(List.of(5));
            case "both" -> plain.withReaders(List.of(2, 5));
            case "apart" -> plain.withReadersApart(1);
            default -> plain;
        };
        stage = new Stage(JAR, topology, Limits.DEFAULTS, 256 << 20, 1);
        stage.update(3, "back.fill", ROWS).body();
        stage.runFor(3_000);
        leader = stage.cluster.awaitLeader(0);
        stage.update(0, "front.order", 0).body();
    }
}
