package dev.stillframe.core.base.cluster;

import dev.stillframe.core.base.cluster.Seat.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The steps by which a running cluster's topology changes. Each gives the next epoch, which may begin only once the
 * present one has settled: see cluster/README.md. A name that comes back gets its old number again.
 */
public final class NextEpoch {
    private final Topology now;
    private final List<Seat> seats;
    private int replicas;
    private int voting;

    private NextEpoch(Topology now) {
        this.now = now;
        this.seats = new ArrayList<>(now.seats());
        this.replicas = now.replicas();
        this.voting = now.voting();
    }

    /** On shared nodes, each joins the set that has the fewest groups. */
    public static Topology addGroups(Topology now, int count) {
        if (!now.isLayoutShared()) {
            return addGroupsOnNewNodes(now, count);
        }
        var next = new NextEpoch(now);
        List<List<Integer>> sets = new NodeSets(now)
                .sets().stream().<List<Integer>>map(ArrayList::new).toList();
        for (int group : next.newGroups(count)) {
            List<Integer> set = Collections.min(sets, Comparator.comparingInt(List::size));
            now.nodesOf(set.getFirst())
                    .forEach(model -> next.take(Seat.replica(group, now.replicaOf(model))
                            .heldBy(now.seats().get(model).holder())));
            set.add(group);
        }
        return next.build();
    }

    /** In a cluster with shared nodes, they form one new set. */
    public static Topology addGroupsOnNewNodes(Topology now, int count) {
        var next = new NextEpoch(now);
        next.fill(next.newGroups(count), 0);
        return next.build();
    }

    /**
     * Moves one replica of every group to new nodes, for a layout with this many sets of shared nodes, or with none. A reader that
     * leaves passes the role to a node that takes one of its replicas.
     */
    public static Topology move(Topology now, int replica, int sets) {
        var next = new NextEpoch(now);
        for (List<Integer> groups : new NodeSets(now).division(sets)) {
            int holder = sets == 0 ? Seat.ALONE : next.newSharedNode();
            groups.forEach(group -> next.seats.set(
                    now.node(group, replica), Seat.replica(group, replica).heldBy(holder)));
        }
        for (int reader : now.readers()) {
            now.replicasOn(reader).stream()
                    .filter(node -> now.replicaOf(node) == replica)
                    .findFirst()
                    .ifPresent(next::makeReaderAround);
        }
        return next.build();
    }

    public static Topology removeGroup(Topology now, int group) {
        var next = new NextEpoch(now);
        now.nodesOf(group).forEach(node -> next.set(node, Kind.GONE));
        return next.build();
    }

    public static Topology addReadersApart(Topology now, int count) {
        var next = new NextEpoch(now);
        for (int index = 0, added = 0; added < count; index++) {
            added += next.take(Seat.apart(index)) ? 1 : 0;
        }
        return next.build();
    }

    public static Topology addSpares(Topology now, int count) {
        var next = new NextEpoch(now);
        IntStream.range(0, count).forEach(_ -> next.newSharedNode());
        return next.build();
    }

    public static Topology removeSpare(Topology now, int spare) {
        return remove(now, List.of(spare));
    }

    /** Takes away spares, or readers with no vote. */
    public static Topology remove(Topology now, List<Integer> nodes) {
        var next = new NextEpoch(now);
        nodes.forEach(node -> next.set(node, Kind.GONE));
        return next.build();
    }

    /** Changes nothing but, perhaps, how many replicas vote. */
    public static Topology withVotes(Topology now, int voting) {
        var next = new NextEpoch(now);
        next.voting = voting;
        return next.build();
    }

    /** Gives a spare the replicas and the role of a process, which leaves. */
    public static Topology handOver(Topology now, int process, int spare) {
        var next = new NextEpoch(now);
        next.set(process, Kind.GONE);
        next.set(spare, now.isReader(process) ? Kind.READER : Kind.PLAIN);
        for (int replica : now.replicasOn(process)) {
            next.seats.set(replica, now.seats().get(replica).as(Kind.PLAIN).heldBy(spare));
        }
        return next.build();
    }

    /** A replica gains or loses the role, and a reader with no vote that loses it leaves. */
    public static Topology setReader(Topology now, int node, boolean reader) {
        var next = new NextEpoch(now);
        next.set(node, reader ? Kind.READER : now.replicasOn(node).isEmpty() ? Kind.GONE : Kind.PLAIN);
        return next.build();
    }

    /**
     * The most replicas that groups may ever have once they have had this many votes. Old copies of those disks cannot tell
     * themselves from a group that has lost its power, and serve. So they must never be a minority, which may be damaged.
     */
    public static int mostReplicasAfter(int voting) {
        return voting == 1 ? 1 : 2 * voting;
    }

    public static boolean hasSize(Topology now, int wanted) {
        return now.replicas() == wanted && now.voting() == wanted;
    }

    /**
     * One step toward groups of another size. Replicas come and go without a vote, and votes change by one at a time,
     * so that the majorities of two epochs in a row always share a replica.
     */
    public static Topology resize(Topology now, int wanted) {
        var next = new NextEpoch(now);
        if (now.replicas() < wanted) {
            next.replicas = wanted;
            new NodeSets(now).sets().forEach(groups -> next.fill(groups, now.replicas()));
        } else if (now.voting() != wanted) {
            next.voting += Integer.signum(wanted - now.voting());
        } else {
            next.replicas = wanted;
            now.groupNumbers().forEach(next::trim);
        }
        return next.build();
    }

    private List<Integer> newGroups(int count) {
        return IntStream.range(now.groupBound(), now.groupBound() + count)
                .boxed()
                .toList();
    }

    /** Gives these groups their replicas from a number on. If the cluster has shared nodes, they share new ones. */
    private void fill(List<Integer> groups, int firstReplica) {
        int[] holders = new int[replicas];
        for (int replica = firstReplica; replica < replicas; replica++) {
            holders[replica] = now.isLayoutShared() ? newSharedNode() : Seat.ALONE;
        }
        for (int group : groups) {
            for (int replica = firstReplica; replica < replicas; replica++) {
                take(Seat.replica(group, replica).heldBy(holders[replica]));
            }
        }
    }

    /** Its name is never used again, since an old folder of that name would hold other replicas. */
    private int newSharedNode() {
        seats.add(Seat.shared((int) seats.stream().filter(Seat::isShared).count()));
        return seats.size() - 1;
    }

    private void makeReaderAround(int replica) {
        set(seats.get(replica).isHeld() ? seats.get(replica).holder() : replica, Kind.READER);
    }

    /** A reader among those that leave passes the role to a follower that stays. */
    private void trim(int group) {
        List<Integer> nodes = now.nodesOf(group);
        for (int node : nodes.subList(replicas, nodes.size())) {
            set(node, Kind.GONE);
            if (now.isOnReader(node)
                    && replicas > 1
                    && now.groupsOn(now.holderOf(node)).getFirst() == group) {
                makeReaderAround(nodes.get(replicas - (now.preferredLeader(group) == replicas - 1 ? 2 : 1)));
            }
        }
    }

    /** Returns false if a node has that seat already. */
    private boolean take(Seat wanted) {
        for (int node = 0; node < seats.size(); node++) {
            Seat seat = seats.get(node);
            if (seat.group() == wanted.group() && seat.index() == wanted.index() && !seat.isShared()) {
                seats.set(node, seat.kind() == Kind.GONE ? wanted : seat);
                return seat.kind() == Kind.GONE;
            }
        }
        return seats.add(wanted);
    }

    private void set(int node, Kind kind) {
        Seat seat = seats.get(node).as(kind);
        seats.set(node, kind == Kind.GONE && seat.isHeld() ? seat.heldBy(Seat.ALONE) : seat);
    }

    /** A shared node leaves with its last replica. */
    private Topology build() {
        Set<Integer> holders = seats.stream().map(Seat::holder).collect(Collectors.toSet());
        now.sharedNodes().stream()
                .filter(node -> !now.heldBy(node).isEmpty() && !holders.contains(node))
                .forEach(node -> set(node, Kind.GONE));
        return new Topology(now.epoch() + 1, now.foundingGroups(), replicas, voting, seats);
    }
}
