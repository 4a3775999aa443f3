package dev.stillframe.cluster;

import dev.stillframe.core.across.change.Enrolment;
import dev.stillframe.core.across.change.Goal;
import dev.stillframe.core.base.cluster.Sharing;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Has the controller raise a running cluster to this release's newest version, with no pause. */
public final class VersionRise {
    private static final String COMMAND = "upgrade";

    private record Plan(Goal goal, Sharing allowed) implements WishRun.Plan {
        @Override
        public Enrolment enrol(Topology next) {
            return Enrolment.NONE;
        }
    }

    private VersionRise() {}

    /** Whether a node that runs is still under an earlier version. */
    static boolean isDue(List<NodeStatus> nodes) {
        return nodes.stream().anyMatch(node -> node.clusterVersion() > 0 && node.clusterVersion() < Version.NEWEST);
    }

    /** The controller refuses unless every node has just said that it knows the version. */
    static void run(ClusterFolder folder, Watch watch) {
        try (var run = new WishRun(folder.path(), watch)) {
            var goal = new Goal.Upgrade(Version.NEWEST);
            var _ = run.fulfil(COMMAND, earlier -> earlier.goal().equals(goal), () -> new Plan(goal, Sharing.NOTHING));
        }
        var _ = Refresh.save(ClusterFolder.open(folder.path()));
        long reached = ClusterFolder.open(folder.path()).recordedVersion();
        if (reached < Version.NEWEST) {
            throw new ClusterException("the nodes still report version " + reached + ". Run this command again");
        }
    }

    /** What {@code status} says while an upgrade is under way. */
    public static List<String> adviceOn(List<NodeStatus> processes) {
        List<NodeStatus> running =
                processes.stream().filter(node -> node.clusterVersion() > 0).toList();
        int version =
                running.stream().mapToInt(NodeStatus::clusterVersion).max().orElse(0);
        var byRelease = new TreeMap<String, List<String>>();
        running.forEach(node -> byRelease
                .computeIfAbsent(node.release(), _ -> new ArrayList<>())
                .add(node.member().id()));
        if (version > Version.NEWEST) {
            return List.of(Version.whyUnknown("The cluster", version) + ".");
        }
        if (byRelease.size() > 1) {
            return List.of(byRelease.entrySet().stream()
                    .map(each -> each.getKey() + " on " + Watch.some(each.getValue()))
                    .collect(Collectors.joining(
                            "; ", "The nodes run different releases: ", ". Restart them in turn on one release.")));
        }
        return running.stream()
                .filter(node -> node.newestVersion() > version)
                .limit(1)
                .map(node -> "The cluster is still at version " + version + ", so its nodes can go back. Once all run "
                        + node.release() + ", that release's `stillframe upgrade` raises it to " + node.newestVersion()
                        + ".")
                .toList();
    }
}
