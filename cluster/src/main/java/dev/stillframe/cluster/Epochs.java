package dev.stillframe.cluster;

import dev.stillframe.core.across.backup.Founding;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a running cluster from one epoch to the next. The cluster file is written first and says what is under way, and
 * all that follows can be repeated, so a command that is killed can be run again. One at a time holds a folder.
 */
final class Epochs implements AutoCloseable {
    private static final String LOCK = ".change.lock";

    /** For the calls under way at a node that leaves, before its peers stop listening to it. */
    private static final Duration LAST_CALLS = Duration.ofMillis(1_500);

    private final FileChannel lock;
    private final Watch watch;
    private ClusterFolder folder;
    private AdminClient admin;

    Epochs(Path path, Watch watch) {
        this.watch = watch;
        this.lock = lock(ClusterFolder.open(path));
        try {
            this.folder = ClusterFolder.open(path);
            this.admin = new AdminClient(folder);
        } catch (RuntimeException e) {
            unlock();
            throw e;
        }
    }

    private static FileChannel lock(ClusterFolder folder) {
        try {
            var file =
                    FileChannel.open(folder.path().resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (file.tryLock() == null) {
                file.close();
                throw new OverlappingFileLockException();
            }
            return file;
        } catch (OverlappingFileLockException e) {
            throw new ClusterException("another command is changing this cluster. Wait for it, or stop it", e);
        } catch (IOException e) {
            throw ClusterException.of("cannot lock " + folder.path(), e);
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
    List<NodeStatus> requireCurrent() {
        List<NodeStatus> nodes = admin.status();
        if (nodes.stream().allMatch(NodeStatus::isDown)) {
            throw new ClusterException("no node answers, and a cluster can change only while it runs: "
                    + nodes.getFirst().warnings().getFirst());
        }
        if (nodes.stream().anyMatch(node -> node.epoch() > topology().epoch())) {
            throw new ClusterException("this copy of cluster.toml is out of date. Use the one that was last changed");
        }
        if (!config().changes().unfinished().isEmpty()) {
            watch.await("a node to confirm this cluster.toml", () -> {
                NodeStatus witness = witness(admin.status());
                return witness == null || tell(witness.member())
                        ? List.of()
                        : List.of(witness.member().id());
            });
        }
        return nodes;
    }

    /** An old node that has the file's epoch already. It refuses the roster if another copy of the file began that epoch. */
    private @Nullable NodeStatus witness(List<NodeStatus> nodes) {
        List<Member> joining = moving(true);
        return nodes.stream()
                .filter(node -> !node.isDown()
                        && !joining.contains(node.member())
                        && node.epoch() >= topology().epoch())
                .findFirst()
                .orElse(null);
    }

    /** Writes the new nodes' folders, and then the file. The cluster has not heard of it yet. */
    void begin(Topology next, Newcomers where, Changes notes) {
        Topology before = topology();
        List<Integer> moving = IntStream.range(0, next.nodes())
                .filter(node -> before.hasNode(node) != next.hasNode(node))
                .boxed()
                .toList();
        var signingKeys = new HashMap<Integer, byte[]>();
        moving.stream().filter(next::hasNode).forEach(node -> signingKeys.put(node, Keys.newKey()));
        ClusterConfig changed =
                config().with(where.seat(config(), next, signingKeys)).with(notes.moving(moving));
        if (!signingKeys.isEmpty()) {
            writeNodes(new ClusterFolder(folder.path(), changed), signingKeys);
        }
        write(changed);
    }

    /** A new replica of an old group is blank. A new group starts with the applications that the others run. */
    private void writeNodes(ClusterFolder next, Map<Integer, byte[]> signingKeys) {
        var issuer = new Issuer(folder);
        Topology later = next.config().topology();
        Checkpoint first = later.groups() > topology().groups() ? Founding.checkpointOf(founding()) : null;
        signingKeys.forEach((node, key) -> {
            issuer.issue(next.node(node), key);
            if (first != null) {
                next.node(node).format();
                next.node(node).seed(first);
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
        if (!joining.isEmpty()) {
            List<String> names = joining.stream()
                    .map(member -> member.id() + " on " + member.host())
                    .toList();
            watch.progress()
                    .accept("new: " + Watch.some(names) + ". `stillframe dev` starts them itself. Otherwise copy"
                            + " cluster.toml and each one's folder to its host, and run `stillframe node` there");
        }
        awaitAll(
                "new nodes to start",
                joining.stream()
                        .filter(member -> !topology().isVoter(member.node()))
                        .toList(),
                node -> !node.isDown());
        awaitAll(
                "new nodes to start",
                newGroups.stream()
                        .flatMap(group -> config().membersOf(group).stream())
                        .toList(),
                NodeStatus::isReady);
        announce();
        watch.await(
                "the applications to reach",
                () -> newGroups.stream()
                        .filter(group -> !equip(group))
                        .map(Topology::groupName)
                        .toList());
        awaitAll("new nodes to be ready", joining, NodeStatus::isReady);
    }

    /** A deployment since its folders were written has left a new group out. Returns whether it runs what the first does. */
    private boolean equip(int group) {
        NodeStatus source = leaderOf(topology().groupNumbers().getFirst());
        NodeStatus target = leaderOf(group);
        if (source == null || target == null || source.epoch() < topology().epoch()) {
            return false;
        }
        boolean alike = source.json().path("applications").equals(target.json().path("applications"));
        if (!alike) {
            var _ = succeeds(() -> admin.equip(source.member().node(), group));
        }
        return alike;
    }

    private @Nullable NodeStatus leaderOf(int group) {
        return admin.leader(group).map(leader -> admin.status(leader.node())).orElse(null);
    }

    /** A node that is not told hears of it from the first peer that it meets. */
    void announce() {
        Roster roster = config().roster();
        List<Member> leaving = moving(false);
        if (admin.announceToAll(leaving, roster).size() < leaving.size()) {
            LockSupport.parkNanos(LAST_CALLS.toNanos());
        }
        watch.await("the node that takes each change first", this::tellFirst);
        admin.announceToAll(config().members(), roster);
    }

    /**
     * Of two commands that began the same epoch from two copies of the file, the same node refuses the second. No other may
     * stand in for it, since it may be down for only one of the two. Returns its name while it has not been told.
     */
    private List<String> tellFirst() {
        NodeStatus witness = witness(admin.status());
        List<Member> joining = moving(true);
        Member first = witness != null
                ? witness.member()
                : config().members().stream()
                        .filter(member -> !joining.contains(member))
                        .findFirst()
                        .orElseThrow();
        return tell(first) ? List.of() : List.of(first.id());
    }

    private boolean tell(Member member) {
        return succeeds(() -> admin.announce(member.node(), config().roster()));
    }

    /** False if it is worth another try. */
    private static boolean succeeds(Runnable call) {
        try {
            call.run();
            return true;
        } catch (ClusterException e) {
            if (AdminClient.isLasting(e)) {
                throw e;
            }
            return false;
        }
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

    void finish(Changes notes) {
        write(config().with(notes.doing("").moving(List.of())));
    }

    private void write(ClusterConfig changed) {
        folder = ClusterFileText.rewrite(folder, changed);
        admin = admin.with(config());
    }

    @Override
    public void close() {
        admin.close();
        unlock();
    }

    private void unlock() {
        try {
            lock.close();
        } catch (IOException e) {
            throw ClusterException.of("cannot unlock the cluster's folder", e);
        }
    }
}
