package dev.stillframe.simulator.run;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.history.Circumstance;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Network;
import dev.stillframe.simulator.Observer;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Works out from the faults when each group kept its majority, and who was frozen. */
final class Health implements Observer {
    /** The time that a group gets to recover from a change, such as the loss of its leader. */
    private static final long SETTLE_MICROS = 1_000_000;

    private static final long JOIN_POLL_MICROS = 50_000;

    /** Some groups, and the majorities of them that are in working order and hear each other. */
    private record Calm(Set<String> groups, Set<String> nodes, Set<String> majorities) {}

    private final SimulatedCluster cluster;
    private final Set<Machine> joined = new HashSet<>();
    private final Set<Machine> everJoined = new HashSet<>();
    private final Set<Machine> justStopped = new HashSet<>();
    private final Set<Machine> mayRepair = new HashSet<>();
    /** How many repairs each of those had begun since its start, when it was last seen serving. */
    private final Map<Machine, Long> repairs = new HashMap<>();

    private final Spells<Calm> calms;
    private final Spells<String> freezes;
    private final PartialPartitions partitions;
    private final List<List<Machine>> majorities = new ArrayList<>();

    private int joiningGroup = Topology.NO_GROUP;
    private Consumer<Machine> onJoin = _ -> {};

    Health(SimulatedCluster cluster) {
        this.cluster = cluster;

        calms = new Spells<>(cluster.timeline());
        freezes = new Spells<>(cluster.timeline());
        partitions = new PartialPartitions(cluster, this::isSound, this::isMajority);

        cluster.observe(this);
        pollJoins();
        // A new cluster has nothing to recover from.
        calms.backdate(SETTLE_MICROS);
    }

    void onJoin(Consumer<Machine> listener) {
        onJoin = listener;
    }

    @Override
    public void stopping(Machine machine) {
        joined.remove(machine);
        repairs.remove(machine);
        // A node with no group joins nothing, so only this ends its calm if it starts again at once.
        justStopped.add(machine);
        cluster.timeline().after(0, () -> {
            reassess();
            justStopped.remove(machine);
            reassess();
        });
    }

    /** A group owes nothing until the command that adds it has returned. */
    void expectNothingOf(int group) {
        joiningGroup = group;
        reassess();
    }

    /** A replica with a damaged page may stop serving at any time, with no fault to mark the moment. */
    void expectRepairOf(Machine machine) {
        mayRepair.add(machine);
    }

    boolean hasJoined(Machine machine) {
        return joined.contains(machine);
    }

    boolean hasEverJoined(Machine machine) {
        return everJoined.contains(machine);
    }

    /** To be called whenever a fault begins or ends. */
    void reassess() {
        List<Calm> now = new ArrayList<>();
        majorities.clear();
        for (int group : cluster.topology().groupNumbers()) {
            List<Machine> majority = group == joiningGroup ? List.of() : majorityOf(group);
            majorities.add(majority);
            if (!majority.isEmpty()) {
                now.add(calmOf(majority));
            }
        }
        List<Machine> all = majorities.stream().flatMap(List::stream).toList();
        if (now.size() > 1 && areLinked(all, all)) {
            now.add(calmOf(all));
        }
        for (Machine reader : cluster.machines()) {
            if (!reader.settings().hasGroup()
                    && reader.isRunning()
                    && !justStopped.contains(reader)
                    && majorities.stream().noneMatch(List::isEmpty)
                    && areLinked(all, all)
                    && areLinked(List.of(reader), all)) {
                now.add(new Calm(
                        calmOf(all).groups(), Set.of(reader.name()), calmOf(all).nodes()));
            }
        }
        calms.holdNow(now);
        partitions.reassess(joiningGroup);
        // A machine that has left the cluster file may still hold calls.
        freezes.holdNow(IntStream.range(0, cluster.topology().nodes())
                .mapToObj(cluster::machine)
                .filter(Machine::isPaused)
                .map(Machine::name)
                .toList());
    }

    /** Whether every replica is in working order, and has been for long enough that every call must succeed. */
    boolean isWhollyCalm() {
        return majorities.stream()
                        .allMatch(majority ->
                                majority.size() == cluster.topology().replicas())
                && calms.haveAllLasted(SETTLE_MICROS);
    }

    List<Circumstance> circumstances() {
        List<Circumstance> all = new ArrayList<>(partitions.circumstances(SETTLE_MICROS));
        calms.forEach(SETTLE_MICROS, (calm, span) -> all.add(new Circumstance.Calm(calm.groups(), calm.nodes(), span)));
        freezes.forEach(0, (node, span) -> all.add(new Circumstance.Freeze(node, span)));
        return all;
    }

    private static boolean isRecovering(Machine machine) {
        return machine.replica().status().role().equals("recovering");
    }

    /** Only a repair is excused, and none of the replica's later recoveries. */
    private boolean hasBegunRepair(Machine machine) {
        long begun = machine.replica().status().gauges().getOrDefault("page_repairs", 0L);
        if (!isRecovering(machine)) {
            repairs.put(machine, begun);
        }
        return begun > repairs.getOrDefault(machine, 0L);
    }

    private void pollJoins() {
        for (Machine machine : cluster.machines()) {
            if (mayRepair.contains(machine) && machine.isUp() && hasBegunRepair(machine) && joined.remove(machine)) {
                reassess();
            }
            if (machine.isUp() && !machine.runsWrongCode() && !joined.contains(machine) && !isRecovering(machine)) {
                joined.add(machine);
                everJoined.add(machine);
                onJoin.accept(machine);
                reassess();
            }
        }
        partitions.reassess(joiningGroup);
        cluster.timeline().after(JOIN_POLL_MICROS, this::pollJoins);
    }

    /**
     * The replicas that owe their group's service, or none. A replica that they hear only in part may lead without
     * being of use to all of them, so {@link PartialPartitions} says what the group owes then.
     */
    private List<Machine> majorityOf(int group) {
        Network network = cluster.network();
        List<Machine> awake = cluster.group(group).stream()
                .filter(machine -> machine.isUp() && !machine.isPaused())
                .toList();
        for (Machine centre : awake) {
            List<Machine> side = awake.stream()
                    .filter(machine -> areLinked(List.of(centre), List.of(machine)))
                    .toList();
            List<Machine> sound = side.stream().filter(this::isSound).toList();
            boolean clean = areLinked(side, side)
                    && awake.stream()
                            .filter(machine -> !side.contains(machine))
                            .allMatch(outsider -> side.stream()
                                    .allMatch(insider -> network.isCut(outsider.node(), insider.node())
                                            || network.isCut(insider.node(), outsider.node())));
            if (clean && isMajority(sound)) {
                return sound;
            }
        }
        return List.of();
    }

    private boolean isSound(Machine machine) {
        return machine.isRunning()
                && joined.contains(machine)
                && machine.drive().slownessMicros() == 0;
    }

    /** During a resizing, under the epoch before as well, which some replica may still go by. */
    private boolean isMajority(List<Machine> sound) {
        return Stream.concat(
                        Stream.of(cluster.topology()),
                        sound.stream().map(machine -> machine.settings().topology()))
                .allMatch(topology -> sound.stream()
                                .filter(machine -> machine.settings().replica() < topology.voting())
                                .count()
                        >= topology.majority());
    }

    private boolean areLinked(List<Machine> some, List<Machine> others) {
        Network network = cluster.network();
        for (Machine one : some) {
            for (Machine other : others) {
                if (!network.links(one.node(), other.node())) {
                    return false;
                }
            }
        }
        return true;
    }

    private static Calm calmOf(List<Machine> machines) {
        Set<String> names = machines.stream().map(Machine::name).collect(Collectors.toCollection(TreeSet::new));
        return new Calm(
                machines.stream()
                        .map(machine -> Topology.groupName(machine.group()))
                        .collect(Collectors.toCollection(TreeSet::new)),
                names,
                names);
    }
}
