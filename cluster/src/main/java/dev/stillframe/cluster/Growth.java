package dev.stillframe.cluster;

import dev.stillframe.core.across.change.Enrolment;
import dev.stillframe.core.across.change.Goal;
import dev.stillframe.core.across.change.Wish;
import dev.stillframe.core.base.cluster.Mending;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.NodeSets;
import dev.stillframe.core.base.cluster.Place;
import dev.stillframe.core.base.cluster.ReaderChoice;
import dev.stillframe.core.base.cluster.Sharing;
import dev.stillframe.core.base.cluster.Spread;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Transition;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Changes a running cluster's readers, groups, replicas and layout. Each method checks what the operator asks for, wishes for it, and
 * returns when that is in effect. Called again after a failure, it follows the same change and makes no second one.
 */
public final class Growth implements AutoCloseable {
    private static final String REMOVE_READER = "reader remove ";
    private static final String SHARED_LAYOUT = "layout shared --nodes ";
    private static final String SPREAD = "spread";
    private static final int MOST_READERS_AT_ONCE = 100;

    private record Plan(Goal goal, WishRun run, Newcomers where) implements WishRun.Plan {
        @Override
        public Sharing allowed() {
            return where.allowed();
        }

        @Override
        public Enrolment enrol(Topology next) {
            return run.newMachines().enrol(next, where);
        }
    }

    private final WishRun run;
    private final Path cluster;
    private final Watch watch;

    public Growth(Path cluster, Watch watch) {
        this.run = new WishRun(cluster, watch);
        this.cluster = cluster;
        this.watch = watch;
    }

    public ClusterConfig config() {
        return run.config();
    }

    /** Returns the new nodes, which have no vote. */
    public List<Member> addReaders(int count, Newcomers where) {
        ClusterPlan.within("the number of new readers", count, 1, MOST_READERS_AT_ONCE);
        return add(
                Wish.ADD_READERS, count, where, () -> new Goal.OneEpoch(NextEpoch.addReadersApart(topology(), count)));
    }

    public void makeReader(String id) {
        wish("reader add " + id, Newcomers.BESIDE_THE_REST, () -> {
            int node = config().process(id).node();
            require(!topology().isReader(node), id + " is a reader already");
            return new Goal.OneEpoch(NextEpoch.setReader(topology(), node, true));
        });
    }

    /** The reader that a removal without a name means: the one that it began with, or else the newest. */
    public String lastReader() {
        if (run.unfinished().startsWith(REMOVE_READER)) {
            return run.unfinished().substring(REMOVE_READER.length());
        }
        require(!config().readers().isEmpty(), "this cluster has no readers");
        List<Member> apart = config().readers().stream()
                .filter(reader -> topology().isNonVoting(reader.node()))
                .toList();
        return (apart.isEmpty() ? config().readers() : apart).getLast().id();
    }

    /** A replica only loses the role. */
    public void removeReader(String id, Sharing allowed) {
        wish(REMOVE_READER + id, Newcomers.none(allowed), () -> {
            int node = config().process(id).node();
            require(topology().isReader(node), id + " is no reader");
            return new Goal.OneEpoch(NextEpoch.setReader(topology(), node, false));
        });
    }

    /** Returns the new nodes, which hold nothing until another is lost. */
    public List<Member> addSpares(int count, Newcomers where) {
        ClusterPlan.within("the number of new spares", count, 1, MOST_READERS_AT_ONCE);
        return add(Wish.ADD_SPARES, count, where, () -> new Goal.OneEpoch(NextEpoch.addSpares(topology(), count)));
    }

    public void removeSpare(String id) {
        wish("spare remove " + id, Newcomers.BESIDE_THE_REST, () -> {
            int node = config().process(id).node();
            require(topology().isSpare(node), id + " is no spare");
            return new Goal.OneEpoch(NextEpoch.removeSpare(topology(), node));
        });
    }

    /** Begins or ends a maintenance hold. */
    public void holdRepairs(boolean held) {
        run.holdRepairs(held);
    }

    /** Moves nodes, and adds a reader, until the cluster keeps the rule for zones. Returns a line for each thing that it did. */
    public List<String> spread(Newcomers anywhere) {
        if (List.of(SPREAD, Wish.ADD_SPARES).contains(run.unfinished())) {
            wish(run.unfinished(), anywhere, Goal.None::new);
        }
        require(
                config().roster().spread().hasZones(),
                "the rule for zones needs three zones and three replicas. Label the nodes with `stillframe apply`, or add a spare in a third zone");
        Newcomers where = anywhere.fixedFor(config());
        var done = new ArrayList<String>();
        while (!config().roster().spread().crowdedGroups().isEmpty()) {
            Spread now = config().roster().spread();
            Mending.Move move = Mending.next(now, where.addresses(config()))
                    .orElseThrow(() -> new ClusterException(now.breaches().getFirst()
                            + ", and no move to one of these hosts would mend that. " + Newcomers.MORE_HOSTS));
            int spare = topology().spares().stream()
                    .filter(each -> now.placeOf(each).equals(move.to()))
                    .findFirst()
                    .orElseGet(() -> addSpares(1, where.on(List.of(move.to())))
                            .getFirst()
                            .node());
            wish(SPREAD, where, () -> new Goal.Handover(move.process(), spare, false));
            done.add(topology().nodeName(spare) + " on " + move.to() + " has taken the place of "
                    + topology().nodeName(move.process()));
        }
        config().roster().spread().zoneOfAllReaders().ifPresent(zone -> done.add(addReaderOutside(zone, where)));
        return done;
    }

    /** It is of the kind that the cluster has. */
    private String addReaderOutside(String zone, Newcomers where) {
        Spread now = config().roster().spread();
        if (topology().readers().stream().noneMatch(topology()::isNonVoting)) {
            Topology next = ReaderChoice.addFollowers(now, 1);
            if (now.under(next).zoneOfAllReaders().isEmpty()) {
                String id = next.nodeName(next.readers().stream()
                        .filter(node -> !topology().isReader(node))
                        .findAny()
                        .orElseThrow());
                makeReader(id);
                return id + " is a reader. Restart it when it suits you, to give it a reader's threads and memory";
            }
        }
        List<Place> outside = where.addresses(config()).stream()
                .filter(host -> !zone.equals(host.zone()))
                .toList();
        require(!outside.isEmpty(), "the zone " + zone + " holds all readers. Name a host in another with --hosts");
        return addReaders(1, where.on(outside)).getFirst().id() + " is a new reader";
    }

    /** Returns the new replicas and nodes. Their groups hold no shard yet. Shared nodes take them in, unless hosts are given. */
    public List<Member> addGroups(int count, Newcomers where) {
        return add(Wish.ADD_GROUPS, count, where, () -> {
            requireAllToVote();
            ClusterPlan.within(
                    "the number of new groups",
                    count,
                    1,
                    Topology.MOST_GROUPS - topology().groupBound());
            return new Goal.OneEpoch(
                    where.areBesideTheRest()
                            ? NextEpoch.addGroups(topology(), count)
                            : NextEpoch.addGroupsOnNewNodes(topology(), count));
        });
    }

    /** Refuses unless the group holds no shard, not even of a service that was removed. */
    public void removeGroup(String name, boolean dropMessages, Sharing allowed) {
        wish("group remove " + name, Newcomers.none(allowed), () -> {
            int group = config().group(name);
            require(topology().groupNumbers().size() > 1, name + " is the only group");
            return new Goal.WithoutGroup(group, dropMessages);
        });
    }

    /** Takes every group to this many replicas, from wherever an earlier wish has left them. */
    public void resize(int wanted, Newcomers where) {
        ClusterPlan.within("replicas", wanted, 1, Topology.MOST_REPLICAS);
        wish("replicas " + wanted, where, () -> {
            GrowthLimit.require(config(), wanted);
            ChangePlan.of(config(), where).requireSafeResize(wanted);
            return new Goal.Size(wanted);
        });
    }

    /** Moves every replica to a new node, as far as this layout needs that. {@code nodes} is null for the usual number. */
    public void changeLayout(NodeLayout layout, @Nullable Integer nodes, Newcomers anywhere) {
        // The usual number of nodes depends on the hosts, which an unfinished change has altered. So that one's number
        // stands.
        boolean resumes =
                nodes == null && layout == NodeLayout.SHARED && run.unfinished().startsWith(SHARED_LAYOUT);
        Newcomers where = anywhere.fixedFor(config());
        int count = NodeLayout.sharedNodes(
                layout,
                resumes ? Integer.valueOf(run.unfinished().substring(SHARED_LAYOUT.length())) : nodes,
                topology(),
                where.hosts());
        String command = count == 0 ? "layout separate" : SHARED_LAYOUT + count;
        int sets = count / topology().replicas();
        wish(command, where, () -> new Goal.Layout(sets, nextToMove(command, sets, where)));
    }

    private int nextToMove(String command, int sets, Newcomers where) {
        List<Integer> left = new NodeSets(topology()).misplaced(sets);
        if (left.isEmpty()) {
            return 0;
        }
        requireAllToVote();
        require(
                topology().majority() < topology().replicas(),
                "nothing was changed. A group of " + topology().replicas()
                        + " cannot do without a replica while that moves."
                        + GrowthLimit.stepsToANewCluster(config(), "--" + command));
        // If some are down, as after an interruption, it is their turn.
        Stream<Integer> unready = run.admin().status(config().voters()).stream()
                .filter(replica -> !replica.isReady())
                .map(replica -> topology().replicaOf(replica.member().node()));
        List<Integer> inTurn = Stream.concat(unready.filter(left::contains).sorted(), left.stream())
                .distinct()
                .toList();
        return ChangePlan.of(config(), where).requireFirstToMove(inTurn, sets);
    }

    /** Gives the cluster the readers, addresses, zones and client keys of an edited copy of its file. Returns a line for each difference. */
    public List<String> apply(Path file, Sharing allowed) {
        var edit = new FileEdit(ClusterFile.read(file), config(), run.rosterOfController());
        List<String> differences = edit.differences();
        var keys = new KeyEdit(
                edit.edited().keyFile(),
                Refresh.askAll(config(), run.admin()).requireAny(run.admin()).keys());
        List<String> ofKeys = keys.differences();
        if (!differences.isEmpty()) {
            run.fulfilAnew("apply", () -> edit.plan(run.admin(), allowed));
        }
        if (!ofKeys.isEmpty()) {
            keys.apply(ClusterFolder.open(cluster), watch); // Last, since it may end the command's own key.
        }
        return Stream.concat(differences.stream(), ofKeys.stream()).toList();
    }

    private List<Member> wish(String command, Newcomers where, Supplier<Goal> goal) {
        return run.fulfil(command, _ -> true, () -> new Plan(goal.get(), run, where));
    }

    /** The name of such a command says neither how many it adds, nor where. */
    private List<Member> add(String command, int count, Newcomers where, Supplier<Goal> goal) {
        return run.fulfil(
                command, earlier -> adds(earlier, count, where, config()), () -> new Plan(goal.get(), run, where));
    }

    /** Whether a wish brings so many to those hosts, and they still are what it made them. What is left of one that was partly undone has no count. */
    static boolean adds(Wish wish, int count, Newcomers where, ClusterConfig config) {
        Topology now = config.topology();
        if (!(wish.goal() instanceof Goal.OneEpoch(Topology wanted))) {
            return where.hosts().isEmpty()
                    || where.couldBe(config.changes().moving().stream()
                            .map(config::member)
                            .toList());
        }
        var step = new Transition(wish.from(), wanted);
        List<Integer> processes = step.newProcesses();
        return (step.newGroups().isEmpty() ? processes : step.newGroups()).size() == count
                && processes.stream().allMatch(node -> now.hasNode(node) && now.isSpare(node) == wanted.isSpare(node))
                && where.couldBe(processes.stream().map(config::member).toList());
    }

    /** A repair may have ended a resizing half way. */
    private void requireAllToVote() {
        require(
                topology().voting() == topology().replicas(),
                "only " + topology().voting() + " of each group's " + topology().replicas()
                        + " replicas vote. First finish or undo that with `stillframe replicas`");
    }

    private Topology topology() {
        return config().topology();
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new ClusterException(otherwise);
        }
    }

    @Override
    public void close() {
        run.close();
    }
}
