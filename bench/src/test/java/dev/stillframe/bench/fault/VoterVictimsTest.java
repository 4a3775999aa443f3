package dev.stillframe.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.stillframe.bench.workload.Fault.Who;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.NodeStatus;
import dev.stillframe.core.base.cluster.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VoterVictimsTest {
    private static final Topology SEPARATE = new Topology(12, 7);

    @ParameterizedTest
    @ValueSource(ints = {7, 14, 28, 84})
    void everyFaultHitsAsManyReplicasOnSharedNodes(int nodes) {
        Topology shared = SEPARATE.onSharedNodes(nodes);
        for (int number = 1; number <= 12; number++) {
            for (Who who : List.of(Who.LEADER, Who.FOLLOWER, Who.MINORITY, Who.LEADER_MINORITY)) {
                assertThat(hit(shared, who, number)).as("%s", who).hasSameSizeAs(hit(SEPARATE, who, number));
            }
            assertThat(hit(shared, Who.TENTH, number))
                    .hasSizeGreaterThanOrEqualTo(
                            hit(SEPARATE, Who.TENTH, number).size());
        }
    }

    @Test
    void theLeaderIsTheNodeThatLeadsTheMostGroups() {
        Topology shared = SEPARATE.onSharedNodes(7);

        assertThat(hit(shared, Who.LEADER, 1)).hasSize(12).allMatch(replica -> shared.replicaOf(replica) == 4);
    }

    private static List<Integer> hit(Topology topology, Who who, int number) {
        return VoterVictims.of(topology, topology.groupNumbers()).stream()
                .map(set -> who == Who.TENTH
                        ? set.tenth(number, set.nodes())
                        : set.byRole(who, number, statuses(topology), _ -> false))
                .flatMap(victims -> victims.struck().stream())
                .flatMap(node -> topology.replicasOn(node).stream())
                .toList();
    }

    /** Replica 1 leads the first three groups, and replica 4 the rest. */
    private static List<NodeStatus> statuses(Topology topology) {
        return SEPARATE.nodeNumbers().stream()
                .map(node -> {
                    boolean leads = topology.replicaOf(node) == (topology.groupOf(node) < 3 ? 1 : 4);
                    return new NodeStatus(
                            new Member(node, topology.nodeName(node), "db", 1, 2, null, new byte[0], List.of()),
                            JsonNodeFactory.instance
                                    .objectNode()
                                    .put("role", leads ? "leader" : "follower")
                                    .put("ready", true));
                })
                .toList();
    }
}
