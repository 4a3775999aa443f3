package dev.stillframe.core.base.cluster;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Who is where, in one epoch. Immutable. Node and group numbers keep their meaning for ever, so both may have gaps, and
 * nothing can be worked out from a node's number but by asking here.
 */
public final class Topology {
    public static final int NO_GROUP = -1;
    public static final int NO_NODE = -1;
    public static final int MOST_GROUPS = 1_000;
    public static final int MOST_REPLICAS = 15;

    /**
     * Groups that one node leads share each tick's sends and syncs. With more than this its thread would be their bottleneck,
     * so the next node leads the next ones.
     */
    public static final int MOST_LED_TOGETHER = 12;

    private final long epoch;
    private final int foundingGroups;
    private final int replicas;
    private final int voting;
    private final List<Seat> seats;
    private final int[][] nodesByGroup;
    private final List<Integer> groupNumbers;
    private final List<Integer> nodeNumbers;
    private final List<Integer> readers;
    private final List<Integer> processes;
    private final Map<Integer, List<Integer>> heldByNode;
    private final int[] usualLeaders;

    /** A new cluster with no readers. */
    public Topology(int groups, int replicas) {
        this(0, groups, replicas, replicas, seatsOf(groups, replicas));
    }

    /** @throws IllegalArgumentException unless each group has all of its replicas once, or none */
    public Topology(long epoch, int foundingGroups, int replicas, int voting, List<Seat> seats) {
        this.epoch = epoch;
        this.foundingGroups = foundingGroups;
        this.replicas = replicas;
        this.voting = voting;
        this.seats = List.copyOf(seats);
        this.nodeNumbers = numbers(seats.size(), this::hasNode);
        this.readers = numbers(seats.size(), this::isReader);
        this.nodesByGroup = new int[seats.stream().mapToInt(Seat::group).max().orElse(-1) + 1][replicas];
        Arrays.stream(nodesByGroup).forEach(group -> Arrays.fill(group, NO_NODE));
        nodeNumbers.stream().filter(this::isVoter).forEach(this::place);
        this.groupNumbers = numbers(
                groupBound(), group -> Arrays.stream(nodesByGroup[group]).anyMatch(this::hasNode));
        for (int group : groupNumbers) {
            require(Arrays.stream(nodesByGroup[group]).allMatch(this::hasNode), groupName(group) + " lacks a replica");
        }
        require(voting <= replicas, "more replicas vote than there are");
        this.processes = numbers(seats.size(), node -> hasNode(node) && !isHeld(node));
        this.heldByNode = nodeNumbers.stream()
                .filter(this::isHeld)
                .collect(Collectors.groupingBy(this::holderOf, Collectors.toUnmodifiableList()));
        heldByNode.forEach(this::requireMayHold);
        this.usualLeaders = usualLeaders();
    }

    private void requireMayHold(int holder, List<Integer> held) {
        require(
                hasNode(holder) && isShared(holder),
                nodeName(held.getFirst()) + " is held by no shared node of this cluster");
        var groups = new BitSet();
        for (int node : held) {
            require(!isReader(node), nodeName(node) + " cannot be a reader, but " + nodeName(holder) + " can");
            require(
                    !groups.get(groupOf(node)),
                    nodeName(holder) + " holds two replicas of " + groupName(groupOf(node)));
            groups.set(groupOf(node));
        }
    }

    /** Removed groups count too, so that a removal moves no other group's lead. */
    private int[] usualLeaders() {
        int[] usual = new int[groupBound()];
        int[] firstReplicasHeld = new int[seats.size()];
        for (Seat seat : seats) {
            if (seat.hasGroup() && seat.index() == 0) {
                require(seat.holder() < seats.size(), seat.name() + " is held by no node of this cluster");
                usual[seat.group()] =
                        seat.isHeld() ? firstReplicasHeld[seat.holder()]++ / MOST_LED_TOGETHER : seat.group();
            }
        }
        return usual;
    }

    private static List<Seat> seatsOf(int groups, int replicas) {
        List<Seat> seats = new ArrayList<>();
        for (int group = 0; group < groups; group++) {
            for (int replica = 0; replica < replicas; replica++) {
                seats.add(Seat.replica(group, replica));
            }
        }
        return seats;
    }

    private void place(int node) {
        Seat seat = seats.get(node);
        require(seat.index() < replicas, seat.name() + " is beyond the " + replicas + " replicas of its group");
        require(nodesByGroup[seat.group()][seat.index()] == NO_NODE, seat.name() + " is there twice");
        nodesByGroup[seat.group()][seat.index()] = node;
    }

    /** The same epoch, in which these replicas are readers too. */
    public Topology withReaders(List<Integer> nodes) {
        List<Seat> changed = new ArrayList<>(seats);
        nodes.forEach(node -> changed.set(node, seats.get(node).as(Seat.Kind.READER)));
        return new Topology(epoch, foundingGroups, replicas, voting, changed);
    }

    /** The same epoch, with more readers that have no vote. */
    public Topology withReadersApart(int count) {
        List<Seat> changed = new ArrayList<>(seats);
        int first = (int) seats.stream()
                .filter(seat -> !seat.hasGroup() && !seat.isShared())
                .count();
        IntStream.range(first, first + count).mapToObj(Seat::apart).forEach(changed::add);
        return new Topology(epoch, foundingGroups, replicas, voting, changed);
    }

    /**
     * The same epoch, with all replicas on this many new shared nodes. Those form sets of one for each replica number, and the
     * groups take the sets in turn. A replica that is a reader passes the role to its node.
     */
    public Topology onSharedNodes(int count) {
        if (count == 0) {
            return this;
        }
        require(count > 0 && count % replicas == 0, "shared nodes come in sets of " + replicas);
        List<Seat> changed = new ArrayList<>(seats);
        int first = (int) seats.stream().filter(Seat::isShared).count();
        IntStream.range(first, first + count).mapToObj(Seat::shared).forEach(changed::add);
        for (int node : nodeNumbers.stream().filter(this::isVoter).toList()) {
            int holder = nodes() + (groupNumbers.indexOf(groupOf(node)) * replicas + replicaOf(node)) % count;
            changed.set(node, seats.get(node).as(Seat.Kind.PLAIN).heldBy(holder));
            if (isReader(node)) {
                changed.set(holder, changed.get(holder).as(Seat.Kind.READER));
            }
        }
        return new Topology(epoch, foundingGroups, replicas, voting, changed);
    }

    /** Rises by one with each change while the cluster runs. */
    public long epoch() {
        return epoch;
    }

    /** How many groups the cluster began with. Shards that were never moved lie round-robin over these. */
    public int foundingGroups() {
        return foundingGroups;
    }

    /** How many groups there are. Their numbers may have gaps, so to visit them, use {@link #groupNumbers}. */
    public int groupCount() {
        return groupNumbers.size();
    }

    /**
     * One more than the highest number that a group has ever had: the size of an array by group, and the next number to
     * give out. It counts removed groups too. Outside the core, LayeringTest lists who may ask.
     */
    public int groupBound() {
        return nodesByGroup.length;
    }

    public List<Integer> groupNumbers() {
        return groupNumbers;
    }

    public boolean hasGroup(int group) {
        return group >= 0 && group < groupBound() && nodesByGroup[group][0] != NO_NODE;
    }

    /** A group that has been added since this roster was made is unknown to it, and is not removed. */
    public boolean hasRemoved(int group) {
        return group < groupBound() && !hasGroup(group);
    }

    /** The nodes in each group. */
    public int replicas() {
        return replicas;
    }

    /** How many of each group's replicas count toward a majority: the first so many. It is all, but during a resizing. */
    public int voting() {
        return voting;
    }

    public int majority() {
        return voting / 2 + 1;
    }

    /** One more than the highest number that a node has ever had. To visit the nodes, use {@link #nodeNumbers}. */
    public int nodes() {
        return seats.size();
    }

    public List<Integer> nodeNumbers() {
        return nodeNumbers;
    }

    public List<Seat> seats() {
        return seats;
    }

    public boolean hasNode(int node) {
        return node >= 0 && node < seats.size() && seats.get(node).kind() != Seat.Kind.GONE;
    }

    /**
     * Whether to listen to a node that runs under this or another epoch. New nodes start one epoch ahead, and are not heard
     * until that is announced. One that is further ahead shows that this topology was left behind.
     */
    public boolean admits(int node, long itsEpoch) {
        return node >= 0 && (node < nodes() || itsEpoch > epoch + 1);
    }

    /**
     * Whether a replica's disk, last used while groups had this many replicas, must be set aside under this topology. A sole
     * replica takes part in every step of its group's growth. So a disk that missed them is an old copy, and may have led alone.
     */
    public boolean hasOutgrown(int replicasThen) {
        return replicasThen == 1 && voting > 1;
    }

    /** Whether the node is a replica of a group. */
    public boolean isVoter(int node) {
        return hasNode(node) && seats.get(node).hasGroup();
    }

    public boolean isReader(int node) {
        return seats.get(node).kind() == Seat.Kind.READER;
    }

    /** Whether it is a reader, or is held by one, whose cores are for reads. */
    public boolean isOnReader(int node) {
        return isReader(holderOf(node));
    }

    /** Whether it is a node that may hold replicas. */
    public boolean isShared(int node) {
        return seats.get(node).isShared();
    }

    /** Whether it is a replica inside a shared node. */
    public boolean isHeld(int node) {
        return seats.get(node).isHeld();
    }

    /** The process that a seat is in: the shared node that holds it, or else itself. Seats in one process fail together. */
    public int holderOf(int node) {
        Seat seat = seats.get(node);
        return seat.isHeld() ? seat.holder() : node;
    }

    /** The replicas that a node holds, in rising order. Only a shared node has any. */
    public List<Integer> heldBy(int node) {
        return heldByNode.getOrDefault(node, List.of());
    }

    /** The replicas that run in a process: those that it holds, or else itself if it is one. */
    public List<Integer> replicasOn(int node) {
        return isVoter(node) ? List.of(node) : heldBy(node);
    }

    /** Whether a process has replicas, and none of them votes, as during a resizing. */
    public boolean awaitsVotes(int process) {
        List<Integer> its = replicasOn(process);
        return !its.isEmpty() && its.stream().allMatch(seat -> replicaOf(seat) >= voting);
    }

    /** The groups of those. */
    public List<Integer> groupsOn(int node) {
        return replicasOn(node).stream().map(this::groupOf).sorted().toList();
    }

    /** Whether it is a reader with no vote. */
    public boolean isNonVoting(int node) {
        return !seats.get(node).hasGroup() && !isShared(node);
    }

    /** Whether it is a shared node that has neither replicas nor the reader's role, and waits to take another's. */
    public boolean isSpare(int node) {
        return hasNode(node) && isShared(node) && heldBy(node).isEmpty() && !isReader(node);
    }

    public List<Integer> spares() {
        return processes.stream().filter(this::isSpare).toList();
    }

    /** Whether shared nodes hold all replicas. One that a spare has taken over does not change the layout of the rest. */
    public boolean isLayoutShared() {
        return nodeNumbers.stream().filter(this::isVoter).allMatch(this::isHeld);
    }

    public List<Integer> sharedNodes() {
        return processes.stream().filter(this::isShared).toList();
    }

    /** The seats that are processes, with an address and a folder: all but those that are held. */
    public List<Integer> processes() {
        return processes;
    }

    /** Readers of both kinds, in rising order. */
    public List<Integer> readers() {
        return readers;
    }

    /** {@link #NO_NODE} if the group has been removed. A replica number that a resizing has taken away wraps round. */
    public int node(int group, int replica) {
        return nodesByGroup[group][replica < replicas ? replica : replica % replicas];
    }

    /** A group's nodes, by replica number. */
    public List<Integer> nodesOf(int group) {
        return Arrays.stream(nodesByGroup[group]).filter(this::hasNode).boxed().toList();
    }

    /** Those of them that vote, which are the ones to ask. The others are still copying the state, or are leaving. */
    public List<Integer> votersOf(int group) {
        return Arrays.stream(nodesByGroup[group], 0, voting)
                .filter(this::hasNode)
                .boxed()
                .toList();
    }

    /** {@link #NO_GROUP} for a node with no vote. */
    public int groupOf(int node) {
        return seats.get(node).group();
    }

    /** A node with no vote has a replica number too, which only spreads such nodes over the replicas that they ask. */
    public int replicaOf(int node) {
        Seat seat = seats.get(node);
        return seat.hasGroup() ? seat.index() : seat.index() % replicas;
    }

    public boolean areSiblings(int one, int other) {
        return groupOf(one) == groupOf(other) && groupOf(one) != NO_GROUP;
    }

    /** The replica that leads a group whenever it can. It is no reader, unless all that vote are. */
    public int preferredLeader(int group) {
        int usual = (hasGroup(group) ? usualLeaders[group] : group) % replicas % voting;
        for (int step = 0; step < voting && hasGroup(group); step++) {
            if (!isOnReader(node(group, (usual + step) % voting))) {
                return (usual + step) % voting;
            }
        }
        return usual;
    }

    public String nodeName(int node) {
        return seats.get(node).name();
    }

    public static String groupName(int group) {
        return "g" + group;
    }

    public static Topology read(Decoder in) {
        try {
            return new Topology(
                    in.i64(),
                    in.below(MOST_GROUPS + 1),
                    in.below(MOST_REPLICAS + 1),
                    in.below(MOST_REPLICAS + 1),
                    in.list(Seat::read));
        } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
            throw new MalformedException("no cluster has this shape: " + e.getMessage());
        }
    }

    public void write(Encoder out) {
        out.i64(epoch).varint(foundingGroups).varint(replicas).varint(voting).list(seats, Seat::write);
    }

    private static List<Integer> numbers(int below, IntPredicate test) {
        return IntStream.range(0, below).filter(test).boxed().toList();
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new IllegalArgumentException(otherwise);
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Topology that
                && epoch == that.epoch
                && foundingGroups == that.foundingGroups
                && replicas == that.replicas
                && voting == that.voting
                && seats.equals(that.seats);
    }

    @Override
    public int hashCode() {
        return Objects.hash(epoch, replicas, voting, seats.size());
    }

    @Override
    public String toString() {
        return groupNumbers.size() + " groups of " + replicas + " with " + readers.size() + " readers, epoch " + epoch;
    }
}
