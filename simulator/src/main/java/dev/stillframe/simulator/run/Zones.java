package dev.stillframe.simulator.run;

import dev.stillframe.core.base.cluster.Place;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** P14: puts a cluster in three zones, with some new nodes in the wrong one, and checks that no epoch makes it depend on a zone. */
final class Zones implements Observer {
    private static final List<String> NAMES = List.of("a", "b", "c");

    private final SimulatedCluster cluster;
    private final Dice dice;
    private final Consumer<Violation> violations;
    private final Map<Integer, Place> places = new HashMap<>();
    private boolean votesWereApart;
    private boolean readersWereApart;

    private Zones(SimulatedCluster cluster, Dice dice, Consumer<Violation> violations) {
        this.cluster = cluster;
        this.dice = dice;
        this.violations = violations;
        cluster.placeNodes((topology, node) -> places.computeIfAbsent(node, _ -> place(topology, node)));
        cluster.observe(this);
        reached(cluster.topology(), List.of());
    }

    /** Gives some plans the loss of a zone, and a change of nodes. */
    static Plan addTo(Plan plan, Dice dice) {
        return plan.topology().replicas() >= NAMES.size() && dice.chance(0.3)
                ? plan.with(
                        Fault.ZONE_LOSS, dice.pick(List.of(Fault.READER_CHANGE, Fault.GROUP_CHANGE, Fault.RESIZING)))
                : plan;
    }

    static Optional<Zones> of(Plan plan, SimulatedCluster cluster, Dice dice, Consumer<Violation> violations) {
        return plan.faults().contains(Fault.ZONE_LOSS)
                ? Optional.of(new Zones(cluster, dice, violations))
                : Optional.empty();
    }

    private Place place(Topology topology, int node) {
        List<Integer> replicas = topology.replicasOn(node);
        boolean byChance = replicas.isEmpty() || (topology.epoch() > 0 && dice.chance(0.25));
        return new Place(
                "host-" + node,
                byChance ? dice.pick(NAMES) : NAMES.get(topology.replicaOf(replicas.getFirst()) % NAMES.size()));
    }

    @Override
    public void reached(Topology before, List<Machine> added) {
        Topology now = cluster.topology();
        boolean zoned = now.voting() >= NAMES.size() && zonesOf(now.processes()).size() == NAMES.size();
        long most = now.groupNumbers().stream()
                .flatMap(group -> zonesOf(now.votersOf(group)).values().stream())
                .reduce(0L, Math::max);
        boolean votesAreApart = 2 * most < now.voting();
        boolean resizing = now.voting() < now.replicas();
        if (votesWereApart
                && now.voting() >= NAMES.size()
                && !votesAreApart
                && !(resizing && 2 * most == now.voting())) {
            violations.accept(
                    new Violation(Rule.ZONES_ARE_SPARED, "one zone has " + most + " votes of a group in " + now));
        }
        if (readersWereApart && zoned && zonesOf(now.readers()).size() == 1) {
            violations.accept(new Violation(Rule.ZONES_ARE_SPARED, "one zone has all readers in " + now));
        }
        votesWereApart = zoned && (resizing ? votesWereApart : votesAreApart);
        readersWereApart = zoned && zonesOf(now.readers()).size() > 1;
    }

    /** For a cluster that has recovered. */
    void audit() {
        Topology now = cluster.topology();
        if (now.groupCount() > 1
                && now.voting() >= NAMES.size()
                && zonesOf(now.processes()).size() == NAMES.size()) {
            cluster.await(
                    "a timekeeper in each zone", () -> zonesOf(timekeepers()).size() == NAMES.size());
        }
    }

    private List<Integer> timekeepers() {
        return cluster.machines().stream()
                .filter(machine ->
                        machine.isUp() && machine.replica().status().gauges().getOrDefault("timekeeper", 0L) == 1)
                .map(Machine::node)
                .toList();
    }

    private Map<String, Long> zonesOf(List<Integer> nodes) {
        return nodes.stream()
                .collect(Collectors.groupingBy(
                        node -> String.valueOf(cluster.spread().placeOf(node).zone()), Collectors.counting()));
    }
}
