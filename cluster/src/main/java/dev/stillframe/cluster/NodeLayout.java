package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a cluster's replicas are divided among its processes. */
public enum NodeLayout {
    /** Each replica is a node of its own. */
    SEPARATE,
    /** Each node holds one replica of many groups. */
    SHARED;

    /**
     * How many shared nodes an operator's options ask for, or 0 for none. By default they are the fewest that load all hosts alike.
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
        return layout == SHARED
                ? usualSets(shape, (int) hosts.stream().distinct().count()) * shape.replicas()
                : 0;
    }

    private static int usualSets(Topology shape, int hosts) {
        int sets = 1;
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
