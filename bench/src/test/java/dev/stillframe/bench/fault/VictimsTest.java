package dev.stillframe.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.bench.workload.Fault.Who;
import dev.stillframe.core.base.cluster.Topology;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VictimsTest {
    private static final List<Integer> ALL = List.of(0, 1, 2, 3, 4, 5, 6);
    private static final OptionalInt LEADER = OptionalInt.of(1);

    @Test
    void aHealthyGroupLosesWhomTheFileNames() {
        assertThat(Victims.choose(Who.LEADER, 7, ALL, LEADER, 0, _ -> false).struck())
                .containsExactly(1);
        assertThat(Victims.choose(Who.FOLLOWER, 7, ALL, LEADER, 1, _ -> false).struck())
                .containsExactly(2);
        assertThat(Victims.choose(Who.MINORITY, 7, ALL, LEADER, 0, _ -> false).struck())
                .containsExactly(0, 2, 3);
        assertThat(Victims.choose(Who.LEADER_MINORITY, 7, ALL, LEADER, 0, _ -> false)
                        .struck())
                .containsExactly(1, 0, 2);
    }

    @Test
    void victimsAreSparedToLeaveAMajority() {
        assertThat(Victims.choose(Who.LEADER_MINORITY, 7, List.of(0, 1, 2, 3, 4), LEADER, 0, _ -> false))
                .isEqualTo(new Victims(List.of(1), List.of(0, 2)));
        assertThat(Victims.choose(Who.LEADER, 1, List.of(1), LEADER, 0, _ -> false))
                .isEqualTo(new Victims(List.of(), List.of(1)));
    }

    @Test
    void withNoLeaderAFaultOnTheLeaderStrikesNobody() {
        assertThat(Victims.choose(Who.LEADER, 7, ALL, OptionalInt.empty(), 0, _ -> false)
                        .struck())
                .isEmpty();
    }

    @Test
    void aFollowerIsTakenInAShelteredLeadersPlace() {
        assertThat(Victims.choose(Who.LEADER_MINORITY, 7, ALL, LEADER, 0, node -> node == 1)
                        .struck())
                .containsExactly(0, 2, 3);
    }

    @Test
    void theShelterHoldsTheLastGroupAndOneFollowerOfEach() {
        Shelter shelter = new Shelter(new Topology(3, 3));
        assertThat(IntStream.range(1, 100).map(shelter::groupOf)).containsOnly(0, 1);
        assertThat(IntStream.range(0, 9).filter(shelter::holds)).containsExactly(2, 3, 7);
    }
}
