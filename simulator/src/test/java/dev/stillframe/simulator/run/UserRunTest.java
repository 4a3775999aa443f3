package dev.stillframe.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UserRunTest {
    /** {@code -DuserRuns=500} runs more. */
    @Test
    void nothingPassesBetweenUsers() {
        var coverage = new Coverage();
        for (long run = 0; run < Integer.getInteger("userRuns", 4); run++) {
            long seed = UserRun.FIRST_SEED + run * UserRun.ONE_SEED_IN;
            assertThat(UserRun.of(seed, coverage, null)).as("seed " + seed).isEmpty();
        }
        assertThat(coverage.counts().get("updates_of_users")).isGreaterThan(100);
    }
}
