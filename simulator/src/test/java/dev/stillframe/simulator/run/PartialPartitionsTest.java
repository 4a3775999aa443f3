package dev.stillframe.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.history.Circumstance;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which replicas of a group of five are held to P8 while some of its links are cut. Replica 0 leads at first. */
class PartialPartitionsTest {
    private final SimulatedCluster cluster = new SimulatedCluster(new Topology(1, 5), Limits.DEFAULTS, 16 << 20, 1);

    @BeforeEach
    void start() {
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        assertThat(cluster.awaitLeader(0).node()).isZero();
    }

    @Test
    void allThatTheLeaderHearsOweAnAnswer() {
        assertThat(owingUnder(LinkFault.cutOneWay(Set.of(4), Set.of(0)), LinkFault.cut(Set.of(1), Set.of(2))))
                .containsExactlyInAnyOrder(0, 1, 2, 3);
    }

    /** It could not gather the signatures of a proof. */
    @Test
    void oneThatHearsOnlyTheLeaderOwesNoProof() {
        assertThat(owingUnder(LinkFault.cut(Set.of(4), Set.of(1, 2, 3)))).containsExactlyInAnyOrder(0, 1, 2, 3);
    }

    @Test
    void butItOwesOtherAnswers() {
        assertThat(owingUnder(false, LinkFault.cut(Set.of(4), Set.of(1, 2, 3))))
                .containsExactlyInAnyOrder(0, 1, 2, 3, 4);
    }

    @Test
    void aLeaderThatLosesItsMajorityMustBeReplaced() {
        assertThat(owingUnder(LinkFault.cut(Set.of(0), Set.of(2, 3, 4)))).contains(1, 2, 3, 4);
    }

    @Test
    void noneOwesOneUnlessAMajorityAllHearEachOther() {
        Set<Integer> followers = Set.of(1, 2, 3, 4);

        assertThat(owingUnder(LinkFault.cut(followers, followers))).isEmpty();
    }

    private List<Integer> owingUnder(LinkFault... faults) {
        return owingUnder(true, faults);
    }

    private List<Integer> owingUnder(boolean proofs, LinkFault... faults) {
        var health = new Health(cluster);
        List.of(faults).forEach(cluster.network()::add);
        health.reassess();
        cluster.timeline().runFor(2_000_000);
        long now = cluster.timeline().nowMicros();
        return cluster.machines().stream()
                .filter(machine -> health.circumstances().stream()
                        .anyMatch(each -> each instanceof Circumstance.Calm calm
                                && (calm.proofs() || !proofs)
                                && calm.span().toMicros() == now
                                && calm.nodes().contains(machine.name())))
                .map(Machine::node)
                .toList();
    }
}
