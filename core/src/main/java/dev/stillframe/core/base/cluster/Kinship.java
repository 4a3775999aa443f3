package dev.stillframe.core.base.cluster;

/** Which processes have groups in common. */
public final class Kinship {
    private Kinship() {}

    /** Whether some group has a replica in both processes. */
    public static boolean shareAGroup(Topology topology, int one, int other) {
        for (int replica : topology.replicasOn(one)) {
            for (int index = 0; index < topology.replicas(); index++) {
                if (topology.holderOf(topology.node(topology.groupOf(replica), index)) == other) {
                    return true;
                }
            }
        }
        return false;
    }
}
