package dev.stillframe.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class IndexRunTest {
    /** It stops at the first that fails, so a planted bug may have many. */
    private static final int SEEDS = System.getProperty("planted") == null ? 2 : 200;

    @Test
    void manySeedsKeepEveryPromise() {
        var coverage = new Coverage();
        for (int seed = 1; seed <= SEEDS; seed++) {
            Outcome outcome = Run.indexed(seed, null);
            assertThat(outcome.violations()).as("seed %d", seed).isEmpty();
            coverage.add(outcome.coverage());
        }
        assertThat(List.of("indexes_compared", "codes_taken", "rows_changed_by_admins", "ranges_browsed_by_admins"))
                .allSatisfy(count ->
                        assertThat(coverage.counts().get(count)).as(count).isPositive());
    }
}
