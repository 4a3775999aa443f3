package dev.stillframe.simulator.run;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.history.Circumstance;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Network;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Works out what a group owes while some links between its own replicas are cut. It keeps its majority if one is in
 * working order and hears each other. Any replica that a majority hears may then lead. One that lacks a link with the
 * leader is a cut-off minority. All the others must serve, with proofs if they have links to a majority that the leader reaches.
 */
final class PartialPartitions {
    private record Cut(int from, int to) {}

    /** A replica owes its group's service. It is given time anew whenever the group's faults change. */
    private record Duty(Machine replica, boolean proofs, List<Machine> awake, List<Machine> sound, List<Cut> cuts) {}

    private final SimulatedCluster cluster;
    private final Network network;
    private final Predicate<Machine> isSound;
    private final Predicate<List<Machine>> isMajority;
    private final Spells<Duty> duties;

    PartialPartitions(SimulatedCluster cluster, Predicate<Machine> isSound, Predicate<List<Machine>> isMajority) {
        this.cluster = cluster;
        this.isSound = isSound;
        this.isMajority = isMajority;
        network = cluster.network();
        duties = new Spells<>(cluster.timeline());
    }

    /** To be called whenever a fault begins or ends, and often enough to follow the leaders. */
    void reassess(int joiningGroup) {
        duties.holdNow(cluster.topology().groupNumbers().stream()
                .filter(group -> group != joiningGroup)
                .flatMap(group -> dutiesIn(group).stream())
                .toList());
    }

    List<Circumstance> circumstances(long settleMicros) {
        List<Circumstance> all = new ArrayList<>();
        duties.forEach(
                settleMicros,
                (duty, span) -> all.add(new Circumstance.Calm(
                        Set.of(Topology.groupName(duty.replica().group())),
                        Set.of(duty.replica().name()),
                        span,
                        duty.proofs())));
        return all;
    }

    private List<Duty> dutiesIn(int group) {
        List<Machine> awake = cluster.group(group).stream()
                .filter(machine -> machine.isUp() && !machine.isPaused())
                .toList();
        List<Cut> cuts = new ArrayList<>();
        for (Machine from : awake) {
            for (Machine to : awake) {
                if (from.node() != to.node() && !network.delivers(from.node(), to.node(), 0)) {
                    if (!network.isCut(from.node(), to.node())) {
                        // A leader behind a slow or lossy link may keep its place and be of little use.
                        return List.of();
                    }
                    cuts.add(new Cut(from.node(), to.node()));
                }
            }
        }
        List<Machine> sound = awake.stream().filter(isSound).toList();
        if (cuts.isEmpty() || !canGrowToMajority(List.of(), sound)) {
            return List.of();
        }
        List<Machine> leaders = awake.stream()
                .filter(machine -> machine.replica().isLeader() && isMajority.test(linkedTo(machine, awake)))
                .toList();
        List<Machine> led = sound.stream()
                .filter(replica -> linkedTo(replica, leaders).equals(leaders))
                .toList();
        return led.stream()
                .map(replica -> new Duty(replica, isMajority.test(linkedTo(replica, led)), awake, sound, cuts))
                .toList();
    }

    /** Whether some of the candidates, all linked to each other, make a majority with those chosen. */
    private boolean canGrowToMajority(List<Machine> chosen, List<Machine> candidates) {
        if (candidates.isEmpty()) {
            return isMajority.test(chosen);
        }
        List<Machine> rest = candidates.subList(1, candidates.size());
        List<Machine> more = new ArrayList<>(chosen);
        more.add(candidates.getFirst());
        return canGrowToMajority(more, linkedTo(candidates.getFirst(), rest)) || canGrowToMajority(chosen, rest);
    }

    private List<Machine> linkedTo(Machine one, List<Machine> others) {
        return others.stream()
                .filter(other -> network.links(one.node(), other.node()))
                .toList();
    }
}
