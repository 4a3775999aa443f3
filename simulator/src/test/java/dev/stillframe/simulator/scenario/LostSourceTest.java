package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A follower is told that it needs a state, and the only replica that had so late a one loses its disk. */
class LostSourceTest {
    private static final byte[] JAR = TestJars.service("""
            static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);
            @Exposed public static void put(Update cx, int number) { cx.put(ROWS, number % 100, "x".repeat(64_000)); }
            """);

    /** With the smaller heap, it has let go of its own state by then. */
    @ParameterizedTest
    @CsvSource({"16, 58", "16, 64", "16, 66", "64, 91"})
    void itGoesByWhatTheNextLeaderNeeds(int heapMiB, int missed) {
        Stage stage = new Stage(JAR, 1, Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 1 << 20), heapMiB << 20, 1);
        SimulatedCluster cluster = stage.cluster;
        Machine leader = cluster.awaitLeader(0);
        Machine victim = cluster.machine((leader.node() + 1) % 3);
        Machine other = cluster.machine((leader.node() + 2) % 3);
        write(stage, leader, 100);
        Set<Integer> rest = Set.of(leader.node(), other.node());
        cluster.network().add(LinkFault.cut(rest, Set.of(victim.node())));
        write(stage, leader, missed);

        cluster.network().heal();
        cluster.network().add(LinkFault.lag(rest, Set.of(victim.node()), 100_000));
        cluster.await(
                "the copy to begin",
                () -> heapMiB == 16
                        ? victim.replica().status().gauges().get("state_bytes") < 1_000
                        : victim.replica().status().warnings().contains("it is taking its group's state from a peer"));
        assertThat(victim.replica().counters().get(Counter.STATE_TRANSFERS)).isZero();
        leader.cutPower();
        other.cutPower();
        leader.drive().insert(new MemoryDisk());
        cluster.network().heal();
        leader.start();
        other.start();

        cluster.awaitReady();
        assertThat(stage.update(victim.node(), "shop.put", 0).code()).isEqualTo("ok");
    }

    private static void write(Stage stage, Machine leader, int rows) {
        for (int number = 0; number < rows; number++) {
            stage.update(leader.node(), "shop.put", number).result();
        }
        stage.runFor(5_000);
    }
}
