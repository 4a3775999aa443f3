package dev.stillframe.core.replica;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Says who should lead a shared node's groups while the cluster is busy. Of the groups that have their replicas on the same nodes, all but
 * one belong to the node that leads most of them already. The next in line, its <em>understudy</em>, leads that one. So the JVM that would take
 * over has compiled a leader's code, and the next a reproducer's (journal/warm-successors.md).
 *
 * <p>Each of those nodes works this out from the leaders that it knows. If they disagree, that costs time only.
 */
final class Understudy {
    private static final long REVIEW_MICROS = 250_000;

    /** With fewer, the node that gave one away would no longer lead most. */
    private static final int LEAST_GROUPS = 3;

    /** A node that has just taken over has enough to do, and so has its new reproducer. */
    private static final long SETTLING_MICROS = Long.getLong("x.settle", 10_000) * 1000;

    private static final int PART = Integer.getInteger("x.part", 7);
    private static final long ROTATE = Long.getLong("x.rotate", 0) * 1000;

    /** The replica whose node leads most of some groups, and from when it may give one away. */
    private record Head(int replica, long settledAt) {}

    /** By the nodes of some groups' voters, from the preferred one on. */
    private Map<List<Integer>, Head> heads = Map.of();

    private long reviewAt;

    void turn(long now, List<HostedReplica> held) {
        if (now < reviewAt) {
            return;
        }
        reviewAt = now + REVIEW_MICROS;
        Map<List<Integer>, List<Replication>> alike = new LinkedHashMap<>();
        for (HostedReplica life : held) {
            if (life.isRunning()) {
                alike.computeIfAbsent(nodesOf(life), _ -> new ArrayList<>()).add(life.replica().voter().replication);
            }
        }
        Map<List<Integer>, Head> next = new HashMap<>();
        alike.forEach((nodes, groups) -> {
            Head last = heads.get(nodes);
            int replica = leaderOfMost(groups);
            Head head = last != null && last.replica() == replica
                    ? last
                    : new Head(replica, last == null ? now : now + SETTLING_MICROS);
            next.put(nodes, head);
            arrange(groups, head, now);
        });
        heads = next;
    }

    private static List<Integer> nodesOf(HostedReplica life) {
        Topology topology = life.settings().topology();
        int group = life.settings().group();
        List<Integer> nodes = new ArrayList<>(List.of(topology.preferredLeader(group)));
        topology.nodesOf(group).forEach(seat -> nodes.add(topology.holderOf(seat)));
        return nodes;
    }

    /** Of two that lead as many, the one with the lower number. */
    private static int leaderOfMost(List<Replication> groups) {
        int[] leads = new int[Topology.MOST_REPLICAS];
        int most = 0;
        groups.forEach(group -> leads[group.lastLeader()]++);
        for (int replica = 0; replica < leads.length; replica++) {
            most = leads[replica] > leads[most] ? replica : most;
        }
        return most;
    }

    private static void arrange(List<Replication> groups, Head head, long now) {
        Node node = groups.getFirst().node();
        // A node of 0.6.0 would hand each lead back.
        boolean busy = node.clusterVersion() >= Version.SEVEN && groups.stream().anyMatch(Replication::isBusy);
        groups.forEach(group -> group.putFirst(busy ? head.replica() : Raft.AS_PREFERRED, false));
        if (busy && groups.size() >= LEAST_GROUPS && now >= head.settledAt() && PART >= 0) {
            groups.sort(Comparator.comparingInt(group -> group.node().group()));
            Replication part = groups.get((int) ((PART + (ROTATE == 0 ? 0 : node.clock().now() / ROTATE)) % groups.size()));
            part.putFirst(part.raft.after(head.replica()), true);
        }
    }
}
