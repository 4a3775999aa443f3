package dev.stillframe.core.reads.feed;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Topology;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelayPlanTest {
    private static final Topology TOPOLOGY = new Topology(24, 3).withReadersApart(30);

    @ParameterizedTest
    @CsvSource({"0, 1", "60000, 1", "100000, 2", "600000, 8", "2000000, 15"})
    void noRelaySendsMoreThanItsShareAndEachHearsAReplica(long bytesPerSecond, int relays) {
        RelayPlan plan = fed(new RelayPlan(5), 0, 3, bytesPerSecond);

        assertThat(circles(plan)).hasSize(relays).allSatisfy((relay, members) -> {
            assertThat(plan.relayOf(TOPOLOGY, relay)).isEqualTo(relay);
            assertThat((members - 1) * bytesPerSecond).isLessThanOrEqualTo(RelayPlan.BYTES_PER_SECOND);
        });
    }

    @Test
    void aGroupTooHeavyToPassOnHasNoRelay() {
        assertThat(circles(fed(new RelayPlan(5), 0, 3, 3_000_000))).containsOnlyKeys(Topology.NO_NODE);
    }

    @Test
    void lightNeighboursShareARelayAndHeavyOnesDoNot() {
        assertThat(circles(new RelayPlan(4))).isEqualTo(circles(new RelayPlan(5)));
        assertThat(circles(fed(new RelayPlan(4), 0, 3, 600_000)).keySet())
                .doesNotContainAnyElementsOf(
                        circles(fed(new RelayPlan(5), 0, 3, 600_000)).keySet());
    }

    @Test
    void aBurstIsForgottenAndANewReaderThenAgrees() {
        RelayPlan old = fed(fed(new RelayPlan(5), 0, 3, 600_000), 3, 8, 100_000);
        assertThat(circles(old)).hasSize(8);

        assertThat(circles(fed(old, 8, 12, 100_000)))
                .hasSize(2)
                .isEqualTo(circles(fed(new RelayPlan(5), 10, 12, 100_000)));
    }

    private static RelayPlan fed(RelayPlan plan, int fromSecond, int toSecond, long bytesPerSecond) {
        for (long stamp = fromSecond * 1_000_000L; stamp < toSecond * 1_000_000L; stamp += 20_000) {
            plan.add(stamp, bytesPerSecond / 50);
        }
        return plan;
    }

    private static Map<Integer, Long> circles(RelayPlan plan) {
        return TOPOLOGY.readers().stream().collect(groupingBy(reader -> plan.relayOf(TOPOLOGY, reader), counting()));
    }
}
