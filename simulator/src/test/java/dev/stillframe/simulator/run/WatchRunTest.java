package dev.stillframe.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WatchRunTest {
    /** It stops at the first that fails, so a planted bug may have many. */
    private static final int WATCHED_SEEDS = System.getProperty("planted") == null ? 2 : 60;

    @Test
    void seedsWithWatchersKeepEveryPromise() {
        int watched = 0;
        for (int seed = 1; watched < WATCHED_SEEDS; seed++) {
            Outcome outcome = Run.firstCluster(seed);
            assertThat(outcome.violations()).as("seed %d", seed).isEmpty();
            assertThat(seed).as("the seeds that it took to find watchers").isLessThan(10 * WATCHED_SEEDS);
            watched += outcome.coverage().counts().containsKey("watch_events") ? 1 : 0;
        }
    }
}
