package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.metrics.Gauge;
import java.util.List;

/** A node sizes its arrays as it starts, and must restart to take an epoch that outgrows them. No command may make all do so at once. */
final class NodeRoom {
    private NodeRoom() {}

    /** A node that is down takes the epoch as it starts. */
    static void require(Topology now, Topology next, List<NodeStatus> processes) {
        require(
                processes,
                Gauge.GROUP_ROOM,
                Math.max(Settings.LEAST_GROUP_ROOM, now.groupBound()),
                next.groupBound(),
                "groups");
        require(
                processes,
                Gauge.SEAT_ROOM,
                Math.max(Settings.LEAST_NODE_ROOM, now.nodes()),
                next.nodes(),
                "replicas and nodes");
    }

    private static void require(List<NodeStatus> processes, Gauge room, int least, int needed, String what) {
        List<NodeStatus> cramped = processes.stream()
                .filter(node -> !node.isDown() && node.gauge(room, least) < needed)
                .toList();
        if (!cramped.isEmpty()) {
            throw new ClusterException("nothing was changed: the cluster would have had " + needed + " " + what
                    + ", counting removed ones, and "
                    + Watch.some(
                            cramped.stream().map(node -> node.member().id()).toList()) + " can take only "
                    + cramped.stream()
                            .mapToLong(node -> node.gauge(room, least))
                            .min()
                            .orElseThrow()
                    + " without a restart. Grow up to that, and restart those nodes one at a time. Each then has"
                    + " room for twice as many as there are");
        }
    }
}
