package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Takes a cluster whose nodes have been restarted on this release to its cluster version. It decides only once every node has
 * prepared its new files. The decision is the new version in {@code cluster.toml}, and all that follows can be repeated.
 */
public final class Upgrade {
    private static final Duration TELLING = Duration.ofSeconds(3);

    private final ClusterFolder folder;
    private final AdminClient admin;
    private final Watch watch;

    private Upgrade(ClusterFolder folder, AdminClient admin, Watch watch) {
        this.folder = folder;
        this.admin = admin;
        this.watch = watch;
    }

    /**
     * Returns once every node is ready, or with false if there was nothing to do.
     *
     * @param empty the shards that the operator knows to have no rows, which only data of 0.1.0 leaves in doubt
     */
    public static boolean run(ClusterFolder folder, Set<String> empty, Watch watch) {
        try (var admin = new AdminClient(folder)) {
            var upgrade = new Upgrade(folder, admin, watch);
            if (folder.recordedVersion() < Version.CURRENT) {
                upgrade.decide(empty);
            } else if (admin.status().stream().allMatch(node -> hasGoneOn(node) || node.isDown())) {
                return false;
            }
            watch.await("the nodes to go on, and be ready", upgrade::tellTheWaiting);
            return true;
        }
    }

    private void decide(Set<String> empty) {
        List<NodeStatus> nodes = admin.requireCurrent(admin.status());
        if (nodes.stream().noneMatch(Upgrade::hasGoneOn)) {
            requireFinishedChanges();
            nodes = awaitPrepared();
        }
        if (nodes.stream().noneMatch(Upgrade::hasGoneOn)) {
            requireFit(folder.config().topology(), nodes, empty);
        }
        long lastFrame = nodes.stream().mapToLong(NodeStatus::clockMicros).max().orElseThrow();
        ClusterConfig config = folder.config();
        ClusterFileText.upgrade(folder, config.with(config.changes().withOldProofsUntil(lastFrame)));
        watch.progress()
                .accept("cluster.toml now has version " + Version.CURRENT + ", and there is no way back. If this"
                        + " command is interrupted, run it again.");
    }

    /** Only a decision, from this folder or another, can have let it. */
    private static boolean hasGoneOn(NodeStatus node) {
        return node.newestVersion() == Version.CURRENT && !Preparation.isWaiting(node);
    }

    static boolean runsEarlierVersion(NodeStatus node) {
        return !node.isDown() && node.newestVersion() < Version.CURRENT;
    }

    private void requireFinishedChanges() {
        String unfinished = folder.config().changes().unfinished();
        if (!unfinished.isEmpty()) {
            throw refusal("`stillframe " + unfinished + "` has not finished. Finish it under the earlier release");
        }
    }

    private List<NodeStatus> awaitPrepared() {
        while (true) {
            List<NodeStatus> nodes = admin.requireCurrent(admin.status());
            if (nodes.stream().allMatch(Upgrade::runsEarlierVersion)) {
                throw refusal("every node runs an earlier release. Run `stillframe upgrade --check`, stop all nodes,"
                        + " start them on " + Version.release() + ", and run this again");
            }
            if (unprepared(nodes).isEmpty()) {
                return nodes;
            }
            watch.await("every node to prepare its files", () -> unprepared(admin.status()));
        }
    }

    private static List<String> unprepared(List<NodeStatus> nodes) {
        return nodes.stream().anyMatch(Upgrade::hasGoneOn)
                ? List.of()
                : nodes.stream()
                        .filter(node -> !Preparation.isDone(node))
                        .map(node -> node.member().id()
                                + (runsEarlierVersion(node) ? " (on an earlier release)" : " (" + node.role() + ")"))
                        .toList();
    }

    /** For nodes that are all prepared. */
    static void requireFit(Topology topology, List<NodeStatus> nodes, Set<String> confirmed) {
        for (int group : topology.groupNumbers()) {
            if (nodes.stream()
                    .filter(node -> topology.groupOf(node.member().node()) == group)
                    .allMatch(NodeStatus::isEmpty)) {
                throw refusal(
                        "every disk of " + Topology.groupName(group) + " is empty. Start its replicas on their"
                                + " own disks. A cluster that has never run needs no upgrade: make it anew with `stillframe init`");
            }
        }
        var rowless = new TreeSet<String>();
        for (NodeStatus node : nodes) {
            Preparation prepared = Preparation.of(node);
            if (!prepared.obstacles().isEmpty()) {
                throw refusal(
                        "under " + Version.release() + ", on " + node.member().id() + ", "
                                + prepared.obstacles().getFirst() + ". Do that under the earlier release");
            }
            rowless.addAll(prepared.rowless());
        }
        // A replica that is behind may lack rows that its group has.
        nodes.forEach(node -> Preparation.of(node).filled().forEach(rowless::remove));
        if (!confirmed.containsAll(rowless)) {
            throw refusal("these shards have no rows where cluster.toml places them: " + String.join(", ", rowless)
                    + ". Release 0.1.0 did not record its number of groups, so their rows may lie in a group that was"
                    + " struck from the file, which lists " + topology.groupCount() + ". If so, put the file back as it"
                    + " was on every host, and restart the nodes. If they really are empty, run `stillframe upgrade"
                    + " --empty " + String.join(",", rowless) + "`");
        }
    }

    private static ClusterException refusal(String why) {
        return new ClusterException("nothing was changed: " + why);
    }

    /** Returns the nodes that are not yet ready. */
    private List<String> tellTheWaiting() {
        List<NodeStatus> nodes = admin.status();
        nodes.stream().filter(Preparation::isWaiting).forEach(node -> {
            int number = node.member().node();
            var request = admin.request(number, Preparation.GO_ON).POST(BodyPublishers.noBody());
            var _ = AdminClient.succeeds(() -> admin.send(number, request, TELLING));
        });
        return nodes.stream()
                .filter(node -> !hasGoneOn(node) || !node.isReady())
                .map(node -> node.member().id() + (runsEarlierVersion(node) ? " (on an earlier release)" : ""))
                .toList();
    }
}
