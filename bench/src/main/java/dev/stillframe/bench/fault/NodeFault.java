package dev.stillframe.bench.fault;

import dev.stillframe.bench.workload.Fault;
import dev.stillframe.cluster.NodeStatus;
import dev.stillframe.core.base.cluster.Topology;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/** A fault that picks some nodes, and strikes them all at once. */
final class NodeFault implements Episode {
    private final Stage stage;
    private final int number;
    private final Fault fault;
    private final Topology topology;
    private final Shelter shelter;
    private final List<Integer> victims = new CopyOnWriteArrayList<>();
    private final Map<Integer, Long> struckAtMs = new ConcurrentHashMap<>();

    NodeFault(Stage stage, int number, Fault fault) {
        this.stage = stage;
        this.number = number;
        this.fault = fault;
        this.topology = stage.topology();
        this.shelter = new Shelter(topology);
    }

    @Override
    public void choose() {
        Fault.Who who = isReadersTurn() ? Fault.Who.READER : fault.who();
        if (who == Fault.Who.ZONE) {
            take(new ZoneVictims(stage.config()).choose(stage.taken()::contains));
            return;
        }
        if (who.isAmongReaders() || who == Fault.Who.TENTH) {
            take(new ReaderVictims(topology).choose(who, number, stage.taken()::contains, this::isSheltered));
        }
        if (!who.isAmongReaders()) {
            chooseInGroups();
        }
    }

    private boolean isSheltered(int node) {
        return fault.drawn() && shelter.holds(node);
    }

    /** Readers with no vote are in no group, so they stand in for some of the followers that are drawn at random. */
    private boolean isReadersTurn() {
        return fault.drawn()
                && fault.who() == Fault.Who.FOLLOWER
                && number % 2 == 0
                && topology.readers().stream().anyMatch(topology::isNonVoting);
    }

    private void chooseInGroups() {
        List<Integer> groups = fault.drawn()
                ? List.of(shelter.groupOf(number))
                : fault.group().equals(Fault.ALL_GROUPS)
                        ? IntStream.range(0, stage.layout().groups()).boxed().toList()
                        : List.of(stage.layout().firstGroupOf(fault.group()));
        // Each host looks only at its own groups. If all asked all, their handshakes would be a fault of its own.
        stage.sideBySide(
                VoterVictims.of(topology, groups).stream()
                        .filter(set -> !stage.own(set.nodes()).isEmpty())
                        .toList(),
                this::chooseIn);
    }

    private void chooseIn(VoterVictims set) {
        List<Integer> free = set.nodes().stream()
                .filter(node -> !stage.taken().contains(node))
                .toList();
        take(
                fault.who() == Fault.Who.TENTH
                        ? set.tenth(number, free)
                        : set.byRole(fault.who(), number, replicasOn(free), this::isSheltered));
    }

    private void take(Victims chosen) {
        stage.taken().addAll(chosen.struck());
        victims.addAll(chosen.struck());
        stage.own(chosen.spared()).forEach(node -> stage.spared(number, node));
    }

    private List<NodeStatus> replicasOn(List<Integer> nodes) {
        List<NodeStatus> statuses = stage.striker()
                .admin()
                .status(nodes.stream()
                        .flatMap(node -> topology.replicasOn(node).stream())
                        .map(stage.config()::member)
                        .toList());
        statuses.stream()
                .filter(status -> !status.isReady())
                .forEach(status -> stage.progress()
                        .printf(
                                "fault %d: %s is not ready %s%n",
                                number, status.member().id(), status.warnings()));
        return statuses;
    }

    @Override
    public void strike() {
        stage.sideBySide(stage.own(victims), node -> {
            // A process stops serving at its signal, which may be long before it has gone.
            long beganMs = System.currentTimeMillis();
            stage.striker().strike(number, fault, node, victims);
            struckAtMs.put(node, fault.kind().endsProcess() ? beganMs : System.currentTimeMillis());
        });
        List<String> ids = struckAtMs.keySet().stream().sorted().map(stage::id).toList();
        stage.progress().println("fault " + number + ": " + fault.describe() + " strikes " + ids);
    }

    @Override
    public void heal() {
        stage.sideBySide(List.copyOf(struckAtMs.entrySet()), struck -> {
            stage.struck(number, struck.getKey(), struck.getValue());
            stage.striker().heal(number, fault, struck.getKey());
        });
        victims.forEach(stage.taken()::remove);
    }
}
