package dev.stillframe.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class KeyRunTest {
    @Test
    void noOldFileOrDiskGivesRightsBackAndEveryChangeCounts() {
        var coverage = new Coverage();
        for (long seed = 0; seed < 200; seed++) {
            assertThat(KeyRun.of(seed, coverage, null)).as("seed " + seed).isEmpty();
        }
        assertThat(coverage.counts()).hasSize(5);
    }
}
