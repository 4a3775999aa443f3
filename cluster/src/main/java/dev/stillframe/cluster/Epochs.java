package dev.stillframe.cluster;

import dev.stillframe.core.across.backup.Founding;
import dev.stillframe.core.base.cluster.NodeSets;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.group.ledger.EpochRegister;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a running cluster from one epoch to the next. The cluster agrees on a change before the file or any node has it.
 * The file then says what is under way, and all that follows can be repeated, so a command that is killed can be run again.
 * One at a time holds a folder.
 */
final class Epochs implements AutoCloseable {

    /** For the calls under way at a node that leaves, before its peers stop listening to it. */
    private static final Duration LAST_CALLS = Duration.ofMillis(1_500);

    private final ChangeLock lock;
    private final Watch watch;
    private ClusterFolder folder;
    private AdminClient admin;

    Epochs(Path path, Watch watch) {
        this.watch = watch;
        this.lock = ChangeLock.ofEpoch(ClusterFolder.open(path).requireUpgraded());
        try {
            this.folder = ClusterFolder.open(path);
            this.admin = new AdminClient(folder);
        } catch (RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    ClusterConfig config() {
        return folder.config();
    }

    Topology topology() {
        return config().topology();
    }

    AdminClient admin() {
        return admin;
    }

    /** Refuses to go on from a cluster that is not running, or that has left this copy of its file behind. */
    List<NodeStatus> requireCurrent(String command) {
        List<NodeStatus> nodes = admin.status();
        if (nodes.stream().allMatch(NodeStatus::isDown)) {
            throw new ClusterException("no node answers, and a cluster can change only while it runs: "
                    + nodes.getFirst().warnings().getFirst());
        }
        if (nodes.stream().anyMatch(node -> node.epoch() > topology().epoch())) {
            throw outOfDate();
        }
        Rivals.requireNoneUnderEarlierEpochs(config(), admin, nodes);
        admin.requireKnownMachines(nodes);
        takeOver(command, agreement().latest());
        return nodes;
    }

    private EpochAgreement agreement() {
        return new EpochAgreement(folder, admin, watch);
    }

    /** Puts a change that was agreed, and that no node runs under yet, into the file, if it is this folder's or this command's. */
    private void takeOver(String command, ProposedEpoch agreed) {
        if (agreed.epoch() <= topology().epoch()) {
            return;
        }
        boolean own = agreement().wasProposedHere(agreed);
        if (agreed.epoch() > topology().epoch() + 1
                || !(own || agreed.appliedTo(config()).changes().unfinished().equals(command))) {
            throw lostTo(agreed);
        }
        new LeavingNodes(this, watch).stopFor(agreed.appliedTo(config()).topology());
        write(agreed.appliedTo(config()));
        if (!own && !moving(true).isEmpty()) {
            throw new ClusterException("the cluster has just agreed on a `" + command + "` from another copy of"
                    + " cluster.toml, which has the new nodes' folders. This copy now lists them. Let that command"
                    + " finish, or if its folder is lost, undo it from here");
        }
    }

    private ClusterException lostTo(ProposedEpoch agreed) {
        if (agreed.epoch() != topology().epoch() + 1) {
            return outOfDate();
        }
        return new ClusterException("this copy of cluster.toml is out of date, and nothing was changed: the cluster has"
                + " agreed on `stillframe "
                + agreed.appliedTo(config()).changes().unfinished() + "` from another."
                + " Let that finish, and use its copy. If that is lost, run the same command here");
    }

    private static ClusterException outOfDate() {
        return new ClusterException("this copy of cluster.toml is out of date. Use the one that was last changed");
    }

    /** Writes the new nodes' folders, has the cluster agree, and then writes the file. No node runs under it yet. */
    void begin(Topology next, Newcomers where, Changes notes) {
        begin(next, where, notes, List.of());
    }

    /** @param stillJoining nodes of an earlier epoch that the file must go on naming, unless this one removes them */
    void begin(Topology next, Newcomers where, Changes notes, List<Member> stillJoining) {
        Topology before = topology();
        List<Integer> moved = NodeSets.moved(before, next);
        List<Integer> moving = IntStream.range(0, next.nodes())
                .filter(node -> before.hasNode(node) != next.hasNode(node) || moved.contains(node))
                .boxed()
                .toList();
        var signingKeys = new HashMap<Integer, byte[]>();
        next.processes().stream().filter(moving::contains).forEach(node -> signingKeys.put(node, Keys.newKey()));
        Roster roster = where.seat(config(), next, signingKeys);
        if (!where.allowSameHost()) {
            HostSpread.of(roster).requireNoHarmSince(HostSpread.of(config().roster()), Newcomers.MORE_HOSTS);
        }
        // An undoing keeps the starting point of what it undoes. A replica that has moved cannot go back to one.
        Changes noted = notes.from(moved.isEmpty() ? Objects.requireNonNullElse(notes.from(), before) : null);
        List<byte[]> newKeys =
                signingKeys.values().stream().map(Keys::publicKeyOf).toList();
        noted = noted.with(FormerSigners.begun(config(), next, newKeys, admin, watch));
        ClusterConfig changed = config().with(roster)
                .with(noted.moving(
                        Stream.concat(moving.stream(), stillJoining.stream().map(Member::node))
                                .distinct()
                                .sorted()
                                .toList()));
        if (!signingKeys.isEmpty()) {
            writeNodes(new ClusterFolder(folder.path(), changed), signingKeys);
        }
        new LeavingNodes(this, watch).stopFor(next);
        ProposedEpoch proposed = ProposedEpoch.of(changed);
        ProposedEpoch agreed = agreement().propose(proposed);
        if (!agreed.equals(proposed)) {
            // After a later epoch it cannot tell whether this one was its own, and the keys may be needed.
            if (agreed.epoch() == proposed.epoch()) {
                signingKeys
                        .keySet()
                        .forEach(node -> ClusterFolder.delete(folder.path().resolve(next.nodeName(node))));
            }
            throw lostTo(agreed);
        }
        write(changed);
    }

    /** A new replica of an old group is blank. A new group starts with the applications that the others run. */
    private void writeNodes(ClusterFolder next, Map<Integer, byte[]> signingKeys) {
        var issuer = new Issuer(folder, admin.survey(config().members()), false);
        Topology later = next.config().topology();
        Checkpoint first = later.groupBound() > topology().groupBound() ? Founding.checkpointOf(founding()) : null;
        signingKeys.forEach((node, key) -> {
            issuer.issue(next.node(node), key);
            if (first != null) {
                if (later.isShared(node)) {
                    next.node(node).format(null);
                }
                later.replicasOn(node).forEach(replica -> next.node(replica).format(first));
            }
        });
    }

    private byte[] founding() {
        return admin.founding(admin.anyReady(config().voters()).node());
    }

    /**
     * Puts the file's epoch into effect. A reader runs before reads are sent to it, and a group is ready before the replies
     * of all the others wait for its seals. Nobody counts on a new replica of an old group, so that may start later.
     */
    void carryOut() {
        List<Member> joining = moving(true);
        List<Integer> newGroups = topology().groupNumbers().stream()
                .filter(group -> joining.containsAll(config().membersOf(group)))
                .toList();
        List<String> names = joining.stream()
                .filter(member -> !topology().isHeld(member.node()))
                .map(member -> member.id() + " on " + member.host())
                .toList();
        if (!names.isEmpty()) {
            watch.progress()
                    .accept("new: " + Watch.some(names) + ". `stillframe dev` starts them itself. Otherwise copy"
                            + " cluster.toml and each one's folder to its host, and run `stillframe node` there");
        }
        awaitAll(
                "new nodes to start",
                joining.stream()
                        .filter(member -> topology().isApart(member.node()))
                        .toList(),
                node -> !node.isDown());
        List<Member> founders = newGroups.stream()
                .flatMap(group -> config().membersOf(group).stream())
                .toList();
        awaitAll(
                "new nodes to start",
                founders.stream()
                        .filter(member -> joining.contains(config().holderOf(member)))
                        .toList(),
                NodeStatus::isReady);
        found(founders.stream()
                .filter(member -> !joining.contains(config().holderOf(member)))
                .toList());
        announce();
        watch.await(
                "the applications to reach",
                () -> newGroups.stream()
                        .filter(group -> !equip(group))
                        .map(Topology::groupName)
                        .toList());
        awaitAll("new nodes to be ready", joining, NodeStatus::isReady);
        joining.forEach(member -> folder.node(member.node()).noteBegun());
    }

    /** Has running nodes write the first data of their new replicas, which they start when they are told of the epoch. */
    private void found(List<Member> replicas) {
        if (replicas.isEmpty()) {
            return;
        }
        List<Member> holders =
                replicas.stream().map(config()::holderOf).distinct().toList();
        awaitAll("the nodes that will hold the new replicas", holders, node -> !node.isDown());
        // Once the group may have run, a disk that lacks its data must be blank, and not pass for the group's
        // beginning.
        if (admin.status(config().processes()).stream()
                .anyMatch(node -> node.epoch() >= topology().epoch())) {
            return;
        }
        byte[] founding = founding();
        var left = new ArrayList<>(replicas);
        watch.await("the first data of", () -> {
            left.removeIf(replica -> AdminClient.succeeds(() -> admin.found(replica, founding)));
            return left.stream().map(Member::id).toList();
        });
    }

    /** A deployment since its folders were written may have left a new group out. Returns whether it runs what the first does. */
    private boolean equip(int group) {
        NodeStatus source = leaderOf(topology().groupNumbers().getFirst());
        return source != null
                && source.epoch() >= topology().epoch()
                && AdminClient.succeeds(() -> admin.equip(source.member().node(), group));
    }

    private @Nullable NodeStatus leaderOf(int group) {
        return admin.leader(group).map(leader -> admin.status(leader.node())).orElse(null);
    }

    /** A node that is not told hears of it from the first peer that it meets. */
    void announce() {
        // The command may have waited for long since it last asked.
        List<NodeStatus> nodes = admin.survey(config().members());
        ReturnedMachines.requireNone(config(), admin, nodes);
        Rivals.requireNoneUnderEarlierEpochs(config(), admin, nodes);
        Roster roster = config().roster();
        // A replica that leaves a shared node has no address of its own.
        List<Member> leaving = moving(false).stream()
                .filter(member ->
                        config().processes().stream().map(config()::url).noneMatch(config().url(member)::equals))
                .toList();
        if (admin.announceToAll(leaving, roster).size() < leaving.size()) {
            LockSupport.parkNanos(LAST_CALLS.toNanos());
        }
        List<Member> deciding = topology().votersOf(EpochRegister.groupOf(topology())).stream()
                .map(config()::member)
                .toList();
        watch.await("a majority of the first group to take the change", () -> {
            List<String> untold = deciding.stream()
                    .filter(member -> !AdminClient.succeeds(() -> admin.announce(member.node(), roster)))
                    .map(Member::id)
                    .toList();
            return deciding.size() - untold.size() >= topology().majority() ? List.of() : untold;
        });
        admin.announceToAll(config().members(), roster);
    }

    /** Until each of these groups has committed an entry under the file's epoch. */
    void awaitSettled(List<Integer> groups) {
        watch.await("a leader with a majority behind it", () -> {
            List<Integer> settled =
                    admin
                            .status(groups.stream()
                                    .flatMap(group -> config().membersOf(group).stream())
                                    .toList())
                            .stream()
                            .filter(node -> node.settledEpoch() == topology().epoch())
                            .map(node -> topology().groupOf(node.member().node()))
                            .toList();
            return groups.stream()
                    .filter(group -> !settled.contains(group))
                    .map(Topology::groupName)
                    .toList();
        });
    }

    void awaitAll(String what, List<Member> members, Predicate<NodeStatus> test) {
        watch.await(
                what,
                () -> admin.status(members).stream()
                        .filter(test.negate())
                        .map(node -> node.member().id())
                        .toList());
    }

    /** The nodes that the unfinished command adds, or those that it removes. */
    List<Member> moving(boolean joining) {
        return config().changes().moving().stream()
                .filter(node -> topology().hasNode(node) == joining)
                .map(config()::member)
                .toList();
    }

    /** The file's notes once its change is in effect, with an end for the voters and keys that have left. */
    Changes finished() {
        return config().changes()
                .with(FormerSigners.ended(config(), admin, watch))
                .finished();
    }

    void finish(Changes notes) {
        write(config().with(notes));
    }

    private void write(ClusterConfig changed) {
        folder = ClusterFileText.rewrite(folder, changed);
        admin = admin.with(config());
    }

    @Override
    public void close() {
        admin.close();
        lock.close();
    }
}
