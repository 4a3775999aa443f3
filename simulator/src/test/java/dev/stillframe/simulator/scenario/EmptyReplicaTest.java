package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** A replica that returns with an empty disk, to a group whose log still reaches back to its first block. */
class EmptyReplicaTest {
    private static final byte[] JAR = TestJars.service("""
            static final Table<String, Integer> ROWS = Table.of("rows", String.class, Integer.class);
            @Exposed public static void set(Update cx, Integer value) { cx.put(ROWS, "last", value); }
            @Exposed public static Integer get(Read cx) { return cx.get(ROWS, "last").orElse(null); }
            """);

    private final Stage stage = new Stage(JAR, 1);
    private final SimulatedCluster cluster = stage.cluster;

    private void commit(int blocks) {
        for (int i = 1; i <= blocks; i++) {
            stage.update(0, "shop.set", i).result();
        }
    }

    private Machine wipeFollower() {
        Machine victim = cluster.machine((cluster.awaitLeader(0).node() + 1) % 3);
        victim.kill();
        victim.drive().insert(new MemoryDisk());
        victim.start();
        return victim;
    }

    @Test
    void itReplaysAShortLog() {
        commit(100);
        Machine victim = wipeFollower();
        cluster.awaitReady();

        assertThat(stage.count(Counter.STATE_TRANSFERS)).isZero();
        assertThat(stage.read(victim.node(), "shop.get", "{}").outcome()).isEqualTo("100");
    }

    @Test
    void itCatchesUpWithALongLogWhileUpdatesGoOn() {
        commit(1_100);
        Machine victim = wipeFollower();
        commit(200);

        assertThat(victim.replica().isReady()).isTrue();
        assertThat(victim.replica().counters().get(Counter.BLOCKS_REPRODUCED)).isLessThanOrEqualTo(200);
        assertThat(stage.read(victim.node(), "shop.get", "{}", Consistency.FRESH, false)
                        .outcome())
                .isEqualTo("200");
        stage.assertUnharmed();
    }

    @Test
    void aGroupThatRestartsWithNoCheckpointReplays() {
        commit(1_100);
        cluster.machines().forEach(Machine::kill);
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();

        assertThat(stage.read(0, "shop.get", "{}").outcome()).isEqualTo("1100");
    }
}
