package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.simulator.Machine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group that has run loses every disk, and an operator forces an election all the same. */
class EmptiedGroupTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Orders.class, Stock.class}) class Shop {}
            @Service(name = "orders") class Orders {
                @Exposed public static void send(Update cx, int n) { cx.send(Stock::take, n); }
            }
            @Service(name = "stock") class Stock {
                static final Table<Integer, Boolean> GOT = Table.of("got", Integer.class, Boolean.class);
                public static void take(Update cx, int n) { cx.put(GOT, n, true); }
                @Exposed public static List<Integer> got(Read cx) { return cx.scan(GOT, null, null, 100).stream().map(Row::key).toList(); }
            }
            """);

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void itStaysApartUntilItAgreesWithTheOthersAndThenLosesNoMessage(int replicas) {
        var stage = new Stage(JAR, new Topology(2, replicas), Limits.DEFAULTS, 64 << 20, 1);
        stage.update(0, "orders.send", 1).result();
        stage.runFor(1_000);
        for (Machine machine : stage.cluster.group(0)) {
            machine.kill();
            machine.drive().insert(new MemoryDisk());
        }
        stage.cluster.group(0).forEach(Machine::start);
        stage.runFor(3_000);
        stage.cluster.machine(0).replica().forceElection();
        stage.runFor(5_000);

        assertThat(stage.cluster.tryDeploy(replicas, JAR, 1)).isInstanceOf(Answer.class);
        stage.cluster.awaitReady();
        stage.update(0, "orders.send", 2).result();
        stage.runFor(1_000);

        assertThat(stage.read(replicas, "stock.got", "{}").outcome()).isEqualTo("[1,2]");
    }
}
