package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Seat;
import dev.stillframe.core.base.cluster.Topology;
import java.math.BigInteger;

/** Puts nodes on hosts: equal loads, each group's replicas apart, and the preferred leaders spread evenly. */
final class Placement {
    private Placement() {}

    static int hostOf(int node, Topology topology, int hosts) {
        int replicas = topology.replicas();
        if (topology.isShared(node)) {
            int index = topology.seats().get(node).index();
            return inRun(index / replicas, index % replicas, replicas, hosts);
        }
        if (hosts >= topology.seats().stream().filter(Seat::hasGroup).count()) {
            return node;
        }
        int group = topology.groupOf(node);
        return inRun(group, topology.replicaOf(node) - group % replicas, replicas, hosts);
    }

    /**
     * Each group, or set of shared nodes, takes the next run of hosts round a ring. Runs start only at multiples of the stride, so
     * each time that the starts repeat, the preferred leader moves one place further into its run.
     */
    private static int inRun(int run, int stepsAfterLeader, int replicas, int hosts) {
        int stride = BigInteger.valueOf(replicas).gcd(BigInteger.valueOf(hosts)).intValue();
        int leaderPlace = run / (hosts / stride) % stride;
        return (run * replicas + Math.floorMod(stepsAfterLeader + leaderPlace, replicas)) % hosts;
    }
}
