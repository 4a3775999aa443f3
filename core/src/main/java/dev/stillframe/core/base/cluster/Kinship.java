package dev.stillframe.core.base.cluster;

import java.util.List;

/** Which processes have groups in common. */
public final class Kinship {
    private Kinship() {}

    /** The replicas in a process: those that it holds, or itself. */
    public static List<Integer> replicasIn(Topology topology, int process) {
        return topology.isVoter(process) && !topology.isHeld(process) ? List.of(process) : topology.heldBy(process);
    }

    /** Whether some group has a replica in both processes. */
    public static boolean shareAGroup(Topology topology, int one, int other) {
        for (int replica : replicasIn(topology, one)) {
            for (int index = 0; index < topology.replicas(); index++) {
                if (topology.holderOf(topology.node(topology.groupOf(replica), index)) == other) {
                    return true;
                }
            }
        }
        return false;
    }
}
