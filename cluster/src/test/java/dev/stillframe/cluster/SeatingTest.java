package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SeatingTest {
    private static final int CORES = 24;

    private final Seating seating = new Seating(CORES);
    private final Map<Integer, Double> loads = new HashMap<>();

    SeatingTest() {
        for (int thread = 0; thread < 84; thread++) {
            loads.put(thread, thread < 14 ? 0.4 : 0.1);
        }
    }

    @Test
    void givesHeavyThreadsCoresOfTheirOwnAndFillsUpWithLightOnes() {
        assertThat(busiestCore(seating.arrange(loads))).isLessThan(0.61);
    }

    @Test
    void movesNobodyForSmallChanges() {
        Map<Integer, Integer> seats = seating.arrange(loads);
        var random = new SplittableRandom(1);

        loads.replaceAll((_, load) -> load + random.nextDouble(-0.003, 0.003));

        assertThat(seating.arrange(loads)).isEqualTo(seats);
    }

    @Test
    void partsThreadsThatHaveBecomeHeavyTogether() {
        Map<Integer, Integer> before = seating.arrange(loads);
        loads.replaceAll((thread, load) -> before.get(thread).equals(before.get(20)) ? 0.3 : load);
        assertThat(busiestCore(before)).isGreaterThan(1);

        seating.arrange(loads);

        assertThat(busiestCore(seating.arrange(loads))).isLessThan(0.71);
    }

    @Test
    void forgetsThreadsThatHaveEnded() {
        seating.arrange(loads);

        assertThat(seating.arrange(Map.of(7, 0.4, 100, 0.4)))
                .containsOnlyKeys(7, 100)
                .satisfies(seats -> assertThat(seats.values()).doesNotHaveDuplicates());
    }

    private double busiestCore(Map<Integer, Integer> seats) {
        double[] cores = new double[CORES];
        loads.forEach((thread, load) -> cores[seats.get(thread)] += load);
        return Arrays.stream(cores).max().orElseThrow();
    }
}
