package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** Short commands can write much. A follower whose log lags hears of them long before it gets their blocks. */
class ReproducerMemoryTest {
    private static final int HEAP_BYTES = 64 << 20;

    private static final byte[] JAR = TestJars.service("""
            static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);

            @Exposed public static void write(Update cx, int round) {
                for (int i = 0; i < 40; i++) {
                    cx.put(ROWS, i, round + "x".repeat(10_000));
                }
            }
            """);

    private final Stage stage = new Stage(JAR, 1, Limits.DEFAULTS, HEAP_BYTES, 1);
    private final SimulatedCluster cluster = stage.cluster;

    @Test
    void aFollowerRunsOnlyALittleAheadOfItsLogAndCountsThat() {
        Machine leader = cluster.awaitLeader(0);
        Machine follower = cluster.machines().get((leader.node() + 1) % 3);
        stage.update(leader.node(), "shop.write", 0).result();
        // Every 250 ms comes a block that is not proposed, and no follower can run ahead across one.
        long height = leader.replica().status().height();
        cluster.await("an empty block", () -> leader.replica().status().height() > height);
        long before = HeldArrays.bytesOf(follower);
        follower.drive().slowBy(5_000_000);

        for (int round = 1; round <= 30; round++) {
            stage.update(leader.node(), "shop.write", round).result();
        }

        assertThat(HeldArrays.bytesOf(follower) - before).isLessThan(HEAP_BYTES / 8);
        assertThat(follower.replica().status().gauges().get("call_bytes")).isBetween(1L << 20, HEAP_BYTES / 30L);
        follower.drive().slowBy(0);
        stage.runFor(20_000);
        assertThat(follower.replica().status().gauges().get("call_bytes")).isZero();
        stage.assertUnharmed();
    }
}
