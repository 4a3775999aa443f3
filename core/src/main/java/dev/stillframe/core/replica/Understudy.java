package dev.stillframe.core.replica;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.consensus.Raft;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Keeps a shared node's leads on warm code while the cluster is busy (journal/warm-successors.md). Of the groups that have their replicas on
 * the same nodes, the node that leads most comes first in line for all. It lends one lead after another to its <em>understudy</em>, the node that
 * reproduces its blocks and would succeed it, until that JVM has compiled a leader's code. Meanwhile the next node compiles a reproducer's.
 *
 * <p>Each node works this out from the leaders that it knows. If they disagree, that costs time only.
 */
final class Understudy {
    private static final long REVIEW_MICROS = 250_000;

    /** With fewer, the node that lent one would no longer lead most. */
    private static final int LEAST_GROUPS = 3;

    /** A node that has just taken over, or has just become busy, has enough to compile. So has its reproducer. */
    private static final long SETTLING_MICROS = 5_000_000;

    /** Each lasts for some seconds. A process that has had so many is warm. */
    private static final int LESSONS = 4;

    /** The replica whose node leads most of some groups, and from when it may lend one. */
    private record Head(int replica, long settledAt) {}

    /** Groups are alike if they prefer the same replica, and each replica is on the same node. */
    private record Kind(int preferred, List<Integer> nodes) {
        static Kind of(Topology topology, int group) {
            return new Kind(
                    topology.preferredLeader(group),
                    topology.nodesOf(group).stream().map(topology::holderOf).toList());
        }
    }

    private final RandomGenerator random;

    /** By process, the leads that this node has lent it. One that has been at the head counts as having had all. */
    private final Map<Integer, Integer> lessons = new HashMap<>();

    private Map<Kind, Head> heads = Map.of();
    private long reviewAt;

    Understudy(RandomGenerator random) {
        this.random = random;
    }

    /** The next process at that node will be cold. */
    void linkDown(int process) {
        lessons.remove(process);
    }

    void turn(long now, List<HostedReplica> held) {
        if (now < reviewAt) {
            return;
        }
        reviewAt = now + REVIEW_MICROS;
        Map<Kind, List<HostedReplica>> alike = new LinkedHashMap<>();
        for (HostedReplica life : held) {
            if (life.isRunning()) {
                Kind kind = Kind.of(life.settings().topology(), life.settings().group());
                alike.computeIfAbsent(kind, _ -> new ArrayList<>()).add(life);
            }
        }
        Map<Kind, Head> last = heads;
        heads = new HashMap<>();
        alike.forEach((kind, groups) -> {
            if (groups.stream().noneMatch(life -> of(life).tenure.wantsWarmLine())) {
                groups.forEach(life -> of(life).raft.putFirst(Raft.AS_PREFERRED));
                return;
            }
            int first = leaderOfMost(groups);
            Head known = last.get(kind);
            Head head = known != null && known.replica() == first ? known : new Head(first, now + SETTLING_MICROS);
            groups.forEach(life -> of(life).raft.putFirst(first));
            boolean settled = now >= head.settledAt();
            if (settled && groups.stream().allMatch(life -> of(life).raft.leader() == first)) {
                lessons.put(processOf(groups.getFirst(), first), LESSONS);
            }
            heads.put(kind, settled && lendOne(groups) ? new Head(first, now + SETTLING_MICROS) : head);
        });
    }

    /** Of two that lead as many, the one with the lower number. */
    private static int leaderOfMost(List<HostedReplica> groups) {
        int[] leads = new int[Topology.MOST_REPLICAS];
        groups.forEach(life -> leads[of(life).tenure.lastLeader()]++);
        int most = 0;
        for (int replica = 0; replica < leads.length; replica++) {
            most = leads[replica] > leads[most] ? replica : most;
        }
        return most;
    }

    /** Groups differ in the code that they run, so any may be chosen. The lead returns after some seconds, as every stray one does. */
    private boolean lendOne(List<HostedReplica> groups) {
        int understudy = of(groups.getFirst()).tenure.understudy();
        if (groups.size() < LEAST_GROUPS
                || understudy < 0
                || lessons.getOrDefault(processOf(groups.getFirst(), understudy), 0) >= LESSONS
                || !groups.stream().allMatch(life -> of(life).tenure.understudy() == understudy)) {
            return false;
        }
        HostedReplica life = groups.get(random.nextInt(groups.size()));
        boolean[] begun = {false};
        life.run(replica -> begun[0] = replica.voter().replication.tenure.lend(understudy));
        lessons.merge(processOf(life, understudy), begun[0] ? 1 : 0, Integer::sum);
        return begun[0];
    }

    private static int processOf(HostedReplica life, int replica) {
        Topology topology = life.settings().topology();
        return topology.holderOf(topology.node(life.settings().group(), replica));
    }

    private static Replication of(HostedReplica life) {
        return life.replica().voter().replication;
    }
}
