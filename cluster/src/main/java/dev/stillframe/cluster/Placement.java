package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Seat;
import dev.stillframe.core.base.cluster.Topology;
import java.math.BigInteger;

/** Puts nodes on hosts: equal loads, each group's replicas apart, and the preferred leaders spread evenly. */
final class Placement {
    private Placement() {}

    static int hostOf(int node, Topology topology, int hosts) {
        if (topology.isShared(node)) {
            // Each set of nodes takes the next run of hosts round a ring.
            return topology.seats().get(node).index() % hosts;
        }
        if (hosts >= topology.seats().stream().filter(Seat::hasGroup).count()) {
            return node;
        }
        // Each group takes the next run of hosts round a ring. Runs start only at multiples of the stride, so each
        // time that the starts repeat, the preferred leader moves one place further into its run.
        int group = topology.groupOf(node);
        int replicas = topology.replicas();
        int stride = BigInteger.valueOf(replicas).gcd(BigInteger.valueOf(hosts)).intValue();
        int leaderPlace = group / (hosts / stride) % stride;
        int place = Math.floorMod(topology.replicaOf(node) - group % replicas + leaderPlace, replicas);
        return (group * replicas + place) % hosts;
    }
}
