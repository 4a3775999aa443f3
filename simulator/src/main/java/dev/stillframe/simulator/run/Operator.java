package dev.stillframe.simulator.run;

import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.across.change.Goal;
import dev.stillframe.core.across.change.Wish;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.SimulatedCommand;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Wishes for other readers, groups and replicas, at times against a rival, and starts the nodes that the controller brings.
 */
final class Operator implements Observer {
    private static final long POLL_MICROS = 30_000;
    private static final long RESIZING_MICROS = 12_000_000;
    private static final int MOST_NODES = 28;

    private final SimulatedCluster cluster;
    private final Health health;
    private final DiskDamage damage;
    private final Coverage coverage;
    private final Dice dice;

    private @Nullable SimulatedCommand resizing;
    private boolean busy;
    private boolean deploying;
    private int mostReplicas = Topology.MOST_REPLICAS;

    Operator(SimulatedCluster cluster, Health health, DiskDamage damage, Coverage coverage, Dice dice) {
        this.cluster = cluster;
        this.health = health;
        this.damage = damage;
        this.coverage = coverage;
        this.dice = dice;
        cluster.observe(this);
    }

    boolean isIdle() {
        return !busy;
    }

    /** For the end of a storm. A shrinking first waits for reads, so its changes of votes would otherwise meet no fault. */
    void awaitResizing() {
        SimulatedCommand begun = resizing;
        var _ = cluster.timeline().runUntil(() -> begun == null || begun.isOver(), RESIZING_MICROS);
    }

    void changeReaders() {
        Topology now = cluster.topology();
        int node = dice.pick(now.processes());
        if (!busy) {
            boolean apart = dice.chance(0.4) && now.nodeNumbers().size() < MOST_NODES;
            race(
                    apart ? Wish.ADD_READERS : "reader",
                    new Goal.OneEpoch(
                            apart
                                    ? NextEpoch.addReadersApart(now, 1)
                                    : NextEpoch.setReader(now, node, !now.isReader(node))));
        }
    }

    void changeGroups() {
        Topology now = cluster.topology();
        List<Integer> added = now.groupNumbers().stream()
                .filter(group -> group >= now.foundingGroups())
                .toList();
        List<Machine> ready = cluster.machines().stream()
                .filter(machine -> machine.settings().hasGroup()
                        && machine.isRunning()
                        && machine.replica().isReady())
                .toList();
        if (busy || ready.isEmpty()) {
            return;
        }
        if (!added.isEmpty() && dice.chance(0.5)) {
            remove(dice.pick(added));
        } else if (now.nodeNumbers().size() + now.replicas() <= MOST_NODES) {
            cluster.foundGroupsFrom(dice.pick(ready));
            health.expectNothingOf(now.groupBound());
            race(Wish.ADD_GROUPS, new Goal.OneEpoch(NextEpoch.addGroups(now, 1)));
        }
    }

    private static Map<String, String> applicationsOf(Machine machine) {
        return machine.replica().status().applications();
    }

    void remove(int group) {
        busy = true;
        empty(group);
    }

    /** Moves a group's shards away, and wishes for its removal until that is no longer refused. */
    private void empty(int group) {
        if (!cluster.topology().hasGroup(group)) {
            coverage.add("groups_removed", 1);
            finish();
            return;
        }
        var removal = command("group remove " + Topology.groupName(group), new Goal.WithoutGroup(group, false));
        moveShardsFrom(group, removal);
        when(removal::isOver, () -> empty(group));
    }

    private void moveShardsFrom(int group, SimulatedCommand removal) {
        if (removal.isOver() || !cluster.topology().hasGroup(group)) {
            return;
        }
        Machine by = dice.pick(cluster.machines());
        cluster.leader(group).stream()
                .flatMap(leader -> leader.replica().catalog().shards().stream())
                .filter(shard -> shard.group() == group)
                .forEach(shard -> cluster.administer(
                        by.node(),
                        group,
                        new Command.MoveShard(shard.name(), 0),
                        response -> deployIfTold(by, group, response)));
        cluster.timeline().after(POLL_MICROS, () -> moveShardsFrom(group, removal));
    }

    /** No shard moves between the groups that a half-done deployment has reached and those that it has not. */
    private void deployIfTold(Machine by, int group, Response response) {
        if (!deploying
                && response instanceof Failure failure
                && failure.message().endsWith("deploy again first")
                && !applicationsIn(group).equals(applicationsIn(0))) {
            deploying = true;
            coverage.add("deployments_repeated", 1);
            cluster.submitDeployment(by.node(), ProbeJars.FIRST, 1, _ -> deploying = false);
        }
    }

    private Optional<Map<String, String>> applicationsIn(int group) {
        return cluster.leader(group).map(Operator::applicationsOf);
    }

    void resize() {
        mostReplicas = Math.min(
                mostReplicas, NextEpoch.mostReplicasAfter(cluster.topology().voting()));
        int wanted = Math.min(dice.oneOf(1, 2, 3, 3, 5, 5, 7), mostReplicas);
        if (!busy && wanted * cluster.topology().groupNumbers().size() <= MOST_NODES) {
            busy = true;
            damage.limitTo(wanted);
            // No controller can see damage that has yet to show, and it would use up the losses that the next size can
            // bear.
            when(damage::isNone, () -> {
                coverage.add("resizings", 1);
                resizing = command("replicas " + wanted, new Goal.Size(wanted));
                awaitEnd(List.of(resizing));
            });
        }
    }

    private void finish() {
        damage.limitTo(Topology.MOST_REPLICAS);
        health.expectNothingOf(Topology.NO_GROUP);
        busy = false;
    }

    /** Half the time a second operator wishes for another change at the same moment. */
    private void race(String name, Goal goal) {
        busy = true;
        Topology now = cluster.topology();
        int node = dice.pick(now.processes());
        var rival = new Goal.OneEpoch(NextEpoch.setReader(now, node, !now.isReader(node)));
        awaitEnd(
                dice.chance(0.5)
                        ? List.of(command(name, goal), command("rival", rival))
                        : List.of(command(name, goal)));
    }

    private SimulatedCommand command(String name, Goal goal) {
        cluster.trace().note(() -> "the operator wishes for " + goal);
        return new SimulatedCommand(cluster, name, goal, dice.random());
    }

    private void awaitEnd(List<SimulatedCommand> commands) {
        when(() -> commands.stream().allMatch(SimulatedCommand::isOver) && isControllerIdle(), () -> {
            coverage.add(
                    "races_lost",
                    commands.stream().filter(each -> each.refusal() != null).count());
            finish();
        });
    }

    private boolean isControllerIdle() {
        return cluster.leader(Change.groupOf(cluster.topology()))
                .map(leader -> leader.replica().progress(true))
                .filter(progress ->
                        progress.change() == null || !progress.change().running())
                .isPresent();
    }

    @Override
    public void reached(Topology before, List<Machine> added) {
        coverage.add("epochs", 1);
        coverage.add("changes_of_votes", before.voting() == cluster.topology().voting() ? 0 : 1);
        added.stream().filter(machine -> machine.holder().equals(machine)).forEach(Machine::start);
        health.reassess();
    }

    private void when(BooleanSupplier condition, Runnable then) {
        cluster.timeline().after(POLL_MICROS, () -> {
            if (condition.getAsBoolean()) {
                then.run();
            } else {
                when(condition, then);
            }
        });
    }
}
