package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.keys.KeyFile;
import dev.stillframe.core.base.keys.Keyring;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Takes a cluster whose nodes have been restarted on this release to its cluster version. It decides only once every node has
 * prepared its new files. The decision is the new version in {@code cluster.toml}, and all that follows can be repeated. That
 * pause leads to {@link Version#OLDEST}, and {@link VersionRise} from there to the newest.
 */
public final class Upgrade {
    private static final int LAST_VERSION_THAT_GREW_FROM_ONE = 3;
    private static final Duration TELLING = Duration.ofSeconds(3);
    private static final String EARLIER = " (on an earlier release: restart it on " + Version.release() + ")";

    private final ClusterFolder folder;
    private final AdminClient admin;
    private final Watch watch;

    /**
     * What the operator has confirmed.
     *
     * @param empty the shards that have no rows, which only data of 0.1.0 leaves in doubt
     * @param declareLater that updates may be refused until a jar declares its tables, and has every stored field
     * @param neverGrew that groups of one replica have not been given more since the file was written
     */
    public record Consent(Set<String> empty, boolean declareLater, boolean neverGrew) {
        public Consent(Set<String> empty, boolean declareLater) {
            this(empty, declareLater, false);
        }
    }

    private Upgrade(ClusterFolder folder, AdminClient admin, Watch watch) {
        this.folder = folder;
        this.admin = admin;
        this.watch = watch;
    }

    /** Returns only once every node has said that it has gone on and is ready, and with false if all had already. */
    public static boolean run(ClusterFolder folder, Consent consent, Watch watch) {
        try (var admin = new AdminClient(folder)) {
            ClusterConfig known = asTheNodesKnowIt(folder, admin);
            var upgrade = new Upgrade(new ClusterFolder(folder.path(), known), admin.with(known), watch);
            if (folder.recordedVersion() < Version.OLDEST) {
                upgrade.decide(consent);
            } else if (upgrade.raisesVersion()) {
                return true;
            } else if (upgrade.hasRisen() || upgrade.tellTheWaiting().isEmpty()) {
                // An interrupted command has left the file behind the cluster.
                if (folder.recordedVersion() < Version.NEWEST) {
                    var _ = Refresh.save(folder);
                }
                return false;
            }
            watch.await("the nodes to go on, and be ready", upgrade::tellTheWaiting);
            KeyFile keys = ClusterFolder.open(folder.path()).config().keyFile();
            Keyring heard = KeyExchange.hear(upgrade.admin, known.processes());
            var _ = KeyExchange.tell(upgrade.admin, known.processes(), keys.offeredTo(heard));
            var _ = upgrade.raisesVersion();
            return true;
        }
    }

    private boolean raisesVersion() {
        List<NodeStatus> nodes = status();
        nodes.forEach(node -> UnknownVersionException.check("the cluster", node.clusterVersion()));
        boolean due = VersionRise.isDue(nodes) && nodes.stream().noneMatch(Preparation::isWaiting);
        if (due) {
            VersionRise.run(folder, watch);
        }
        return due;
    }

    /** That took every node, so none can still be in the pause. */
    private boolean hasRisen() {
        return status().stream().anyMatch(node -> node.clusterVersion() > Version.OLDEST);
    }

    /** Once a cluster has gone on and has keys of its own, a copy from before the upgrade has nothing to add. */
    private static ClusterConfig asTheNodesKnowIt(ClusterFolder folder, AdminClient admin) {
        ClusterConfig file = folder.config();
        if (folder.recordedVersion() >= Version.OLDEST) {
            return StaleFile.view(folder).config();
        }
        return KeyExchange.hear(admin, file.processes()).hasBegun()
                ? Refresh.askAll(file, admin).appliedTo(file)
                : file;
    }

    private void decide(Consent consent) {
        List<NodeStatus> nodes = admin.requireCurrent(status());
        if (nodes.stream().noneMatch(Upgrade::hasGoneOn)) {
            requireFinishedChanges();
            nodes = inFull(awaitPrepared());
        }
        ClusterConfig config = folder.config().hearing(Keyring.EMPTY);
        long lastFrame = nodes.stream().mapToLong(NodeStatus::clockMicros).max().orElseThrow();
        if (nodes.stream().noneMatch(Upgrade::hasGoneOn)) {
            requireFit(config.topology(), nodes, consent);
            requireLatestDisks(folder, nodes);
            requireLikeMost(config, nodes);
            if (mayHaveGrown(folder) && !consent.neverGrew()) {
                throw refusal(
                        "this cluster.toml gives each group one replica, and its release let such groups grow. If they did, these"
                                + " disks are old copies, and would serve in place of the true ones: use the present cluster.toml."
                                + " If `stillframe replicas` was never run, add --never-grew");
            }
        } else {
            RunningLimits.whyUnlikeMost(config, nodes).ifPresent(why -> {
                throw refusal(why);
            });
            // Nodes that are restarting no longer say how far their logs went, and do not know the time yet.
            lastFrame = Math.max(
                    lastFrame, FormerSigners.awaitClocks(config, admin, watch).getMax());
        }
        ClusterFileText.upgrade(
                folder,
                folder.recordedVersion() < SignersText.FIRST_VERSION_WITH_EPOCHS
                        ? config.with(config.changes().withOldProofsUntil(lastFrame))
                        : config);
        watch.progress()
                .accept("cluster.toml now has version " + Version.OLDEST + ", and there is no way back. If this"
                        + " command is interrupted, run it again.");
    }

    /** A node that has gone on takes no key until it has reached the others. */
    private List<NodeStatus> status() {
        return admin.survey(folder.config().members()).stream()
                .map(node -> node.takesNoKeyYet() ? node : node.requireKnown())
                .toList();
    }

    /** An old copy of the file and the disks looks just like a cluster that has not grown. */
    private static boolean mayHaveGrown(ClusterFolder folder) {
        return folder.recordedVersion() <= LAST_VERSION_THAT_GREW_FROM_ONE
                && folder.config().topology().replicas() == 1;
    }

    /** Only a decision, from this folder or another, can have let it. */
    private static boolean hasGoneOn(NodeStatus node) {
        return node.takesNoKeyYet() || (node.newestVersion() >= Version.OLDEST && !Preparation.isWaiting(node));
    }

    static boolean runsEarlierVersion(NodeStatus node) {
        return !node.isDown() && !node.takesNoKeyYet() && node.newestVersion() < Version.OLDEST;
    }

    private void requireFinishedChanges() {
        String unfinished = folder.config().changes().unfinished();
        if (!unfinished.isEmpty()) {
            throw refusal("`stillframe " + unfinished + "` has not finished. Finish it under the earlier release");
        }
    }

    private List<NodeStatus> awaitPrepared() {
        while (true) {
            List<NodeStatus> nodes = admin.requireCurrent(status());
            if (nodes.stream().allMatch(Upgrade::runsEarlierVersion)) {
                throw refusal("every node runs an earlier release. Run `stillframe upgrade --check`, stop all nodes,"
                        + " start them on " + Version.release() + ", and run this again");
            }
            if (unprepared(nodes).isEmpty()) {
                return nodes;
            }
            watch.await("every node to prepare its files", () -> unprepared(status()));
        }
    }

    /** A waiting node tells what it has found only for a key that every node takes, or to a holder of {@code cluster.key}. */
    private List<NodeStatus> inFull(List<NodeStatus> nodes) {
        if (nodes.stream().noneMatch(Preparation::isBare) || nodes.stream().anyMatch(Upgrade::hasGoneOn)) {
            return nodes;
        }
        List<NodeStatus> full = admin.survey(folder.config().members(), KeyAgreement.queryOf(folder.config(), nodes));
        List<String> lacking = full.stream()
                .filter(node -> !Preparation.isDone(node) || Preparation.isBare(node))
                .map(node -> node.member().id())
                .toList();
        if (!lacking.isEmpty()) {
            throw refusal(
                    "no account of their files came from " + Watch.some(lacking) + ". If they have just restarted,"
                            + " run this again. If they have missed a change of nodes, copy this cluster.toml to their hosts,"
                            + " and restart them");
        }
        return full;
    }

    private static List<String> unprepared(List<NodeStatus> nodes) {
        return nodes.stream().anyMatch(Upgrade::hasGoneOn)
                ? List.of()
                : nodes.stream()
                        .filter(node -> !Preparation.isDone(node))
                        .map(node ->
                                node.member().id() + (runsEarlierVersion(node) ? EARLIER : " (" + node.role() + ")"))
                        .toList();
    }

    /** For nodes that are all prepared. */
    static void requireFit(Topology topology, List<NodeStatus> nodes, Consent consent) {
        for (int group : topology.groupNumbers()) {
            if (replicasOf(group, topology, nodes).allMatch(NodeStatus::isEmpty)) {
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
        if (!consent.empty().containsAll(rowless)) {
            throw refusal("these shards have no rows where cluster.toml places them: " + String.join(", ", rowless)
                    + ". Release 0.1.0 did not record its number of groups, so their rows may lie in a group that was"
                    + " struck from the file, which lists " + topology.groupCount() + ". If so, put the file back as it"
                    + " was on every host, and restart the nodes. If they really are empty, run `stillframe upgrade"
                    + " --empty " + String.join(",", rowless) + "`");
        }
        if (!consent.declareLater()) {
            requireDeclared(topology, nodes, consent);
        }
    }

    /** For nodes that are all prepared. */
    static void requireLatestDisks(ClusterFolder folder, List<NodeStatus> nodes) {
        Topology topology = folder.config().topology();
        CheckedHeights.whyOlder(
                        folder,
                        group -> replicasOf(group, topology, nodes)
                                .mapToLong(NodeStatus::height)
                                .max()
                                .orElse(0))
                .ifPresent(why -> {
                    throw refusal(why);
                });
    }

    /** For nodes that are all prepared. Every host is to get this file. */
    static void requireLikeMost(ClusterConfig config, List<NodeStatus> nodes) {
        var keys = new LinkedHashMap<String, List<String>>();
        nodes.forEach(node -> keys.put(node.member().id(), Preparation.keysOf(node)));
        List<String> reasons = Stream.of(whyOtherKeys(config, keys), RunningLimits.whyUnlikeMost(config, nodes))
                .flatMap(Optional::stream)
                .toList();
        if (!reasons.isEmpty()) {
            throw refusal(String.join(". Also, ", reasons));
        }
    }

    /**
     * The cluster adopts this file's client keys. An old copy would end the later ones, and bring back those that were deleted by hand.
     *
     * @param byNode as {@link KeyReport#entriesOf} gives them
     */
    static Optional<String> whyOtherKeys(ClusterConfig config, Map<String, List<String>> byNode) {
        List<String> own = KeyReport.entriesOf(config.clientKeys());
        var names = new TreeSet<String>();
        var differing = new ArrayList<String>();
        byNode.forEach((id, its) -> {
            if (!its.equals(own)) {
                differing.add(id);
                names.addAll(KeyReport.namesNotIn(own, its));
                names.addAll(KeyReport.namesNotIn(its, own));
            }
        });
        return 2 * differing.size() <= byNode.size()
                ? Optional.empty()
                : Optional.of("the keys " + names + " of this cluster.toml are not as on " + Watch.some(differing)
                        + ", and the cluster would adopt them. Use the newest cluster.toml, or edit this one. If it is"
                        + " right, copy it there and restart their nodes");
    }

    private static void requireDeclared(Topology topology, List<NodeStatus> nodes, Consent consent) {
        var undeclared = new TreeSet<String>();
        var lacked = new TreeSet<String>();
        for (int group : topology.groupNumbers()) {
            // A replica that is behind may still have an earlier jar.
            replicasOf(group, topology, nodes)
                    .max(Comparator.comparingLong(NodeStatus::height))
                    .map(Preparation::of)
                    .ifPresent(prepared -> {
                        undeclared.addAll(prepared.undeclared());
                        lacked.addAll(prepared.lacked());
                    });
        }
        var reasons = new ArrayList<String>();
        if (!undeclared.isEmpty()) {
            reasons.add("these tables do not say in which shards their rows belong: " + String.join(", ", undeclared)
                    + ". " + Version.release() + " keeps their rows, but refuses updates until a jar ends each"
                    + " Table.of(...) with .shardedByKey(), .shardedBy(\"field\") or .perShard()");
        }
        if (!lacked.isEmpty()) {
            reasons.add(String.join(". ", lacked) + ". " + Version.release() + " keeps such values, but refuses the"
                    + " updates that touch them until a jar has those fields, or is deployed with --erase");
        }
        if (!reasons.isEmpty()) {
            String empty =
                    consent.empty().isEmpty() ? "" : " --empty " + String.join(",", new TreeSet<>(consent.empty()));
            throw refusal(String.join(". Also, ", reasons) + ". On 0.3.0 you can go back,"
                    + " and deploy that jar first. Or have it ready, run `stillframe upgrade" + empty
                    + " --declare-later`, and then deploy it");
        }
    }

    private static Stream<NodeStatus> replicasOf(int group, Topology topology, List<NodeStatus> nodes) {
        return nodes.stream().filter(node -> topology.groupOf(node.member().node()) == group);
    }

    private static ClusterException refusal(String why) {
        return new ClusterException("nothing was changed: " + why);
    }

    /** Returns the nodes that are not yet ready. */
    private List<String> tellTheWaiting() {
        List<NodeStatus> nodes = status();
        String path = Preparation.GO_ON + KeyAgreement.queryOf(folder.config(), nodes);
        nodes.stream()
                .filter(node -> Preparation.isWaiting(node) && !missedAChange(node))
                .forEach(node -> {
                    int number = node.member().node();
                    var request = admin.request(number, path).POST(BodyPublishers.noBody());
                    var _ = AdminClient.succeeds(() -> admin.send(number, request, TELLING));
                });
        return nodes.stream()
                .filter(node -> !hasGoneOn(node) || !node.isReady())
                .map(node -> node.member().id() + remedyFor(node))
                .toList();
    }

    /** It may take itself for its group's only replica. So it goes on only by reaching a peer, or with the present file. */
    private boolean missedAChange(NodeStatus node) {
        return node.epoch() < folder.config().topology().epoch();
    }

    private String remedyFor(NodeStatus node) {
        if (Preparation.isWaiting(node) && missedAChange(node)) {
            return " (it has missed a change of nodes: copy this cluster.toml to its host, and restart it)";
        }
        return runsEarlierVersion(node) ? EARLIER : node.isDown() ? " (down)" : "";
    }
}
