package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.simulator.Machine;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Updates that cannot be served in time are refused at once, and take nothing that others need. */
class WaitingUpdatesTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Notes.class, Orders.class}) class Shop {}

            @Service(name = "notes") class Notes {
                static final Table<Integer, Integer> NOTES = Table.of("notes", Integer.class, Integer.class);

                @Exposed public static void put(Update cx, int key) { cx.put(NOTES, key, key); }

                @Exposed public static void copy(Update cx, int key) { cx.put(NOTES, key, cx.call(Orders::get, key)); }

                @Exposed public static void report(Update cx, int key) {
                    int sum = 0;
                    for (int i = 0; i < 900_000; i++) { sum += i; }
                    cx.put(NOTES, key, sum);
                }

                @Exposed public static int wide(Read cx, int calls) {
                    return cx.askEach(Orders::get, IntStream.range(0, calls).boxed().toList()).get().size();
                }
            }

            @Service(name = "orders") class Orders {
                static final Table<Integer, Integer> ORDERS = Table.of("orders", Integer.class, Integer.class);

                @Exposed public static void place(Update cx, int key) { cx.put(ORDERS, key, key); }

                public static int get(Read cx, int key) { return cx.get(ORDERS, key).orElse(0); }
            }
            """);

    private final Stage stage = new Stage(JAR, 2);

    /** Each fills a block, and blocks come at most every 5 ms. */
    @Test
    void costlyUpdatesAtTwiceTheLeadersPaceAreRefusedAtOnceAndLeaveNoBacklog() {
        List<Stage.Reply> reports = new ArrayList<>();
        for (int round = 0; round < 1_000; round++) {
            reports.add(stage.startUpdate(0, "notes.report", 2 * round, null));
            reports.add(stage.startUpdate(1, "notes.report", 2 * round + 1, null));
            stage.runFor(5);
        }
        stage.runFor(2_000);

        assertThat(stage.update(0, "notes.put", -1).tookMicros()).isLessThan(100_000);
        assertThat(reports)
                .allMatch(Stage.Reply::hasCome)
                .map(Stage.Reply::code)
                .containsOnly("ok", "overloaded");
        assertThat(reports).filteredOn(report -> report.code().equals("ok")).hasSizeGreaterThan(900);
    }

    /** Each that waits holds a connection, and a node with this heap has 2,048. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void thoseForAGroupThatIsDownLeaveMostConnectionsToOthers(int door) {
        stage.cluster.group(1).forEach(Machine::cutPower);
        List<Stage.Reply> orders = new ArrayList<>();
        for (int round = 0; round < 2_000; round++) {
            orders.add(stage.startUpdate(door, "orders.place", round, null));
            stage.runFor(2);
        }

        assertThat(orders).filteredOn(order -> !order.hasCome()).hasSizeLessThan(1_024);
        assertThat(stage.update(0, "notes.put", 1).code()).isEqualTo("ok");
    }

    @Test
    void aGroupIsNotTakenForDownBecauseItsUpdatesWaitForAnother() {
        stage.cluster.group(1).forEach(Machine::pause);
        for (int key = 0; key < 600; key++) {
            stage.startUpdate(0, "notes.copy", key, null);
        }
        stage.runFor(750);

        assertThat(stage.update(0, "notes.put", 1).code()).isEqualTo("ok");
    }

    @Test
    void aWideReplicatedReadTakesNoUpdatesPlace() {
        List<Response> reads = new ArrayList<>();
        byte[] calls = "9000".getBytes(StandardCharsets.UTF_8);
        var wide = new Request(
                false,
                "notes",
                "wide",
                calls,
                null,
                5_000,
                Consistency.REPLICATED,
                null,
                false,
                false,
                Request.ANONYMOUS,
                true);
        stage.cluster.submit(0, wide, reads::add);
        List<Stage.Reply> orders = new ArrayList<>();
        while (reads.isEmpty()) {
            orders.add(stage.startUpdate(0, "orders.place", orders.size(), null));
            stage.runFor(1);
        }

        assertThat(orders).map(order -> stage.await(order).code()).containsOnly("ok");
        assertThat(reads).singleElement().isInstanceOf(Answer.class);
    }
}
