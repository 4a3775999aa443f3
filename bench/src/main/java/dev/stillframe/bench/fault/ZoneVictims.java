package dev.stillframe.bench.fault;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.Member;
import dev.stillframe.core.base.cluster.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Chooses the nodes of the first node's zone. Where the cluster names no zones, each group's replicas and the readers with no vote
 * are taken to lie in three zones in turn.
 */
record ZoneVictims(ClusterConfig config) {
    private static final int ZONES = 3;

    /** {@code taken} tells the nodes that are under another fault. */
    Victims choose(IntPredicate taken) {
        List<Integer> struck = new ArrayList<>();
        List<Integer> spared = new ArrayList<>();
        for (Member member : config.processes()) {
            if (isInFirstZone(member) && !taken.test(member.node())) {
                boolean affordable =
                        Victims.leavesMajority(config.topology(), member.node(), taken.or(struck::contains));
                (affordable ? struck : spared).add(member.node());
            }
        }
        return new Victims(struck, spared);
    }

    private boolean isInFirstZone(Member member) {
        String zone = config.processes().getFirst().site();
        if (zone != null) {
            return zone.equals(member.site());
        }
        Topology topology = config.topology();
        int place = topology.isNonVoting(member.node())
                ? topology.readers().stream()
                        .filter(topology::isNonVoting)
                        .toList()
                        .indexOf(member.node())
                : topology.replicaOf(topology.replicasOn(member.node()).getFirst());
        return place % ZONES == 0;
    }
}
