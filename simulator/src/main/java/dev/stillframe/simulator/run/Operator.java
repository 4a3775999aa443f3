package dev.stillframe.simulator.run;

import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.history.Json;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Changes readers, groups and replicas as the commands do, at times against a rival, but waits only for what safety needs. It
 * tells one node of each epoch at a time, and the links have to do the rest.
 */
final class Operator {
    private static final long POLL_MICROS = 30_000;
    private static final int MOST_NODES = 28;

    private final SimulatedCluster cluster;
    private final Health health;
    private final DiskDamage damage;
    private final Coverage coverage;
    private final Dice dice;
    private final Proposals register;
    private boolean busy;
    private boolean deploying;
    private int mostReplicas = Topology.MOST_REPLICAS;

    Operator(SimulatedCluster cluster, Health health, DiskDamage damage, Coverage coverage, Dice dice) {
        this.cluster = cluster;
        this.health = health;
        this.damage = damage;
        this.coverage = coverage;
        this.dice = dice;
        this.register = new Proposals(cluster, dice);
    }

    boolean isIdle() {
        return !busy;
    }

    void changeReaders() {
        Topology now = cluster.topology();
        int node = dice.pick(now.processes());
        if (!busy) {
            boolean apart = dice.chance(0.4) && now.nodeNumbers().size() < MOST_NODES;
            race(
                    apart ? NextEpoch.addReadersApart(now, 1) : NextEpoch.setReader(now, node, !now.isReader(node)),
                    this::finish);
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
            race(NextEpoch.addGroups(now, 1), () -> equip(now.groupBound()));
        }
    }

    /** Deployments that did not know of the group have left it out. */
    private void equip(int group) {
        when(() -> isInformed(cluster.leader(0)) && isInformed(cluster.leader(group)), () -> {
            Machine source = cluster.leader(0).orElseThrow();
            boolean alike = applicationsOf(source)
                    .equals(applicationsOf(cluster.leader(group).orElseThrow()));
            coverage.add("groups_equipped", alike ? 0 : 1);
            cluster.submitEquipment(source.node(), group, response -> {
                if (response instanceof Answer) {
                    health.expectNothingOf(Topology.NO_GROUP);
                    finish();
                } else {
                    equip(group);
                }
            });
        });
    }

    private boolean isInformed(Optional<Machine> leader) {
        return leader.filter(machine -> machine.epoch() == cluster.topology().epoch()
                        && machine.replica().isReady())
                .isPresent();
    }

    private static Map<String, String> applicationsOf(Machine machine) {
        return machine.replica().status().applications();
    }

    void remove(int group) {
        busy = true;
        retire(group);
    }

    /** Moves a group's shards away, and asks it again and again whether it may go. */
    private void retire(int group) {
        Machine by = dice.pick(cluster.machines());
        cluster.leader(group).stream()
                .flatMap(leader -> leader.replica().catalog().shards().stream())
                .filter(shard -> shard.group() == group)
                .forEach(shard -> cluster.administer(
                        by.node(),
                        group,
                        new Command.MoveShard(shard.name(), 0),
                        response -> deployIfTold(by, group, response)));
        cluster.administer(by.node(), group, new Command.RetireGroup(register.epochToRetireIn()), response -> {
            if (response instanceof Answer answer
                    && Json.parse(answer.json()).path("waiting").isEmpty()) {
                coverage.add("groups_removed", 1);
                race(NextEpoch.removeGroup(cluster.topology(), group), this::finish);
            } else {
                cluster.timeline().after(POLL_MICROS, () -> retire(group));
            }
        });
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
            stepToward(wanted);
        }
    }

    private void stepToward(int wanted) {
        Topology now = cluster.topology();
        boolean done = NextEpoch.hasSize(now, wanted);
        Topology next = done ? now : NextEpoch.resize(now, wanted);
        when(() -> isSettled() && (next.voting() == now.voting() || areVotersWhole(next)), () -> {
            if (done) {
                coverage.add("resizings", 1);
                finish();
            } else {
                register.agree(List.of(next), _ -> take(next, () -> stepToward(wanted)));
            }
        });
    }

    private void finish() {
        damage.limitTo(Topology.MOST_REPLICAS);
        busy = false;
    }

    /** Half the time a second operator proposes another change at the same moment, and the loser gives up. */
    private void race(Topology own, Runnable then) {
        busy = true;
        Topology now = cluster.topology();
        int node = dice.pick(now.processes());
        Topology rival = NextEpoch.setReader(now, node, !now.isReader(node));
        register.agree(dice.chance(0.5) ? List.of(own, rival) : List.of(own), agreed -> {
            if (agreed.equals(own)) {
                take(own, then);
            } else {
                coverage.add("races_lost", 1);
                health.expectNothingOf(Topology.NO_GROUP);
                take(agreed, this::finish);
            }
        });
    }

    private void take(Topology next, Runnable then) {
        busy = true;
        coverage.add("epochs", 1);
        List<Machine> leaving = cluster.machines().stream()
                .filter(machine -> !next.hasNode(machine.node()))
                .toList();
        cluster.begin(next).forEach(Machine::start);
        // One that is not told lingers under its old topology.
        leaving.stream().filter(_ -> dice.chance(0.5)).forEach(machine -> machine.hear(next));
        health.reassess();
        tell(next);
        when(
                () -> cluster.machines().stream()
                        .anyMatch(machine -> isOld(machine) && machine.epoch() == next.epoch()),
                then);
    }

    private boolean isOld(Machine machine) {
        return machine.given().epoch() < cluster.topology().epoch();
    }

    private void tell(Topology next) {
        if (cluster.topology().epoch() == next.epoch()
                && cluster.machines().stream().anyMatch(machine -> machine.epoch() < next.epoch())) {
            dice.pick(cluster.machines()).hear(next);
            cluster.timeline().after(dice.duration(10, 500), () -> tell(next));
        }
    }

    private boolean isSettled() {
        Topology now = cluster.topology();
        return now.groupNumbers().stream()
                .allMatch(group -> cluster.group(group).stream()
                        .anyMatch(machine -> machine.isRunning()
                                && machine.replica().footing().settledEpoch() == now.epoch()));
    }

    /** A replica that has never joined, or has lost its disk, would use up the losses that the next size can bear. */
    private boolean areVotersWhole(Topology next) {
        return damage.isNone()
                && cluster.machines().stream()
                        .filter(machine ->
                                next.isVoter(machine.node()) && next.replicaOf(machine.node()) < next.voting())
                        .allMatch(health::hasEverJoined);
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
