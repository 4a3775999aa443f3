package dev.stillframe.simulator.run;

import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.Consenter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.parcels.Depot.Event;
import dev.stillframe.simulator.parcels.Depot.Kind;
import dev.stillframe.simulator.parcels.Depot.Parcel;
import dev.stillframe.simulator.parcels.Depot.Step;
import dev.stillframe.simulator.parcels.Parcels;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * P10 beyond its assumptions: the second cluster of every fourth seed, in which all disks of a group go back to a copy, again and
 * again. If its witnesses know better, it must not serve until its disks return or an operator consents. A loss must cost no
 * message that is acknowledged afterwards, and run no message or callback twice.
 */
final class OldDisksRun {
    private static final byte[] JAR = ApplicationJar.of(Parcels.class);

    private static final int ONE_SEED_IN = 4;
    private static final int KEYS = 8;
    private static final long WAIT_MICROS = 500_000;
    private static final long CALL_MICROS = 1_000;
    private static final int MOST_WAITS = 30;

    /** A witness has stored a seal within this time, if all groups serve and no link is disturbed. */
    private static final long WITNESSED_MICROS = 600_000;

    /** @param sentBefore how many parcels had been sent by then */
    private record Copy(int group, List<MemoryDisk> disks, int sentBefore) {}

    private final Dice dice;
    private final Coverage coverage;
    private final SimulatedCluster cluster;
    private final List<Copy> copies = new ArrayList<>();

    /** Those that were sent and acknowledged since a group last went back. */
    private final List<Parcel> owed = new ArrayList<>();

    private final List<Violation> unasked = new ArrayList<>();

    /** While it is set, the operator is away, and consents to nothing. */
    private boolean absent;

    private List<Shard> layout = List.of();
    private boolean stopping;
    private int sent;
    private int sentBeforeLoss;
    private boolean sending = true;

    private OldDisksRun(Dice dice, Coverage coverage) {
        this.dice = dice;
        this.coverage = coverage;
        var topology = new Topology(dice.oneOf(2, 2, 3, 3, 4), dice.oneOf(1, 1, 3));
        this.cluster = new SimulatedCluster(
                topology, Limits.DEFAULTS, 64 << 20, dice.random().nextLong());
    }

    static List<Violation> of(long seed, Coverage coverage, @Nullable Consumer<String> trace) {
        if (seed % ONE_SEED_IN != 2) {
            return List.of();
        }
        var run = new OldDisksRun(new Dice(new SplittableRandom(~seed)), coverage);
        if (trace != null) {
            trace.accept("A second cluster goes back to old disks: " + run.cluster.topology());
            run.cluster.trace().follow(trace);
        }
        run.play();
        List<Violation> violations = run.judge();
        for (int waits = 0; waits < MOST_WAITS && mayMend(violations); waits++) {
            run.cluster.timeline().runFor(WAIT_MICROS);
            violations = run.judge();
        }
        coverage.add("parcels_after_old_disks", run.owed.size());
        return violations;
    }

    /** For a cluster that has lost no history, whatever else has happened to it. */
    static List<Violation> falseAlarms(SimulatedCluster cluster) {
        return cluster.machines().stream()
                .filter(Machine::isRunning)
                .flatMap(machine -> machine.replica().status().warnings().stream())
                .filter(warning -> warning.contains("has lost updates"))
                .map(warning -> new Violation(Rule.MESSAGE_RUNS_ONCE, "a message ran out of turn: " + warning))
                .toList();
    }

    private static boolean mayMend(List<Violation> violations) {
        return !violations.isEmpty() && violations.stream().allMatch(each -> each.rule() == Rule.MESSAGE_RUNS);
    }

    private void play() {
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        cluster.deploy(JAR, 1);
        // A lost move or resharding is mended only in a group that knows of its loss, so none lies between a copy and
        // its return.
        layout = shards();
        sendLater(dice.duration(10, 100));
        consentLater();
        reshape();
        layout = shards();
        cluster.timeline().runFor(WAIT_MICROS);
        for (int rounds = dice.between(2, 8); rounds > 0; rounds--) {
            disturbLinks();
            cluster.timeline().runFor(dice.duration(30, 1_500));
            if (copies.isEmpty() || (rounds > 1 && dice.chance(0.4))) {
                copy();
            } else if (dice.chance(0.4)) {
                goBackByMistake();
            } else {
                goBack();
            }
        }
        cluster.timeline().runFor(dice.duration(300, 3_000));
        cluster.network().heal();
        cluster.machines().forEach(machine -> machine.clocks().misset(0));
        reshape();
        cluster.timeline().runFor(dice.duration(100, 1_500));
        sending = false;
    }

    /** Now and then the operator also loses patience with a group's witnesses, so that it serves on old disks. */
    private void consentLater() {
        cluster.timeline().after(dice.duration(200, 600), () -> {
            if (!absent) {
                Consenter.lookOnce(cluster, Consenter.Wait.DISKS);
                if (dice.chance(0.5)) {
                    Consenter.lookOnce(cluster, Consenter.Wait.WITNESSES);
                }
            }
            consentLater();
        });
    }

    private void sendLater(long gapMicros) {
        cluster.timeline().after((long) (dice.random().nextDouble(2) * gapMicros), () -> {
            if (sending) {
                var parcel = new Parcel(anyKey(), anyKey(), sent++, dice.pick(List.of(Kind.values())));
                // Another node would pass the call on, and a copy could outlive the loss of its receipt, and run again.
                cluster.leader(groupOf(parcel.from())).filter(_ -> !stopping).ifPresent(leader -> send(leader, parcel));
                sendLater(gapMicros);
            }
        });
    }

    private void send(Machine leader, Parcel parcel) {
        cluster.submit(leader.node(), request("send", parcel), response -> {
            if (response instanceof Answer && parcel.number() >= sentBeforeLoss) {
                owed.add(parcel);
            }
        });
    }

    /** Once no call is on its way to them. */
    private void stop(List<Machine> machines) {
        stopping = true;
        cluster.timeline().runFor(CALL_MICROS);
        machines.forEach(Machine::kill);
        stopping = false;
    }

    private int groupOf(int key) {
        Shard any = layout.getFirst();
        ServiceMethod keyed = any.service().methods().stream()
                .filter(method -> method.name().equals("events"))
                .findAny()
                .orElseThrow();
        return Objects.requireNonNull(any.siblingFor(keyed, key)).group();
    }

    /** Between two groups, so that copies hold waiting messages, and what was sent before a loss arrives after it. */
    private void disturbLinks() {
        cluster.network().heal();
        int group = anyGroup();
        Set<Integer> side = cluster.nodes(node -> cluster.topology().groupOf(node) == group);
        Set<Integer> rest = cluster.nodes(node -> !side.contains(node));
        switch (dice.between(0, 4)) {
            case 0 -> cluster.network().add(LinkFault.cutOneWay(side, rest));
            case 1 -> cluster.network().add(LinkFault.cutOneWay(rest, side));
            case 2 -> cluster.network().add(new LinkFault(side, rest, true, 0.2, 0.2, 0, dice.duration(5, 3_000)));
            default -> {}
        }
    }

    private void copy() {
        int group = anyGroup();
        List<Machine> machines = cluster.group(group);
        stop(machines);
        copies.add(new Copy(group, disksOf(machines), sent));
        cluster.trace().note(() -> "the disks of " + Topology.groupName(group) + " are copied");
        machines.forEach(Machine::start);
    }

    /** After a full stop no node remembers anything of the lost history, and the wall clocks may have gone back too. */
    private void goBack() {
        Copy copy = dice.pick(copies);
        List<Machine> machines = cluster.group(copy.group());
        List<Machine> stopped = dice.chance(0.4) ? cluster.machines() : machines;
        stop(stopped);
        if (dice.chance(0.2)) {
            long errorMicros = -dice.duration(1_000, 100_000);
            cluster.machines().forEach(machine -> machine.clocks().misset(errorMicros));
        }
        insert(machines, copy.disks());
        cluster.trace().note(() -> Topology.groupName(copy.group()) + " goes back to copy " + copies.indexOf(copy));
        coverage.add("groups_on_old_disks", 1);
        owed.clear();
        sentBeforeLoss = sent;
        stopped.forEach(Machine::start);
    }

    /** The right disks return before anybody has consented, so nothing may be lost. */
    private void goBackByMistake() {
        Copy copy = dice.pick(copies);
        cluster.network().heal();
        cluster.machines().forEach(machine -> machine.clocks().misset(0));
        cluster.timeline().runFor(2 * WAIT_MICROS);
        cluster.awaitReady();
        absent = true;
        boolean lacksOne = owed.stream()
                .anyMatch(parcel -> parcel.number() >= copy.sentBefore() && groupOf(parcel.from()) == copy.group());
        cluster.timeline().runFor(WITNESSED_MICROS);
        if (lacksOne
                && cluster.machines().stream()
                        .allMatch(machine -> machine.replica().isReady())) {
            coverage.add("old_disks_by_mistake", 1);
            List<Machine> machines = cluster.group(copy.group());
            stop(cluster.machines());
            List<MemoryDisk> right = disksOf(machines);
            insert(machines, copy.disks());
            cluster.trace()
                    .note(() -> Topology.groupName(copy.group()) + " is given copy " + copies.indexOf(copy)
                            + " by mistake");
            disturbLinks();
            cluster.machines().forEach(Machine::start);
            if (cluster.timeline()
                    .runUntil(() -> cluster.leader(copy.group()).isPresent(), dice.duration(500, 4_000))) {
                unasked.add(new Violation(
                        Rule.ACKNOWLEDGED_IS_LOGGED,
                        Topology.groupName(copy.group()) + " leads on old disks, with no consent"));
            }
            stop(machines);
            insert(machines, right);
            machines.forEach(Machine::start);
        }
        absent = false;
    }

    private static List<MemoryDisk> disksOf(List<Machine> machines) {
        return machines.stream().map(machine -> machine.drive().disk().copy()).toList();
    }

    private static void insert(List<Machine> machines, List<MemoryDisk> disks) {
        for (int replica = 0; replica < machines.size(); replica++) {
            machines.get(replica).drive().insert(disks.get(replica).copy());
        }
    }

    /** Perhaps moves a shard, splits the shards, or merges them. */
    private void reshape() {
        int shards = shards().size();
        switch (dice.between(0, 4)) {
            case 0 -> move(dice.between(0, shards - 1), anyGroup());
            case 1 -> reshard(2 * shards);
            case 2 -> {
                for (int index = shards / 2; index < shards; index++) {
                    move(index, shards().get(index - shards / 2).group());
                }
                reshard(shards / 2);
            }
            default -> {}
        }
    }

    private void move(int index, int group) {
        repeatUntil(
                () -> new Command.MoveShard(shards().get(index).name(), group),
                index,
                shards -> shards.get(index).group() == group);
    }

    private void reshard(int count) {
        repeatUntil(() -> new Command.ReshardService("depot", count), 0, shards -> shards.size() == count);
    }

    /** Gives a command to the group of a shard, until every leader has seen it carried out and has nothing left to do for it. */
    private void repeatUntil(Supplier<Command> command, int index, Predicate<List<Shard>> done) {
        cluster.await("a change of the depot's shards", () -> {
            if (!done.test(shards())) {
                // Outcomes that no callback awaited are kept as failed, and stand in a resharding's way.
                cluster.administer(
                        anyNode(), anyGroup(), new Command.Messages(new Triage(Triage.Verb.DROP, "")), _ -> {});
                cluster.administer(anyNode(), shards().get(index).group(), command.get(), _ -> {});
                cluster.timeline().runFor(100_000);
            }
            return cluster.topology().groupNumbers().stream()
                    .map(cluster::awaitLeader)
                    .allMatch(leader -> done.test(shardsAt(leader)) && Restores.isSettled(leader));
        });
    }

    private List<Shard> shards() {
        cluster.awaitReady();
        return shardsAt(cluster.awaitLeader(0));
    }

    private static List<Shard> shardsAt(Machine machine) {
        return Objects.requireNonNull(machine.replica().catalog().service("depot"));
    }

    private List<Violation> judge() {
        List<Event> events =
                IntStream.range(0, KEYS).boxed().flatMap(this::eventsOf).toList();
        Map<Event, Long> times = events.stream().collect(Collectors.groupingBy(event -> event, Collectors.counting()));
        List<Violation> violations = new ArrayList<>(unasked);
        for (Event event : events) {
            Parcel parcel = event.parcel();
            // A timer whose firing was lost fires again.
            boolean mayRepeat = parcel.kind() == Kind.TIMED && parcel.number() < sentBeforeLoss;
            if (times.getOrDefault(event, 0L) > 1 && !mayRepeat) {
                violations.add(new Violation(Rule.MESSAGE_RUNS_ONCE, event + " happened twice"));
            }
            if (event.step() == Step.CALLED_BACK && !times.containsKey(new Event(Step.SENT, parcel))) {
                violations.add(new Violation(Rule.MESSAGE_RUNS_ONCE, event + ", which its sender has forgotten"));
            }
        }
        for (Parcel parcel : owed) {
            Stream.of(Step.values())
                    .filter(step -> step != Step.CALLED_BACK || parcel.kind() == Kind.WITH_CALLBACK)
                    .map(step -> new Event(step, parcel))
                    .filter(event -> !times.containsKey(event))
                    .forEach(event -> violations.add(new Violation(Rule.MESSAGE_RUNS, event + " never happened")));
        }
        if (violations.isEmpty() && !routes(events, Step.SENT).equals(routes(events, Step.ARRIVED))) {
            violations.add(new Violation(Rule.KEY_KEEPS_ORDER, "parcels arrived in another order than they were sent"));
        }
        return violations;
    }

    /** For each pair of keys, the owed messages in the order in which they took a step. */
    private Map<List<Integer>, List<Parcel>> routes(List<Event> events, Step step) {
        Set<Parcel> counted = Set.copyOf(owed);
        return events.stream()
                .filter(event -> event.step() == step)
                .map(Event::parcel)
                .filter(parcel -> parcel.kind() != Kind.TIMED && counted.contains(parcel))
                .collect(Collectors.groupingBy(parcel -> List.of(parcel.from(), parcel.to())));
    }

    private Stream<Event> eventsOf(int key) {
        return Stream.of(JsonCalls.resultOf(cluster, this::anyNode, request("events", key), Event[].class));
    }

    private static Request request(String method, Object argument) {
        return Request.update("depot", method, JsonCalls.bytesOf(argument), null);
    }

    private int anyKey() {
        return dice.between(0, KEYS - 1);
    }

    private int anyGroup() {
        return dice.pick(cluster.topology().groupNumbers());
    }

    private int anyNode() {
        return dice.pick(cluster.machines()).node();
    }
}
