package dev.stillframe.bench.fault;

import dev.stillframe.bench.workload.Fault;
import dev.stillframe.core.base.cluster.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntPredicate;

/** Whom a fault strikes in one group, and whom it would have struck but for the group's majority. */
record Victims(List<Integer> struck, List<Integer> spared) {

    /**
     * Every host comes to the same choice from the same view, so they need not talk.
     *
     * @param healthy the group's nodes that are ready and under no other fault, in order
     * @param turn varies the choice among followers
     * @param sheltered nodes in whose place followers are taken
     */
    static Victims choose(
            Fault.Who who, int replicas, List<Integer> healthy, OptionalInt leader, int turn, IntPredicate sheltered) {
        List<Integer> candidates = new ArrayList<>(healthy);
        leader.ifPresent(node -> candidates.remove(Integer.valueOf(node)));
        Collections.rotate(candidates, -turn);
        if (who == Fault.Who.LEADER || who == Fault.Who.LEADER_MINORITY) {
            if (leader.isEmpty()) {
                return new Victims(List.of(), List.of());
            }
            candidates.addFirst(leader.getAsInt());
        }
        candidates.removeIf(sheltered::test);
        int size = who == Fault.Who.LEADER || who == Fault.Who.FOLLOWER ? 1 : (replicas - 1) / 2;
        return within(candidates.subList(0, Math.min(size, candidates.size())), replicas, healthy.size());
    }

    /** Whether each of this node's groups can spare it, beside those that are down. */
    static boolean leavesMajority(Topology topology, int node, IntPredicate down) {
        return topology.groupsOn(node).stream()
                .allMatch(group -> topology.nodesOf(group).stream()
                                .filter(sibling -> !down.test(topology.holderOf(sibling)))
                                .count()
                        > topology.majority());
    }

    /** Strikes as many of the wanted as leaves a healthy majority. */
    static Victims within(List<Integer> wanted, int replicas, int healthy) {
        int affordable = Math.clamp(healthy - (replicas / 2 + 1L), 0, wanted.size());
        return new Victims(wanted.subList(0, affordable), wanted.subList(affordable, wanted.size()));
    }
}
