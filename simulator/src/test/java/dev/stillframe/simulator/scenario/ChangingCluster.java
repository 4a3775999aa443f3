package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.across.change.Goal;
import dev.stillframe.core.across.change.Wish;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.replica.Status;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.SimulatedCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A cluster that counts, an operator who starts its new nodes, and the words in which {@link ControllerTest} tells of them. */
final class ChangingCluster implements Observer {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "app", services = {Front.class, Counts.class}) class App {}

            @Service(name = "front") class Front {
                @Exposed public static int total(Read cx, int key) { return cx.call(Counts::total, key); }
            }

            @Service(name = "counts") class Counts {
                static final Table<Integer, Integer> COUNT = Table.of("count", Integer.class, Integer.class);

                @Exposed public static void add(Update cx, int key) { cx.put(COUNT, key, cx.get(COUNT, key).orElse(0) + 1); }

                public static int total(Read cx, int key) { return cx.get(COUNT, key).orElse(0); }
            }
            """);

    /** Reads end sooner than usual, and so does the wait for them. */
    private static final Limits LIMITS =
            Limits.DEFAULTS.with(Limit.STALENESS_MS, 1_000).with(Limit.BLOCK_INTERVAL_MS, 20);

    final Stage stage;
    final SimulatedCluster cluster;
    final SplittableRandom random;

    /** Each epoch so far, as its votes and its replicas. */
    final List<String> sizes = new ArrayList<>();

    boolean startsNewNodes = true;
    private int total;

    ChangingCluster(Topology topology, long seed) {
        this(topology, seed, 2_000);
    }

    ChangingCluster(Topology topology, long seed, long repairAfterMs) {
        this(topology, seed, repairAfterMs, Version.NEWEST);
    }

    /** A node that is added later brings the newest version. */
    ChangingCluster(Topology topology, long seed, long repairAfterMs, int version) {
        cluster = new SimulatedCluster(topology, LIMITS.with(Limit.REPAIR_AFTER_MS, repairAfterMs), 64 << 20, seed);
        cluster.machines().forEach(machine -> machine.beginAt(version));
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        cluster.deploy(JAR, 1);
        stage = new Stage(cluster);
        random = new SplittableRandom(seed);
        cluster.foundGroupsFrom(cluster.group(0).getFirst());
        cluster.observe(this);
    }

    @Override
    public void reached(Topology before, List<Machine> added) {
        sizes.add(now().voting() + " of " + now().replicas());
        if (startsNewNodes) {
            added.stream().filter(machine -> machine.holder().equals(machine)).forEach(Machine::start);
        }
    }

    Topology now() {
        return cluster.topology();
    }

    SimulatedCommand addGroups(int count) {
        return run(Wish.ADD_GROUPS, new Goal.OneEpoch(NextEpoch.addGroups(now(), count)));
    }

    SimulatedCommand addReader() {
        return run(Wish.ADD_READERS, new Goal.OneEpoch(NextEpoch.addReadersApart(now(), 1)));
    }

    SimulatedCommand removeGroup(int group) {
        return run("group remove g" + group, new Goal.WithoutGroup(group, false));
    }

    SimulatedCommand resize(int replicas) {
        return run("replicas " + replicas, new Goal.Size(replicas));
    }

    SimulatedCommand run(String name, Goal goal) {
        return new SimulatedCommand(cluster, name, goal, random);
    }

    void succeeds(SimulatedCommand command) {
        assertThat(refusalOf(command)).isNull();
    }

    String refusalOf(SimulatedCommand command) {
        assertThat(cluster.timeline().runUntil(command::isOver, 90_000_000))
                .as("it waits for %s", command.waiting())
                .isTrue();
        return command.refusal();
    }

    /** And it still does a few seconds later. */
    void waitsFor(SimulatedCommand command, String what) {
        cluster.await("the wait for " + what, () -> command.waiting().toString().contains(what));
        stage.runFor(4_000);
        assertThat(command.isOver()).isFalse();
        assertThat(command.waiting().toString()).contains(what);
    }

    /** With no command watching. */
    void awaitIdleController() {
        cluster.await(
                "the change to end",
                () -> cluster.leader(Change.groupOf(now()))
                        .map(leader -> leader.replica().progress(false))
                        .filter(progress ->
                                progress.change() != null && !progress.change().running())
                        .isPresent());
    }

    /** The epochs that the running nodes have, but for those that have yet to be announced. */
    List<Long> epochsOf(int group) {
        return cluster.group(group).stream()
                .filter(Machine::isUp)
                .map(Machine::epoch)
                .distinct()
                .toList();
    }

    void move(String shard, int from, int to) {
        cluster.await(shard + " to move", () -> {
            stage.administer(cluster.awaitLeader(from).node(), from, new Command.MoveShard(shard, to));
            stage.runFor(200);
            Status status = cluster.awaitLeader(from).replica().status();
            return status.services().get(shard) == to && status.gauges().get("moving_shards") == 0;
        });
    }

    /** One update and one read through a node. Returns how long the slower took. */
    long count(int node) {
        Stage.Reply update = stage.update(node, "counts.add", 1);
        assertThat(update.outcome()).isEqualTo("null");
        Stage.Reply read = stage.readAfter(update.body().path("token").asText(), node, "front.total", 1);
        assertThat(read.outcome()).isEqualTo(Integer.toString(++total));
        return Math.max(update.tookMicros(), read.tookMicros());
    }

    void countOnEveryNode() {
        cluster.awaitReady();
        now().processes().forEach(this::count);
    }
}
