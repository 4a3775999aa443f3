package dev.stillframe.drill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.history.Circumstance.Calm;
import dev.stillframe.history.Span;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ImpairmentsTest {
    private static final long SECOND = 1_000_000;
    private static final Set<String> G1 = Set.of("g1-r0", "g1-r1", "g1-r2");

    @Test
    void aGroupOwesAnswersWheneverItHasASettledMajority() {
        Impairments impairments = new Impairments(new Topology(2, 3));
        impairments.set(10 * SECOND, 0, true);
        impairments.set(20 * SECOND, 1, true);
        impairments.set(25 * SECOND, 1, true);
        impairments.set(30 * SECOND, 1, false);

        List<Calm> calms =
                impairments.calms(seconds(0, 40)).stream().map(Calm.class::cast).toList();

        assertThat(calms)
                .contains(
                        new Calm(Set.of("g1"), G1, seconds(0, 40)),
                        new Calm(Set.of("g0"), Set.of("g0-r1", "g0-r2"), seconds(11, 20)),
                        new Calm(Set.of("g0"), Set.of("g0-r1", "g0-r2"), seconds(31, 40)))
                .filteredOn(calm -> calm.span().overlaps(seconds(21, 30)))
                .noneMatch(calm -> calm.groups().contains("g0"));
    }

    private static Span seconds(long from, long to) {
        return new Span(from * SECOND, to * SECOND);
    }
}
