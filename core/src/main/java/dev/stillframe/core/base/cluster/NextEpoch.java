package dev.stillframe.core.base.cluster;

import dev.stillframe.core.base.cluster.Seat.Kind;
import java.util.ArrayList;
import java.util.List;

/**
 * The steps by which a running cluster's topology changes. Each gives the next epoch, which may begin only once the
 * present one has settled: see docs/growing.md. A name that comes back gets its old number again.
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

    public static Topology addGroups(Topology now, int count) {
        var next = new NextEpoch(now);
        for (int group = now.groupBound(); group < now.groupBound() + count; group++) {
            next.fill(group);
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

    /** A replica gains or loses the role, and a reader with no vote that loses it leaves. */
    public static Topology setReader(Topology now, int node, boolean reader) {
        var next = new NextEpoch(now);
        next.set(node, reader ? Kind.READER : now.isVoter(node) ? Kind.PLAIN : Kind.GONE);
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
            now.groupNumbers().forEach(next::fill);
        } else if (now.voting() != wanted) {
            next.voting += Integer.signum(wanted - now.voting());
        } else {
            next.replicas = wanted;
            now.groupNumbers().forEach(next::trim);
        }
        return next.build();
    }

    private void fill(int group) {
        for (int replica = 0; replica < replicas; replica++) {
            take(Seat.replica(group, replica));
        }
    }

    /** A reader among those that leave passes the role to a follower that stays. */
    private void trim(int group) {
        List<Integer> nodes = now.nodesOf(group);
        for (int node : nodes.subList(replicas, nodes.size())) {
            set(node, Kind.GONE);
            if (now.isReader(node) && replicas > 1) {
                set(nodes.get(replicas - (now.preferredLeader(group) == replicas - 1 ? 2 : 1)), Kind.READER);
            }
        }
    }

    /** Returns false if a node has that seat already. */
    private boolean take(Seat wanted) {
        for (int node = 0; node < seats.size(); node++) {
            Seat seat = seats.get(node);
            if (seat.group() == wanted.group() && seat.index() == wanted.index()) {
                seats.set(node, seat.kind() == Kind.GONE ? wanted : seat);
                return seat.kind() == Kind.GONE;
            }
        }
        return seats.add(wanted);
    }

    private void set(int node, Kind kind) {
        seats.set(node, seats.get(node).as(kind));
    }

    private Topology build() {
        return new Topology(now.epoch() + 1, now.foundingGroups(), replicas, voting, seats);
    }
}
