package dev.stillframe.cluster;

import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.across.change.Wish;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import java.util.ArrayList;
import java.util.List;

/**
 * The first start of groups whose nodes were given empty disks in place of the data that {@code init} wrote. A node
 * cannot tell that from the loss of every disk, so it takes an operator's word.
 */
public final class Bootstrap {
    private Bootstrap() {}

    /** Returns the groups that it started, once each has a leader. A group with any data is left alone. */
    public static List<Integer> run(ClusterFolder cluster, Watch watch) {

        try (var admin = new AdminClient(cluster)) {
            List<NodeStatus> nodes = admin.requireCurrent(admin.status());
            ClusterConfig config = admin.withWhatIsUnderWay(nodes);
            var empty = new ArrayList<Integer>();
            for (int group : config.topology().groupNumbers()) {
                if (needsStart(group, nodes, config, admin)) {
                    empty.add(group);
                }
            }
            for (int group : empty) {
                admin.forceElection(
                        config.topology().node(group, config.topology().preferredLeader(group)));
            }
            watch.await(
                    "a leader",
                    () -> empty.stream()
                            .filter(group -> admin.leader(group).isEmpty())
                            .map(Topology::groupName)
                            .toList());
            if (empty.size() == config.topology().groupCount() && cluster.recordedVersion() == Version.NEWEST) {
                raiseVersion(cluster, watch);
            }
            return empty;
        }
    }

    /** An empty disk takes no version from its file, so a new cluster passes the gate like any other. */
    private static void raiseVersion(ClusterFolder cluster, Watch watch) {
        try {
            VersionRise.run(cluster, watch);
        } catch (ClusterException e) {
            throw ClusterException.of(
                    "every group has started, but at an older cluster version. Run `stillframe upgrade` once all nodes run",
                    e);
        }
    }

    private static boolean needsStart(int group, List<NodeStatus> nodes, ClusterConfig config, AdminClient admin) {
        Topology topology = config.topology();
        List<NodeStatus> replicas = nodes.stream()
                .filter(node -> topology.groupOf(node.member().node()) == group)
                .toList();
        if (replicas.stream().anyMatch(node -> !node.isDown() && !node.isEmpty())) {
            return false;
        }
        for (NodeStatus replica : replicas) {
            if (replica.isDown()) {
                throw new ClusterException(replica.member().id() + " does not answer, and its disk may hold its"
                        + " group's data. Start every node first");
            }
        }
        // Every group has every application, and may keep a removed service's rows, though it lists no shard.
        boolean joining = config.changes().unfinished().equals(Wish.ADD_GROUPS)
                && config.membersOf(group).stream()
                        .allMatch(member -> config.changes().moving().contains(member.node()));
        if (nodes.stream().anyMatch(node -> joining ? !node.shardsOf(group).isEmpty() : node.knowsAnApplication())
                && !(group == Change.groupOf(topology) && holdsNothing(group, nodes, config, admin))) {
            throw new ClusterException("applications are deployed on " + Topology.groupName(group) + ", so it has"
                    + " run before and has lost its disks. Mount them, or use `stillframe restore`");
        }
        return true;
    }

    /** Whether every other group says so. Any other such group can be removed while it is down, but only the first can agree on that. */
    private static boolean holdsNothing(int first, List<NodeStatus> nodes, ClusterConfig config, AdminClient admin) {
        List<Integer> others = config.topology().groupNumbers().stream()
                .filter(group -> group != first)
                .toList();
        return !others.isEmpty()
                && nodes.stream().allMatch(node -> node.shardsOf(first).isEmpty())
                && others.stream()
                        .allMatch(group -> admin.leader(group)
                                .filter(leader -> admin.tellLeader(
                                                leader.node(), group, "/v1/admin/needs?other=" + first, "")
                                        .required("waiting")
                                        .isEmpty())
                                .isPresent());
    }
}
