package dev.stillframe.core.group.consensus;

import dev.stillframe.core.base.cluster.Topology;

/** A group's line to lead, under one topology. It starts at the preferred replica, and readers come last. */
final class Succession {
    final Topology topology;

    /** The replica that should lead, so that the leaders of a cluster spread over its hosts. */
    final int preferred;

    private final boolean[] readers = new boolean[Topology.MOST_REPLICAS];
    private final int[] ranks = new int[Topology.MOST_REPLICAS];

    Succession(Topology topology, int group) {
        this.topology = topology;
        this.preferred = topology.preferredLeader(group);
        for (int replica = 0; topology.hasGroup(group) && replica < readers.length; replica++) {
            readers[replica] = topology.isOnReader(topology.node(group, replica));
        }
        for (int replica = 0; replica < ranks.length; replica++) {
            for (int other = 0; other < topology.voting(); other++) {
                boolean sooner = stepsTo(other) < stepsTo(replica);
                ranks[replica] += (readers[other] == readers[replica] ? sooner : readers[replica]) ? 1 : 0;
            }
        }
    }

    /** A reader's cores are for reads, and every held reply in the cluster would wait for a leader that is short of them. */
    boolean isReader(int replica) {
        return readers[replica];
    }

    /** A replica's place in the line, from zero. */
    int rank(int replica) {
        return ranks[replica];
    }

    private int stepsTo(int replica) {
        return Math.floorMod(replica - preferred, topology.replicas());
    }
}
