package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.SimulatedBackup;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The final stop falls at each step of a move or a resharding, under load. Each order, its message and its timer run once. */
class FinalStopAmidChangesTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "demo", services = {Orders.class, Stock.class}) class Demo {}

            @Service(name = "orders", shards = 2) class Orders {
                static final Table<Integer, Integer> PLACED = Table.of("placed", Integer.class, Integer.class).shardedByKey();

                @Exposed public static void place(Update cx, @ShardKey int key) {
                    cx.put(PLACED, key, cx.get(PLACED, key).orElse(0) + 100);
                    cx.send(Stock::take, key);
                    cx.sendAt(cx.now().plusMillis(200), Stock::ring, key);
                }

                @Exposed public static int runs(Read cx, @ShardKey int key) {
                    return cx.get(PLACED, key).orElse(0) + cx.call(Stock::runs, key);
                }
            }

            @Service(name = "stock", shards = 2) class Stock {
                static final Table<Integer, Integer> RUNS = Table.of("runs", Integer.class, Integer.class).shardedByKey();

                public static void take(Update cx, @ShardKey int key) { cx.put(RUNS, key, cx.get(RUNS, key).orElse(0) + 10); }

                public static void ring(Update cx, @ShardKey int key) { cx.put(RUNS, key, cx.get(RUNS, key).orElse(0) + 1); }

                public static int runs(Read cx, @ShardKey int key) { return cx.get(RUNS, key).orElse(0); }
            }
            """);
    private static final int ORDER_MS = 20;

    static Stream<Command> changes() {
        return Stream.of(
                new Command.MoveShard("orders-0", 1),
                new Command.MoveShard("stock-0", 1),
                new Command.ReshardService("orders", 4),
                new Command.ReshardService("stock", 4));
    }

    @ParameterizedTest
    @MethodSource("changes")
    void nothingIsLeftBehind(Command change) {
        for (int ordersUntilStop : List.of(0, 1, 2, 5, 10, 15, 20, 25)) {
            stopDuring(change, ordersUntilStop, ordersUntilStop % 2);
        }
    }

    private static void stopDuring(Command change, int ordersUntilStop, int firstStopped) {
        var old = new Stage(JAR, new Topology(2, 1), Limits.DEFAULTS, 256 << 20, 1);
        old.cluster.network().add(LinkFault.lag(Set.of(0, 1), Set.of(0, 1), 60_000));
        List<Stage.Reply> orders = new ArrayList<>();
        place(old, orders, 10);
        old.cluster.administer(0, 0, change, _ -> {});
        place(old, orders, ordersUntilStop);
        for (int group : List.of(firstStopped, 1 - firstStopped)) {
            old.cluster.administer(group, group, new Command.Stop(), _ -> {});
            place(old, orders, 3);
        }
        SimulatedBackup backup = backUp(old);
        orders.forEach(old::await);

        var restored = new Stage(backup.restore(1, 1));
        restored.runFor(3_000);
        for (int key = 0; key < orders.size(); key++) {
            String code = orders.get(key).code();
            String what = "order %d, which got %s, with a stop after %d".formatted(key, code, ordersUntilStop);
            if (!code.equals("outcome_unknown")) {
                assertThat(restored.read(0, "orders.runs", key).outcome())
                        .as(what)
                        .isEqualTo(code.equals("ok") ? "111" : "0");
            }
            assertThat(restored.await(restored.startUpdate(0, "orders.place", key, "order " + key))
                            .code())
                    .as(what)
                    .isEqualTo("ok");
        }
        restored.runFor(1_000);
        for (int key = 0; key < orders.size(); key++) {
            assertThat(restored.read(0, "orders.runs", key).outcome()).isEqualTo("111");
        }
        assertThat(restored.warnings()).isEmpty();
    }

    /** Like any backup, it is refused at the frames around a move's last step, and the operator then runs it again. */
    private static SimulatedBackup backUp(Stage stage) {
        var first = new SimulatedBackup(stage.cluster, stage.cluster.machines());
        stage.cluster.await(
                "the backup", () -> first.isFinished() || !first.refusals().isEmpty());
        if (first.isFinished()) {
            return first;
        }
        assertThat(first.refusals()).allMatch(refusal -> refusal.message().contains("did not hear each other"));
        stage.runFor(1_000);
        var second = new SimulatedBackup(stage.cluster, stage.cluster.machines());
        stage.cluster.await("the second backup", second::isFinished);
        return second;
    }

    private static void place(Stage stage, List<Stage.Reply> orders, int count) {
        for (int i = 0; i < count; i++) {
            int key = orders.size();
            orders.add(stage.startUpdate(key % 2, "orders.place", key, "order " + key));
            stage.runFor(ORDER_MS);
        }
    }
}
