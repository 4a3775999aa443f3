package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Reservation;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A group keeps only the beginning of a drop. It has lost the end of that, and the service's return. */
class LostDropTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Orders.class, Echo.class /*2 , Points.class 2*/}) class Shop {}
            @Service(name = "echo") class Echo { public static int echo(Read cx, int n) { return n; } }
            @Service(name = "orders", shards = 2) class Orders {
                static final Table<Integer, Integer> SEEN = Table.of("seen", Integer.class, Integer.class).shardedByKey();
                public static Integer slowly(Update cx, @ShardKey int key) {
                    for (int i = 0; i < 40; i++) { cx.call(Echo::echo, i); }
                    cx.put(SEEN, key, cx.get(SEEN, key).orElse(0) + 100);
                    return key;
                }
                public static void heard(Update cx, Integer key, Outcome<Integer> outcome) { cx.put(SEEN, key, cx.get(SEEN, key).orElse(0) + 1); }
                @Exposed public static int seen(Read cx, @ShardKey int key) { return cx.get(SEEN, key).orElse(0); }
                /*2
                @Exposed public static void order(Update cx, @ShardKey int key) {
                    for (int to = 0; to < 6; to++) { cx.send(Points::slowly, to, Orders::heard, key); }
                    cx.sendAt(cx.now().plusSeconds(40), Points::give, key);
                }
                2*/
            }
            /*2
            @Service(name = "points", shards = 2) class Points {
                static final Table<Integer, Integer> HELD = Table.of("held", Integer.class, Integer.class).shardedByKey();
                @Exposed public static void give(Update cx, @ShardKey int key) { cx.put(HELD, key, cx.get(HELD, key).orElse(0) + 1); }
                public static Integer slowly(Update cx, @ShardKey int key) {
                    for (int i = 0; i < 40; i++) { cx.call(Echo::echo, i); }
                    give(cx, key);
                    return key;
                }
                @Exposed public static void ask(Update cx, @ShardKey int key) { for (int to = 0; to < 6; to++) { cx.send(Orders::slowly, to, Points::heard, key); } }
                public static void heard(Update cx, Integer key, Outcome<Integer> outcome) { give(cx, key); }
                @Exposed public static int get(Read cx, @ShardKey int key) { return cx.get(HELD, key).orElse(0); }
            }
            2*/
            """;
    private static final byte[] WITHOUT = TestJars.compile(SOURCE);
    private static final byte[] WITH =
            TestJars.compile(SOURCE.replace("/*2", "").replace("2*/", ""));
    private static final int KEYS = 6;
    private static final int SURVIVOR = 3;

    private final Stage stage = new Stage(WITHOUT, 2).consentingToLosses();
    private final SimulatedCluster cluster = stage.cluster;

    @Test
    void itFinishesTheDropAloneAndNothingOldReachesTheNewService() {
        cluster.deploy(WITH, 1);
        for (String call : List.of("points.give", "orders.order", "points.ask")) {
            forEachKey(call);
        }
        cluster.deploy(WITHOUT, 1);
        var points = new Leftovers.Service("points", List.of("points-0", "points-1"), 0, false);
        stage.administer(0, 1, new Command.Reserve(Reservation.holderOfDrop("points")));
        stage.administer(0, 1, new Command.Condemn("points", new Leftovers(List.of(), List.of(points))))
                .body();
        stage.runFor(300);
        cluster.machine(SURVIVOR).kill();
        stage.runFor(15_000);
        assertThat(stage.await(stage.startDrop("points")).code()).isEqualTo("ok");
        stage.runFor(1_000);
        cluster.deploy(WITH, 1);
        forEachKey("points.give");
        for (Machine machine : cluster.group(1)) {
            if (machine.isUp()) {
                machine.kill();
                machine.drive().insert(new MemoryDisk());
            }
        }
        cluster.group(1).forEach(Machine::start);
        stage.runFor(6_000);

        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("has lost a deployment"));
        assertThat(cluster.tryDeploy(0, WITH, 1)).isInstanceOf(Answer.class);
        cluster.awaitReady();
        stage.runFor(45_000);

        // The new rows of g0 stay, and those of g1 were in the lost updates.
        List<Stage.Reply> held = readEach("points.get");
        assertThat(held).allSatisfy(row -> assertThat(row.outcome()).isEqualTo(isInG0(row) ? "1" : "0"));
        // So were some runs of messages that g0 has since forgotten. Those within g1 must run again.
        long withinG1 = held.stream().filter(row -> !isInG0(row)).count();
        for (Stage.Reply seen : readEach("orders.seen")) {
            long least = isInG0(seen) ? KEYS : withinG1;
            assertThat(seen.result().asLong() / 100).as("handlers").isBetween(least, (long) KEYS);
            assertThat(seen.result().asLong() % 100).as("callbacks").isBetween(least, (long) KEYS);
        }
        assertThat(withinG1).isBetween(1L, KEYS - 1L);
        stage.assertUnharmed();
    }

    private List<Stage.Reply> readEach(String call) {
        return IntStream.range(0, KEYS)
                .mapToObj(key -> stage.read(0, call, key))
                .toList();
    }

    private static boolean isInG0(Stage.Reply reply) {
        return reply.body().get("heights").has("g0");
    }

    private void forEachKey(String call) {
        IntStream.range(0, KEYS).forEach(key -> stage.update(0, call, key).result());
    }
}
