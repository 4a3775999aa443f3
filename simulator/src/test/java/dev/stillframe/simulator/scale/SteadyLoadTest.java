package dev.stillframe.simulator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

class SteadyLoadTest {
    @Test
    void aGroupSendsNoMoreInALargeClusterThanInASmallOne() {
        SteadyLoad.Report small = measure(8);
        SteadyLoad.Report large = measure(40);

        assertThat(List.of(small.failures(), large.failures())).containsOnly(0L);
        assertThat(large.batchesPerGroup()).isLessThan(small.batchesPerGroup() * 5 / 4);
        assertThat(large.bytesPerGroup()).isLessThan(small.bytesPerGroup() * 3 / 2);
        assertThat(large.tokenReads().p99Micros())
                .as("a token's frame is a tick")
                .isLessThan(10_000);
        assertThat(large.updates().medianMicros())
                .as("most updates make their tick")
                .isLessThan(25_000);
    }

    private static SteadyLoad.Report measure(int groups) {
        Topology topology = SteadyLoad.withReaders(new Topology(groups, 3), 2);
        return SteadyLoad.measure(
                topology, Limits.DEFAULTS.with(Limit.BLOCK_INTERVAL_MS, 20), new SteadyLoad.Offer(10, 50, false), 1);
    }
}
