package dev.stillframe.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Changes a running cluster's readers, groups and replicas. Each method returns when its change is in effect.
 * Called again after a failure, it finishes that change and makes no second one.
 */
public final class Growth implements AutoCloseable {
    static final String ADD_GROUPS = "group add";
    private static final String ADD_READERS = "reader add";
    private static final String RESIZE = "replicas ";
    private static final int MOST_READERS_AT_ONCE = 100;

    private final Epochs epochs;
    private final Watch watch;

    public Growth(Path cluster, Watch watch) {
        this.epochs = new Epochs(cluster, watch);
        this.watch = watch;
    }

    public ClusterConfig config() {
        return epochs.config();
    }

    /** Returns the new nodes, which have no vote. */
    public List<Member> addReaders(int count, Newcomers where) {
        ClusterPlan.within("the number of new readers", count, 1, MOST_READERS_AT_ONCE);
        return change(ADD_READERS, where, () -> NextEpoch.addReadersApart(topology(), count));
    }

    public void makeReader(String id) {
        change("reader add " + id, Newcomers.BESIDE_THE_REST, () -> {
            int node = config().process(id).node();
            require(!topology().isReader(node), id + " is a reader already");
            return NextEpoch.setReader(topology(), node, true);
        });
    }

    /** The reader that a removal without a name means: the one that it began with, or else the newest. */
    public String lastReader() {
        String unfinished = config().changes().unfinished();
        if (unfinished.startsWith("reader remove ")) {
            return unfinished.substring(unfinished.lastIndexOf(' ') + 1);
        }
        require(!config().readers().isEmpty(), "this cluster has no readers");
        List<Member> apart = config().readers().stream()
                .filter(reader -> topology().isApart(reader.node()))
                .toList();
        return (apart.isEmpty() ? config().readers() : apart).getLast().id();
    }

    /** A replica only loses the role. */
    public void removeReader(String id) {
        change("reader remove " + id, Newcomers.BESIDE_THE_REST, () -> {
            int node = config().process(id).node();
            require(topology().isReader(node), id + " is no reader");
            return NextEpoch.setReader(topology(), node, false);
        });
    }

    /** Returns the new replicas and nodes. Their groups hold no shard yet. Shared nodes take them in, unless hosts are given. */
    public List<Member> addGroups(int count, Newcomers where) {
        return change(ADD_GROUPS, where, () -> {
            ClusterPlan.within(
                    "the number of new groups",
                    count,
                    1,
                    Topology.MOST_GROUPS - topology().groupBound());
            return where.areBesideTheRest()
                    ? NextEpoch.addGroups(topology(), count)
                    : NextEpoch.addGroupsOnNewNodes(topology(), count);
        });
    }

    /** Refuses unless the group holds no shard, not even of a service that was removed. */
    public void removeGroup(String name, boolean dropMessages) {
        change("group remove " + name, Newcomers.BESIDE_THE_REST, () -> {
            int group = config().group(name);
            require(topology().groupNumbers().size() > 1, name + " is the only group");
            List<NodeStatus> nodes = epochs.admin().status();
            require(
                    nodes.stream().anyMatch(node -> node.isReady() || node.leadsApart()),
                    "no node is ready to say what " + name + " holds");
            List<Integer> silent = topology().groupNumbers().stream()
                    .filter(each -> cannotBeAsked(each, nodes))
                    .sorted(Comparator.comparing(each -> each != group))
                    .toList();
            if (silent.contains(group)) {
                // The other silent groups stay, with their messages.
                writeOff(silent, nodes, each -> dropMessages || each != group);
            } else {
                watch.await(
                        name + " to retire",
                        () -> ask(group, "/v1/admin/retire?epoch=" + topology().epoch()));
            }
            return NextEpoch.removeGroup(topology(), group);
        });
    }

    /** The others may not know of a group that is still being added. */
    private boolean cannotBeAsked(int group, List<NodeStatus> nodes) {
        return isJoining(group)
                || nodes.stream()
                        .allMatch(node -> node.isDown()
                                || topology().groupOf(node.member().node()) != group);
    }

    private boolean isJoining(int group) {
        return epochs.moving(true).containsAll(config().membersOf(group));
    }

    /** The rest vouch for all silent groups, since one of those may have passed a shard on to another. */
    private void writeOff(List<Integer> silent, List<NodeStatus> nodes, IntPredicate mayKeepMessages) {
        for (int group : silent) {
            List<String> shards = nodes.stream()
                    .filter(node ->
                            !silent.contains(topology().groupOf(node.member().node())) && node.isLeader())
                    .flatMap(node -> node.shardsOf(group).stream())
                    .distinct()
                    .toList();
            require(
                    shards.isEmpty(),
                    Topology.groupName(group) + " holds " + Watch.some(shards) + ". Start it, and move them");
        }
        List<Integer> rest = topology().groupNumbers().stream()
                .filter(group -> !silent.contains(group))
                .toList();
        require(!rest.isEmpty(), "no group answers");
        // With no epoch they only answer, so a refusal leaves no group marked.
        askToWriteOff(silent, rest, mayKeepMessages, "");
        askToWriteOff(silent, rest, mayKeepMessages, "&epoch=" + topology().epoch());
    }

    private void askToWriteOff(List<Integer> silent, List<Integer> rest, IntPredicate mayKeepMessages, String query) {
        for (int group : silent) {
            String path = "/v1/admin/write-off?silent=" + group + query
                    + (mayKeepMessages.test(group) ? "&drop_messages=1" : "");
            watch.await(
                    "the other groups to do without " + Topology.groupName(group),
                    () -> rest.stream()
                            .flatMap(other -> ask(other, path).stream())
                            .toList());
        }
    }

    /** Returns what a group's leader says that it still waits for. */
    private List<String> ask(int group, String path) {
        AdminClient admin = epochs.admin();
        List<Member> known = config().members().stream()
                .filter(member -> !epochs.moving(true).contains(member))
                .toList();
        try {
            // No node may be ready while a group is apart, and that may be waiting for the one to be removed.
            Member through = admin.leader(group)
                    .filter(leader -> admin.status(leader.node()).leadsApart())
                    .orElseGet(() -> admin.anyReady(known));
            return admin.tellLeader(through.node(), group, path, "")
                    .path("waiting")
                    .valueStream()
                    .map(JsonNode::asText)
                    .toList();
        } catch (ClusterException e) {
            require(!AdminClient.isLasting(e), ClusterException.reason(e));
            return List.of(ClusterException.reason(e));
        }
    }

    /** Takes every group to this many replicas, from wherever an earlier try has left them. */
    public void resize(int wanted, Newcomers where) {
        ClusterPlan.within("replicas", wanted, 1, Topology.MOST_REPLICAS);
        String command = RESIZE + wanted;
        epochs.requireCurrent(command);
        requireFinished(config().changes().unfinished().startsWith(RESIZE), command);
        GrowthLimit.require(config(), wanted);
        if (!where.allowSameHost()) {
            ChangePlan.of(config(), where).requireSafeResize(wanted);
        }
        awaitNextVoters();
        resume(command);
        if (wanted / 2 + 1 < topology().majority()) {
            FormerSigners.awaitReadsUnderWay(config(), epochs.admin(), watch);
        }
        while (!NextEpoch.hasSize(topology(), wanted)) {
            Topology next = NextEpoch.resize(topology(), wanted);
            Changes notes = config().changes().doing(command).from(topology());
            if (next.voting() != topology().voting()) {
                epochs.awaitAll("the replicas that will vote to be ready", voters(next), NodeStatus::isReady);
                watch.progress().accept(next.voting() + " replicas of each group vote from now on");
            }
            epochs.awaitSettled(topology().groupNumbers());
            epochs.begin(next, where, notes);
            awaitNextVoters();
            epochs.carryOut();
        }
        epochs.awaitSettled(topology().groupNumbers());
        epochs.finish(epochs.finished());
    }

    /** Moves every replica to a new node, as far as this layout needs that. {@code nodes} is null for the usual number. */
    public void changeLayout(NodeLayout layout, @Nullable Integer nodes, Newcomers where) {
        var change = LayoutChange.of(epochs, watch, layout, nodes, where);
        boolean begun = config().changes().unfinished().startsWith(LayoutChange.COMMAND);
        if (begun) {
            // After a power cut the groups need the new nodes for an election, and hear them only once they are told.
            epochs.admin().announceToAll(config().processes(), config().roster());
        }
        epochs.requireCurrent(change.command());
        requireFinished(begun, change.command());
        resume(change.command());
        change.run();
    }

    /** If the file's epoch changes the votes, and no node runs under it yet, it is held back while that could stop a group. */
    private void awaitNextVoters() {
        String unfinished = config().changes().unfinished();
        boolean takesAVote = unfinished.startsWith(RESIZE)
                && Integer.parseInt(unfinished.substring(RESIZE.length()))
                        <= topology().voting()
                && topology().voting() < topology().replicas();
        Topology from = config().changes().from();
        boolean changesVotes =
                from == null ? takesAVote : from.voting() != topology().voting();
        if (changesVotes
                && epochs.admin().status().stream()
                        .noneMatch(node -> node.epoch() == topology().epoch())) {
            epochs.awaitAll("the replicas that will vote to be ready", voters(topology()), NodeStatus::isReady);
        }
    }

    private List<Member> voters(Topology next) {
        return config().members().stream()
                .filter(member -> next.isVoter(member.node()) && next.replicaOf(member.node()) < next.voting())
                .toList();
    }

    private List<Member> change(String command, Newcomers where, Supplier<Topology> step) {
        epochs.requireCurrent(command);
        requireFinished(undoesTheUnfinished(command), command);
        if (!resume(command)) {
            // A removal undoes only its own part of an addition. The rest has yet to be started.
            epochs.begin(step.get(), where, config().changes().doing(command), epochs.moving(true));
            carryOut(command);
        }
        List<Member> joined = epochs.moving(true);
        Changes notes = epochs.finished();
        if (isRemoval(command) && !joined.isEmpty()) {
            notes = notes.doing(topology().isApart(joined.getFirst().node()) ? ADD_READERS : ADD_GROUPS)
                    .moving(joined.stream().map(Member::node).toList());
        }
        epochs.finish(notes);
        return joined;
    }

    /** Any other change would build on an epoch whose new nodes may never have run. */
    private boolean undoesTheUnfinished(String command) {
        String unfinished = config().changes().unfinished();
        Stream<String> opposites = switch (unfinished) {
            case ADD_GROUPS ->
                topology().groupNumbers().stream()
                        .filter(this::isJoining)
                        .map(group -> "group remove " + Topology.groupName(group));
            case ADD_READERS -> epochs.moving(true).stream().map(reader -> "reader remove " + reader.id());
            default -> Stream.of(unfinished.replace(" add ", " remove "));
        };
        return opposites.anyMatch(command::equals);
    }

    private static boolean isRemoval(String command) {
        return command.contains(" remove ");
    }

    private void carryOut(String command) {
        if (isRemoval(command)) {
            epochs.announce();
        } else {
            epochs.carryOut();
        }
    }

    /**
     * Finishes what this command began earlier, and returns whether there was any. Another command may be undoing that,
     * so it does not wait for nodes that may never start.
     */
    private boolean resume(String command) {
        String unfinished = config().changes().unfinished();
        if (unfinished.equals(command)) {
            watch.progress().accept("going on with the `" + command + "` that was begun earlier");
            carryOut(command);
        } else if (command.startsWith(RESIZE) || command.startsWith(LayoutChange.COMMAND)) {
            epochs.announce();
        } else if (!unfinished.isEmpty()
                && epochs.admin().status(epochs.moving(true)).stream().noneMatch(NodeStatus::isDown)) {
            epochs.carryOut();
        }
        return unfinished.equals(command);
    }

    private void requireFinished(boolean mayUndo, String command) {
        String unfinished = config().changes().unfinished();
        require(
                mayUndo || unfinished.isEmpty() || unfinished.equals(command),
                "`stillframe " + unfinished + "` has not finished. Run it again first");
    }

    private Topology topology() {
        return epochs.topology();
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new ClusterException(otherwise);
        }
    }

    @Override
    public void close() {
        epochs.close();
    }
}
