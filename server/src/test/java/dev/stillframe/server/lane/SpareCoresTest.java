package dev.stillframe.server.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpareCoresTest {
    @Test
    void onlyTheIdleTimeOfItsOwnCoresCounts() {
        BitSet allowed = SpareCores.allowedIn(List.of("Cpus_allowed:\t80d", "Cpus_allowed_list:\t0,2-3,11"));
        List<String> stat = List.of(
                "cpu  9 9 9 9000 9 0 0 0 0 0",
                "cpu0 5 0 5 10 1 0 0 0 0 0",
                "cpu1 5 0 5 7000 0 0 0 0 0 0",
                "cpu2 5 0 5 20 0 0 0 0 0 0",
                "cpu11 5 0 5 30 2 0 0 0 0 0",
                "ctxt 12345");

        assertThat(allowed.stream()).containsExactly(0, 2, 3, 11);
        assertThat(SpareCores.idleNanosIn(stat, allowed)).isEqualTo(630_000_000);
    }
}
