package dev.stillframe.drill;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Faults;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.cluster.Member;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.history.Circumstance;
import dev.stillframe.history.Span;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** The faults that scenarios can apply. It remembers them, to tell the checker what the cluster owed. Thread-safe. */
final class Stage {
    private static final int DISK_FAILURE_STATUS = 74;

    final Load load;
    final Expectations expect;
    final ClusterConfig config;
    final AdminClient admin;

    private final LocalCluster cluster;
    private final Drill.Options options;
    private final Impairments impairments;
    private final Map<Integer, Long> frozenSinceMicros = new ConcurrentHashMap<>();
    private final Queue<Circumstance> freezes = new ConcurrentLinkedQueue<>();
    private final Queue<Violation> crashes = new ConcurrentLinkedQueue<>();

    Stage(LocalCluster cluster, Load load, Expectations expect, Drill.Options options) {
        this.cluster = cluster;
        this.load = load;
        this.expect = expect;
        this.options = options;
        config = cluster.folder().config();
        admin = cluster.admin();
        impairments = new Impairments(config.topology());
    }

    void say(String line) {
        options.progress().accept(line);
    }

    void await(String what, BooleanSupplier condition) {
        Time.await(what, options.patience(), condition);
    }

    /** The nodes that hold a group's replicas. */
    List<Member> nodesOf(int group) {
        return config.membersOf(group).stream().map(config::holderOf).toList();
    }

    /** Whether a node and all of its replicas are ready. */
    private boolean isReady(Member node) {
        return admin.isReady(node.node())
                && config.topology().heldBy(node.node()).stream().allMatch(admin::isReady);
    }

    /** The group's nodes: its leader's first, and the others in random order. */
    List<Member> lineUp(int group, Random random) {
        List<Member> members = new ArrayList<>(nodesOf(group));
        Collections.shuffle(members, random);
        await("a leader of " + Topology.groupName(group), () -> {
            Optional<Member> leader = admin.leader(group).map(config::holderOf);
            leader.ifPresent(member -> Collections.swap(members, 0, members.indexOf(member)));
            return leader.isPresent();
        });
        return members;
    }

    /** The most replicas that a group can do without. */
    int minority() {
        return config.topology().replicas() - config.topology().majority();
    }

    /** SIGKILL, to all at once. */
    Span kill(List<Member> members) {
        return strike("kill", members, cluster::kill);
    }

    Span freeze(List<Member> members) {
        return strike("freeze", members, node -> {
            frozenSinceMicros.put(node, Time.nowMicros());
            cluster.freeze(node);
        });
    }

    /** SIGTERM. */
    Span stop(Member member) {
        return strike("stop", List.of(member), node -> {
            if (cluster.stop(node) != 0) {
                crashes.add(new Violation(Rule.NO_CRASH, member.id() + " did not stop cleanly"));
            }
        });
    }

    /** These members still hear each other, but none of {@code others}. */
    Span cut(List<Member> members, List<Member> others) {
        List<String> peers = others.stream()
                .filter(other -> !members.contains(other))
                .map(Member::id)
                .toList();
        return inject("cut " + peers.size() + " links of", members, Faults.dropping(peers));
    }

    Span inject(String fault, List<Member> members, Faults faults) {
        return strike(fault, members, node -> admin.inject(node, faults));
    }

    /** Breaks a member's disk, sees it stop with the status for that, and starts it on a mended one. */
    void breakDisk(String fault, Member member, Faults.DiskFaults disk) {
        strike(fault, List.of(member), node -> {
            try {
                admin.inject(node, Faults.of(disk));
            } catch (ClusterException _) {
                // It can stop before it has answered.
            }
        });
        await(member.id() + " to stop", () -> !cluster.isRunning(member.node()));
        if (cluster.stop(member.node()) == DISK_FAILURE_STATUS) {
            cluster.start(member.node());
        }
    }

    Disk diskOf(Member member) {
        return new Disk(cluster.folder().node(member.node()).data());
    }

    /** Ends these members' faults, and does not wait for them. */
    void revive(List<Member> members) {
        say("revive " + ids(members));
        for (Member member : members) {
            int node = member.node();
            Long frozenMicros = frozenSinceMicros.remove(node);
            if (!cluster.isRunning(node)) {
                if (cluster.exitedUnplanned(node)) {
                    crashes.addAll(unplannedExits());
                }
                cluster.start(node);
            } else if (frozenMicros != null) {
                cluster.resume(node);
                freezes.add(new Circumstance.Freeze(member.id(), new Span(frozenMicros, Time.nowMicros())));
            } else if (!admin.status(node).isDown()) {
                admin.inject(node, Faults.NONE);
            }
        }
    }

    /** Ends these members' faults, and waits until each is ready. */
    void heal(List<Member> members) {
        revive(members);
        for (Member member : members) {
            await(member.id() + " to be ready", () -> isReady(member) || !cluster.isRunning(member.node()));
            if (!cluster.isRunning(member.node())) {
                throw new ClusterException(member.id() + " exited as it started");
            }
            mark(member, false);
        }
    }

    List<Circumstance> circumstances(Span run) {
        return Stream.concat(impairments.calms(run).stream(), freezes.stream()).toList();
    }

    List<Violation> crashes() {
        return Stream.concat(crashes.stream(), unplannedExits().stream())
                .distinct()
                .toList();
    }

    /** Returns the span within which the fault began. */
    private Span strike(String fault, List<Member> members, IntConsumer blow) {
        say(fault + " " + ids(members));
        members.forEach(member -> mark(member, true));
        long fromMicros = Time.nowMicros();
        SideBySide.run(members, member -> blow.accept(member.node()));
        return new Span(fromMicros, Time.nowMicros());
    }

    private synchronized void mark(Member member, boolean impaired) {
        impairments.set(Time.nowMicros(), member.node(), impaired);
    }

    private List<Violation> unplannedExits() {
        return cluster.unplannedExits().stream()
                .map(exit -> new Violation(Rule.NO_CRASH, exit))
                .toList();
    }

    private static List<String> ids(List<Member> members) {
        return members.stream().map(Member::id).toList();
    }
}
