package dev.stillframe.drill;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.history.Circumstance;
import dev.stillframe.history.Span;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** When each node was out of order, and from that, which calls the cluster owed an answer. Thread-safe. */
final class Impairments {
    /** The time that groups get to adjust when a node fails or returns. */
    static final long SETTLE_MICROS = 1_000_000;

    private record Change(long atMicros, int node, boolean impaired) {}

    private final Topology topology;
    private final List<Change> changes = new CopyOnWriteArrayList<>();

    Impairments(Topology topology) {
        this.topology = topology;
    }

    /** Changes come in the order of their times. */
    void set(long atMicros, int node, boolean impaired) {
        changes.add(new Change(atMicros, node, impaired));
    }

    /** Each group's calm spells, whatever befell the others, and those of all groups with a majority together. */
    List<Circumstance> calms(Span run) {
        List<Circumstance> calms = new ArrayList<>(calms(run, _ -> true));
        for (int group : topology.groupNumbers()) {
            calms.addAll(calms(run, node -> topology.groupsOn(node).contains(group)));
        }
        return calms;
    }

    private List<Circumstance> calms(Span run, IntPredicate concerned) {
        Set<Integer> sound =
                topology.processes().stream().filter(concerned::test).collect(Collectors.toCollection(HashSet::new));
        List<Circumstance> calms = new ArrayList<>();
        long fromMicros = run.fromMicros();
        for (Change change : changes) {
            if (concerned.test(change.node()) && sound.contains(change.node()) == change.impaired()) {
                calms.add(calmOf(sound, new Span(fromMicros, change.atMicros())));
                fromMicros = change.atMicros() + SETTLE_MICROS;
                if (!sound.remove(change.node())) {
                    sound.add(change.node());
                }
            }
        }
        calms.add(calmOf(sound, new Span(fromMicros, run.toMicros())));
        calms.removeIf(calm -> calm.span().lengthMicros() <= 0);
        return calms;
    }

    private Circumstance calmOf(Set<Integer> sound, Span span) {
        Set<String> groups = new TreeSet<>();
        Set<String> nodes = new TreeSet<>();
        sound.stream().collect(Collectors.groupingBy(topology::groupsOn)).forEach((held, replicas) -> {
            if (held.isEmpty()) {
                replicas.forEach(node -> nodes.add(topology.nodeName(node)));
            } else if (replicas.size() >= topology.majority()) {
                held.forEach(group -> groups.add(Topology.groupName(group)));
                replicas.forEach(node -> nodes.add(topology.nodeName(node)));
            }
        });
        return new Circumstance.Calm(groups, nodes, span);
    }
}
