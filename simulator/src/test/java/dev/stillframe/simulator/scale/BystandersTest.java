package dev.stillframe.simulator.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BystandersTest {
    private static final int HUB = 3;

    @Test
    void slowLinksFailNoPage() {
        aTroubledGroupFailsNoPageAndHoldsUpNoOtherGroupsUpdates(Trouble.SLOW_LINKS);
    }

    @ParameterizedTest
    @EnumSource(names = {"PAUSE", "LATE"})
    void aTroubledGroupFailsNoPageAndHoldsUpNoOtherGroupsUpdates(Trouble trouble) {
        var figures = Bystanders.measure(new Topology(4, 3).withReadersApart(1), trouble, HUB, 3_000_000, 1);

        assertThat(figures).allSatisfy((_, each) -> assertThat(each.failures()).isZero());
        assertThat(figures.get(Bystanders.Kind.TOKEN_PAGE).latency().medianMicros())
                .isBetween(1L, 900_000L);
        assertThat(figures.get(Bystanders.Kind.UNRELATED_UPDATE).latency().p99Micros())
                .isBetween(1L, 30_000L);
        assertThat(figures.get(Bystanders.Kind.UNRELATED_TOKEN_PAGE).latency().medianMicros())
                .isBetween(1L, 3_000L);
        assertThat(figures.get(Bystanders.Kind.PAGE).latency().p99Micros()).isBetween(1L, 2_000L);
    }
}
