package dev.stillframe.bench.fault;

import dev.stillframe.core.base.cluster.Topology;

/**
 * The nodes that random faults pass over, so that some processes live for the whole run and a slow leak shows: the last
 * group of several, with its leader, and in every group one follower, which sees its peers come and go. Groups that
 * share nodes share their faults, and the follower of the first of them.
 */
record Shelter(Topology topology) {
    /** Groups take turns, which gives each the most time to recover. */
    int groupOf(int faultNumber) {
        return topology.groupNumbers().get(faultNumber % Math.max(1, topology.groupCount() - 1));
    }

    /** Whether this is its group's sheltered follower, the replica before the preferred leader, or the last reader. */
    boolean holds(int node) {
        if (topology.isNonVoting(node)) {
            return node == topology.readers().getLast();
        }
        int replica = topology.replicasOn(node).getFirst();
        return (topology.replicaOf(replica) + 1) % topology.replicas()
                == topology.groupOf(replica) % topology.replicas();
    }
}
