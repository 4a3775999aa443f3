package dev.stillframe.cli;

import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.NodeLayout;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a new cluster's replicas are divided among its nodes. */
final class LayoutOptions {
    static final String NODES =
            "How many shared nodes: a multiple of the replicas in a group. Default: the fewest that load all hosts alike, with at most 12 groups on a node.";

    @Option(
            names = "--layout",
            paramLabel = "LAYOUT",
            description =
                    "shared: each node holds a replica of many groups. separate: each replica is a node. Default: shared,"
                            + " except for up to 36 replicas on loopback, and where no node would hold two.")
    @Nullable
    NodeLayout layout;

    @Option(names = "--nodes", paramLabel = "N", description = NODES)
    @Nullable
    Integer nodes;

    ClusterPlan applyTo(ClusterPlan plan) {
        return plan.withSharedNodes(NodeLayout.sharedNodes(layout, nodes, plan.topology(), plan.hosts()));
    }
}
