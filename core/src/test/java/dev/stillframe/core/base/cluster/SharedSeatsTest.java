package dev.stillframe.core.base.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedSeatsTest {
    @Test
    void everySetGetsAGroupThoughTheirNumbersHaveGaps() {
        Topology topology = NextEpoch.removeGroup(new Topology(3, 3), 1).onSharedNodes(6);

        assertThat(topology.nodeNumbers().stream().filter(topology::isVoter).map(topology::holderOf))
                .hasSize(6)
                .doesNotHaveDuplicates();
    }

    @Test
    void aSharedNodeHoldsOneReplicaOfEachGroupInItsSet() {
        Topology topology = new Topology(4, 3).onSharedNodes(6).withReadersApart(1);

        assertThat(topology.processes().stream().map(topology::nodeName))
                .containsExactly("node-0", "node-1", "node-2", "node-3", "node-4", "node-5", "reader-0");
        assertThat(topology.heldBy(16).stream().map(topology::nodeName)).containsExactly("g1-r1", "g3-r1");
        assertThat(topology.holderOf(topology.node(3, 1))).isEqualTo(16);
        assertThat(topology.holderOf(16)).isEqualTo(16);
    }

    @Test
    void noNodeHoldsTwoReplicasOfOneGroup() {
        var seats = new ArrayList<>(new Topology(1, 3).onSharedNodes(3).seats());
        seats.set(1, seats.get(1).heldBy(3));

        assertThatThrownBy(() -> new Topology(0, 1, 3, 3, seats)).hasMessage("node-0 holds two replicas of g0");
    }

    @Test
    void oneSharedNodeLeadsTwelveGroupsUnlessItIsAReader() {
        Topology topology = new Topology(14, 3).onSharedNodes(3);

        assertThat(topology.groupNumbers().stream().map(topology::preferredLeader))
                .containsExactly(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1);
        assertThat(topology.withReaders(List.of(42)).preferredLeader(5)).isEqualTo(1);
    }
}
