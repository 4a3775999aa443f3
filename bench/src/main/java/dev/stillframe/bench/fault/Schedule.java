package dev.stillframe.bench.fault;

import dev.stillframe.bench.market.Layout;
import dev.stillframe.bench.market.Service;
import dev.stillframe.bench.market.Shard;
import dev.stillframe.bench.watch.Watch;
import dev.stillframe.bench.workload.Fault;
import dev.stillframe.bench.workload.Workload;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.NodeStatus;
import dev.stillframe.core.base.cluster.Topology;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Plays a workload's faults in the order of their times, and returns when the last has been undone. */
public final class Schedule {
    /** Victims are chosen this long ahead, so that no host sees the election that another host's strike sets off. */
    private static final double LEAD_S = 0.5;

    private final Striker striker;
    private final ClusterConfig config;
    private final Layout layout;
    private final Shelter shelter;
    private final PrintWriter progress;
    private final Set<Integer> taken = ConcurrentHashMap.newKeySet();
    private final List<Strike> record = new CopyOnWriteArrayList<>();

    private record Step(double atS, Runnable action) {}

    private Schedule(Striker striker, Layout layout, PrintWriter progress) {
        this.striker = striker;
        this.config = striker.config();
        this.layout = layout;
        this.shelter = new Shelter(config.topology());
        this.progress = progress;
    }

    public static List<Strike> play(
            Workload workload, Instant origin, Layout layout, Striker striker, PrintWriter progress) {
        Schedule schedule = new Schedule(striker, layout, progress);
        List<Step> steps = new ArrayList<>();
        List<Fault> faults = workload.faults();
        for (int i = 0; i < faults.size(); i++) {
            Fault fault = faults.get(i);
            Episode episode = schedule.new Episode(i + 1, fault);
            steps.add(new Step(fault.atS() - LEAD_S, episode::choose));
            steps.add(new Step(fault.atS(), episode::strike));
            steps.add(new Step(Math.min(fault.atS() + fault.forS(), workload.seconds()), episode::heal));
        }
        // The first request costs this JVM seconds of CPU, which it should not take from its nodes at a fault.
        steps.add(new Step(
                -workload.warmupS(),
                () -> striker.admin()
                        .status(striker.nodes().stream()
                                .map(striker.config()::member)
                                .toList())));
        steps.sort(Comparator.comparingDouble(Step::atS));
        for (Step step : steps) {
            Watch.sleepUntil(origin.plusMillis((long) (step.atS() * 1000)));
            step.action().run();
        }
        return schedule.record.stream()
                .sorted(Comparator.comparingInt(Strike::fault).thenComparing(Strike::node))
                .toList();
    }

    /** One fault, from the choice of its victims to their healing. */
    private final class Episode {
        private final int number;
        private final Fault fault;
        private final List<Integer> victims = new CopyOnWriteArrayList<>();
        private final Map<Integer, Long> struckAtMs = new ConcurrentHashMap<>();

        Episode(int number, Fault fault) {
            this.number = number;
            this.fault = fault;
        }

        void choose() {
            Fault.Who who = isReadersTurn() ? Fault.Who.READER : fault.who();
            if (who.isAmongReaders() || who == Fault.Who.TENTH) {
                take(new ReaderVictims(config.topology())
                        .choose(who, number, taken::contains, node -> fault.drawn() && shelter.holds(node)));
            }
            if (!who.isAmongReaders()) {
                chooseInGroups();
            }
        }

        /** Readers with no vote are in no group, so they stand in for some of the followers that are drawn at random. */
        private boolean isReadersTurn() {
            Topology topology = config.topology();
            return fault.drawn()
                    && fault.who() == Fault.Who.FOLLOWER
                    && number % 2 == 0
                    && topology.readers().stream().anyMatch(topology::isApart);
        }

        private void chooseInGroups() {
            List<Integer> groups = fault.drawn()
                    ? List.of(shelter.groupOf(number))
                    : Service.named(fault.group())
                            .map(service -> List.of(layout.groupOf(new Shard(service, 0))))
                            .orElse(IntStream.range(0, layout.groups()).boxed().toList());
            // Each host looks only at its own groups. If all asked all, their handshakes would be a fault of its own.
            sideBySide(
                    VoterVictims.of(config.topology(), groups).stream()
                            .filter(set -> !own(set.nodes()).isEmpty())
                            .toList(),
                    this::chooseIn);
        }

        private void chooseIn(VoterVictims set) {
            List<Integer> free =
                    set.nodes().stream().filter(node -> !taken.contains(node)).toList();
            take(
                    fault.who() == Fault.Who.TENTH
                            ? set.tenth(number, free)
                            : set.byRole(
                                    fault.who(),
                                    number,
                                    replicasOn(free),
                                    node -> fault.drawn() && shelter.holds(node)));
        }

        private void take(Victims chosen) {
            taken.addAll(chosen.struck());
            victims.addAll(chosen.struck());
            long now = System.currentTimeMillis();
            own(chosen.spared()).forEach(node -> record.add(new Strike(number, id(node), now, now, true)));
        }

        private List<NodeStatus> replicasOn(List<Integer> nodes) {
            List<NodeStatus> statuses = striker.admin()
                    .status(nodes.stream()
                            .flatMap(node -> config.topology().replicasOn(node).stream())
                            .map(config::member)
                            .toList());
            statuses.stream()
                    .filter(status -> !status.isReady())
                    .forEach(status -> progress.printf(
                            "fault %d: %s is not ready %s%n",
                            number, status.member().id(), status.warnings()));
            return statuses;
        }

        void strike() {
            sideBySide(own(victims), node -> {
                // A process stops serving at its signal, which may be long before it has gone.
                long beganMs = System.currentTimeMillis();
                striker.strike(fault, node, victims);
                struckAtMs.put(node, fault.kind().endsProcess() ? beganMs : System.currentTimeMillis());
            });
            List<String> ids =
                    struckAtMs.keySet().stream().sorted().map(Schedule.this::id).toList();
            progress.println("fault " + number + ": " + fault.describe() + " strikes " + ids);
        }

        void heal() {
            sideBySide(List.copyOf(struckAtMs.entrySet()), struck -> {
                record.add(
                        new Strike(number, id(struck.getKey()), struck.getValue(), System.currentTimeMillis(), false));
                striker.heal(fault, struck.getKey());
            });
            victims.forEach(taken::remove);
        }
    }

    private List<Integer> own(List<Integer> nodes) {
        return nodes.stream().filter(striker.nodes()::contains).toList();
    }

    private String id(int node) {
        return config.member(node).id();
    }

    /** A strike that fails is missing from the record, and a healing that fails shows when replicas must converge. */
    private <T> void sideBySide(List<T> items, Consumer<T> action) {
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            items.forEach(item -> threads.execute(() -> {
                try {
                    action.accept(item);
                } catch (ClusterException e) {
                    progress.println("fault: " + e.getMessage());
                }
            }));
        }
    }
}
