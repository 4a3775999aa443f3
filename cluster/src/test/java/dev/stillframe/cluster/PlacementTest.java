package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Topology;
import java.util.Arrays;
import java.util.HashSet;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class PlacementTest {
    @Property(seed = "1", tries = 3_000)
    void loadsAndLeadersAreEvenAndAGroupIsSpreadOut(
            @ForAll @IntRange(min = 1, max = 40) int groups,
            @ForAll @IntRange(min = 1, max = 9) int replicas,
            @ForAll @IntRange(min = 1, max = 100) int hosts) {
        var topology = new Topology(groups, replicas);
        int[] nodes = new int[hosts];
        int[] leaders = new int[hosts];
        for (int group = 0; group < groups; group++) {
            var used = new HashSet<Integer>();
            for (int replica = 0; replica < replicas; replica++) {
                int host = Placement.hostOf(topology.node(group, replica), topology, hosts);
                used.add(host);
                nodes[host]++;
                leaders[host] += replica == group % replicas ? 1 : 0;
            }
            assertThat(used).hasSize(Math.min(replicas, hosts));
        }

        assertThat(range(nodes)).isLessThanOrEqualTo(1);
        assertThat(range(leaders)).isLessThanOrEqualTo(1);
    }

    @Example
    void withAHostForEachNodeTheyGoInOrder() {
        for (int node = 0; node < 84; node++) {
            assertThat(Placement.hostOf(node, new Topology(12, 7), 84)).isEqualTo(node);
        }
    }

    @Example
    void noHostOfThreeSetsBothLeadsAndReproduces() {
        var topology = new Topology(36, 7).onSharedNodes(21);

        assertThat(IntStream.of(0, 1, 2)
                        .flatMap(group -> IntStream.of(topology.node(group, 0), topology.node(group, 1)))
                        .map(replica -> Placement.hostOf(topology.holderOf(replica), topology, 7)))
                .doesNotHaveDuplicates();
    }

    private static int range(int[] counts) {
        var summary = Arrays.stream(counts).summaryStatistics();
        return summary.getMax() - summary.getMin();
    }
}
