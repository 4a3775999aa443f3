package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Place;
import dev.stillframe.core.base.cluster.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a cluster's replicas are divided among its processes. */
public enum NodeLayout {
    /** Each replica is a node of its own. */
    SEPARATE,
    /** Each node holds one replica of many groups. */
    SHARED;

    /** Twelve groups of three. Up to this size a cluster on loopback is for trying out, where it helps to kill one replica at a time. */
    private static final int MOST_SEPARATE_ON_LOOPBACK = 36;

    /** One thread takes the turns of all of a node's replicas. With 30 busy groups it was full: see journal/large-run.md. */
    private static final int MOST_GROUPS_FOR_A_NODE = 12;

    /**
     * How many shared nodes an operator's options ask for, or 0 for none. By default they are the fewest that load all hosts alike,
     * with at most twelve groups for each.
     *
     * @param layout null if it was not given, as for {@code nodes}
     */
    public static int sharedNodes(
            @Nullable NodeLayout layout, @Nullable Integer nodes, Topology shape, List<String> hosts) {
        if (nodes != null) {
            if (layout == SEPARATE) {
                throw new ClusterException(
                        "--nodes is for the shared layout. In the separate one, each replica is a node");
            }
            ClusterPlan.within("--nodes", nodes, shape.replicas(), shape.groupCount() * shape.replicas());
            requireFits(nodes, shape);
            return nodes;
        }
        int sets = usualSets(shape, (int) hosts.stream().distinct().count());
        return (layout == null ? sharesByDefault(shape, sets, hosts) : layout == SHARED) ? sets * shape.replicas() : 0;
    }

    /** Sharing gains nothing where each node would hold one replica. See journal/layouts.md. */
    private static boolean sharesByDefault(Topology shape, int sets, List<String> hosts) {
        boolean onLoopback = hosts.stream().map(Address::parse).map(Place::host).allMatch(Member::isLoopback);
        return sets < shape.groupCount()
                && (!onLoopback || shape.groupCount() * shape.replicas() > MOST_SEPARATE_ON_LOOPBACK);
    }

    private static int usualSets(Topology shape, int hosts) {
        int sets = Math.ceilDiv(shape.groupCount(), MOST_GROUPS_FOR_A_NODE);
        while (hosts > shape.replicas() && sets * shape.replicas() % hosts != 0 && sets < shape.groupCount()) {
            sets++;
        }
        return sets;
    }

    static void requireFits(int sharedNodes, Topology shape) {
        if (sharedNodes % shape.replicas() != 0) {
            throw new ClusterException("--nodes must be a multiple of the " + shape.replicas()
                    + " replicas of a group, not " + sharedNodes);
        }
    }
}
