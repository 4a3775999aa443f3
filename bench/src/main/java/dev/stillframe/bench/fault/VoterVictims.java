package dev.stillframe.bench.fault;

import dev.stillframe.bench.workload.Fault;
import dev.stillframe.cluster.NodeStatus;
import dev.stillframe.core.base.cluster.NodeSets;
import dev.stillframe.core.base.cluster.Topology;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntPredicate;

/**
 * Chooses among the nodes that hold a group's replicas. Each shared node holds one replica of every group of its set, so a choice
 * hits as many replicas of each group as it would on separate nodes.
 *
 * @param groups those that a fault aims at, which all have the same nodes
 */
record VoterVictims(Topology topology, List<Integer> groups) {
    /** One for each set of nodes that holds any of these groups. */
    static List<VoterVictims> of(Topology topology, List<Integer> aimedAt) {
        return new NodeSets(topology)
                .sets().stream()
                        .map(set -> set.stream().filter(aimedAt::contains).toList())
                        .filter(groups -> !groups.isEmpty())
                        .map(groups -> new VoterVictims(topology, groups))
                        .toList();
    }

    List<Integer> nodes() {
        return topology.nodesOf(groups.getFirst()).stream()
                .map(topology::holderOf)
                .toList();
    }

    /** This needs no status, for which a thousand hosts could not ask at once. A tenth of the shared nodes is rounded up. */
    Victims tenth(int number, List<Integer> free) {
        List<Integer> shared = topology.sharedNodes();
        List<Integer> wanted = free.stream()
                .filter(node -> topology.isShared(node)
                        ? Math.floorMod(shared.indexOf(node) - number, shared.size()) % 10 == 0
                        : node % 10 == number % 10)
                .toList();
        return Victims.within(wanted, topology.replicas(), free.size());
    }

    /**
     * The leader is the node that leads the most of these groups.
     *
     * @param replicas the status of every replica on those of its nodes that are under no other fault
     */
    Victims byRole(Fault.Who who, int number, List<NodeStatus> replicas, IntPredicate sheltered) {
        Map<Integer, Boolean> ready = new HashMap<>();
        replicas.forEach(replica -> ready.merge(nodeOf(replica), replica.isReady(), Boolean::logicalAnd));
        List<Integer> healthy =
                nodes().stream().filter(node -> ready.getOrDefault(node, false)).toList();
        List<Integer> leaders = groups.stream()
                .flatMap(group -> replicas.stream()
                        .filter(replica -> replica.isLeader()
                                && topology.groupOf(replica.member().node()) == group
                                && healthy.contains(nodeOf(replica)))
                        .max(Comparator.comparingLong(NodeStatus::term))
                        .stream())
                .map(this::nodeOf)
                .toList();
        OptionalInt leader =
                leaders.stream().max(Comparator.comparingInt(node -> Collections.frequency(leaders, node))).stream()
                        .mapToInt(node -> node)
                        .findAny();
        return Victims.choose(who, topology.replicas(), healthy, leader, number + groups.getFirst(), sheltered);
    }

    private int nodeOf(NodeStatus replica) {
        return topology.holderOf(replica.member().node());
    }
}
