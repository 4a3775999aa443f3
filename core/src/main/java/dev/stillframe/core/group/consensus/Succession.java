package dev.stillframe.core.group.consensus;

import dev.stillframe.core.base.cluster.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A group's line to lead, under one topology. It usually starts at the preferred replica, and readers come last. Another replica may be
 * put at its head. The first three then take turns, so that however often the lead moves, few nodes have to learn a leader's code.
 */
final class Succession {
    /** The leader, the follower that reproduces its blocks, and the one that would reproduce that one's. */
    private static final int TAKING_TURNS = 3;

    final Topology topology;

    /** The replica that was asked for at the head, or {@link RaftMember#NOBODY}. */
    final int head;

    private final List<Integer> line;
    private final boolean[] readers = new boolean[Topology.MOST_REPLICAS];
    private final int[] ranks = new int[Topology.MOST_REPLICAS];

    Succession(Topology topology, int group, int head) {
        this.topology = topology;
        this.head = head;
        for (int replica = 0; topology.hasGroup(group) && replica < readers.length; replica++) {
            readers[replica] = topology.isOnReader(topology.node(group, replica));
        }
        int preferred = topology.preferredLeader(group);
        this.line = new ArrayList<>(IntStream.range(0, topology.voting())
                .boxed()
                .sorted(Comparator.comparing(this::isReader)
                        .thenComparingInt(replica -> Math.floorMod(replica - preferred, topology.replicas())))
                .toList());
        int place = line.indexOf(head);
        if (place > 0 && !isReader(head)) {
            int turning = (int) line.stream()
                    .limit(TAKING_TURNS)
                    .filter(replica -> !isReader(replica))
                    .count();
            Collections.rotate(line.subList(0, Math.max(turning, place + 1)), -place);
        }
        for (int replica = 0; replica < ranks.length; replica++) {
            ranks[replica] = line.contains(replica) ? line.indexOf(replica) : line.size();
        }
    }

    /** The replica that should lead. */
    int first() {
        return line.getFirst();
    }

    /** The voter that is next in line, or after the last the first. */
    int after(int replica) {
        return rank(replica) + 1 < line.size() ? line.get(rank(replica) + 1) : first();
    }

    /** A reader's cores are for reads, and every held reply in the cluster would wait for a leader that is short of them. */
    boolean isReader(int replica) {
        return readers[replica];
    }

    /** A replica's place in the line, from zero. Those without a vote come after its end. */
    int rank(int replica) {
        return ranks[replica];
    }
}
