package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.scale.Bystanders;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Three groups of five under load, so that each keeps its majority whichever timekeepers it loses. Time is simulated. */
class TimekeepersTest {
    private static final long SECOND = 1_000_000;
    private static final Topology TOPOLOGY = new Topology(3, 5).withReadersApart(1);

    @Test
    void oneAfterAnotherIsKilledAndNoCallNotices() {
        assertServedWithin(50_000, 4 * SECOND, cluster -> {
            List<Machine> keepers = keepersOf(cluster);
            keepers.get(0).kill();
            cluster.timeline().after(3 * SECOND, keepers.get(1)::kill);
        });
    }

    @Test
    void whenAllAreFrozenOthersTakeTheirPlace() {
        assertServedWithin(SECOND / 2, SECOND, cluster -> keepersOf(cluster).forEach(Machine::pause));
    }

    private static void assertServedWithin(long micros, long forMicros, Consumer<SimulatedCluster> fault) {
        assertThat(Bystanders.measure(TOPOLOGY, fault, 1, forMicros, 1)).allSatisfy((_, figures) -> {
            assertThat(figures.failures()).isZero();
            assertThat(figures.latency().p99Micros()).isBetween(1L, micros);
        });
    }

    private static List<Machine> keepersOf(SimulatedCluster cluster) {
        List<Machine> keepers = cluster.machines().stream()
                .filter(machine -> machine.replica().status().gauges().get("timekeeper") == 1)
                .toList();
        assertThat(keepers.stream().map(Machine::group)).hasSize(3).doesNotHaveDuplicates();
        return keepers;
    }
}
