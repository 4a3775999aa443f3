package dev.stillframe.bench.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class TraceTest {
    private final Trace trace = new Trace(4);

    private void look(int second, long cpuMicros, long reads) {
        trace.add(
                second,
                second * 1000L,
                second * 1000L + 1,
                new Reading(cpuMicros, 0, 1, 1, true, Map.of("reads", reads), Map.of(Resource.DISK_BYTES, reads)));
    }

    @Test
    void leavesOutTheWarmUpAndCountsOnAcrossARestart() {
        look(-1, 1000, 10);
        look(1, 1200, 30);
        look(2, 1500, 60);
        look(4, 80, 5);

        Usage usage = trace.usage("g0-r0", "g0-r0", "g0");
        assertThat(usage.cpuMicros()).containsExactly(100, 300, 40, 40);
        assertThat(usage.counters()).containsEntry("reads", 10L + 30 + 5);
        assertThat(usage.held().get(Resource.DISK_BYTES)).containsExactly(0, 30, 60, 0);
        assertThat(usage.restarts()).containsExactly(new Usage.Interval(2000, 4001));
    }
}
