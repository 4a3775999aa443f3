package dev.stillframe.server.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class TrialsTest {
    private final Trials trials = new Trials();
    private final Random random = new Random(1);
    private boolean gathers;

    @Test
    void aLaneGathersOnlyWhileThatCostsItsCallersNothing() {
        assertThat(shareGathered(250, 250)).as("callers that come at random").isGreaterThan(0.85);
        assertThat(shareGathered(600, 300)).as("callers that wait").isLessThan(0.15);
        assertThat(shareGathered(250, 250)).as("the first again").isGreaterThan(0.85);
    }

    /** Of 1,000 spans, after 120 in which to settle. */
    private double shareGathered(int readsWithout, int readsWith) {
        int gathered = 0;
        for (int span = -120; span < 1_000; span++) {
            int mean = gathers ? readsWith : readsWithout;
            gathers = trials.mayGather(Math.round(random.nextGaussian(mean, Math.sqrt(mean))), LanesInUse.REPORT_NANOS);
            gathered += gathers && span >= 0 ? 1 : 0;
        }
        return gathered / 1_000.0;
    }
}
