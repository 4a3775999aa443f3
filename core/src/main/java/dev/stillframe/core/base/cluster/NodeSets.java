package dev.stillframe.core.base.cluster;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Which groups share their nodes. A set of shared nodes has one node for each replica number, which holds that replica of each of
 * the set's groups. So a minority of its nodes is a minority of every one of those groups.
 */
public record NodeSets(Topology topology) {
    /** The groups of each set. A group whose replicas are nodes of their own is a set by itself. */
    public List<List<Integer>> sets() {
        return groupsBy(group ->
                topology.nodesOf(group).stream().map(topology::holderOf).toList());
    }

    /** The replicas that both topologies have, in different processes. */
    public static List<Integer> moved(Topology one, Topology other) {
        return one.nodeNumbers().stream()
                .filter(node -> other.hasNode(node) && one.holderOf(node) != other.holderOf(node))
                .toList();
    }

    /** The replica numbers that have yet to move, for a layout with this many sets of shared nodes, or with none. */
    public List<Integer> misplaced(int sets) {
        List<List<Integer>> wanted = division(sets);
        return IntStream.range(0, topology.replicas())
                .filter(replica ->
                        !areHeld(replica, sets > 0) || !divisionOf(replica).equals(wanted))
                .boxed()
                .toList();
    }

    /** Whether two processes are of one layout. They are, unless that is changing and only one of them has moved. */
    public boolean areOfOneLayout(int one, int other) {
        return topology.replicasOn(one).isEmpty()
                || topology.replicasOn(other).isEmpty()
                || (topology.isShared(one) == topology.isShared(other)
                        && (!topology.isShared(one) || divisionAround(one).equals(divisionAround(other))));
    }

    /** Which groups go together in such a layout. If the first replicas are in as many sets already, the others follow them. */
    List<List<Integer>> division(int sets) {
        if (sets == 0) {
            return groupsBy(group -> group);
        }
        return divisionOf(0).size() == sets
                ? divisionOf(0)
                : groupsBy(group -> topology.groupNumbers().indexOf(group) % sets);
    }

    private boolean areHeld(int replica, boolean held) {
        return topology.groupNumbers().stream()
                .allMatch(group -> topology.isHeld(topology.node(group, replica)) == held);
    }

    private List<List<Integer>> divisionAround(int node) {
        return divisionOf(topology.replicaOf(topology.heldBy(node).getFirst()));
    }

    private List<List<Integer>> divisionOf(int replica) {
        return groupsBy(group -> topology.holderOf(topology.node(group, replica)));
    }

    private List<List<Integer>> groupsBy(Function<Integer, Object> trait) {
        return List.copyOf(topology.groupNumbers().stream()
                .collect(Collectors.groupingBy(trait, LinkedHashMap::new, Collectors.toUnmodifiableList()))
                .values());
    }
}
