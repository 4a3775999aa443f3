package dev.stillframe.simulator.run;

import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.across.change.Progress;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.replica.Status;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** P14: takes machines away until a spare may have their place, lets them return at any step of that, and checks each repair. */
final class LostMachines implements Observer {
    private static final long REPAIR_MICROS = 12_000_000;
    private static final long POLL_MICROS = 50_000;
    private static final long LAG_MICROS = 1_500_000;

    private final SimulatedCluster cluster;
    private final Health health;
    private final DiskDamage damage;
    private final Coverage coverage;
    private final Dice dice;
    private final Map<Machine, Runnable> returns = new LinkedHashMap<>();
    private final Map<Integer, Machine> holders = new HashMap<>();
    private final boolean spared;
    private Consumer<Violation> violations = _ -> {};

    LostMachines(SimulatedCluster cluster, Health health, DiskDamage damage, Coverage coverage, Dice dice) {
        this.cluster = cluster;
        this.health = health;
        this.damage = damage;
        this.coverage = coverage;
        this.dice = dice;
        this.spared = !cluster.topology().spares().isEmpty();
        cluster.observe(this);
        noteHolders();
    }

    /** Gives some plans spares. */
    static Plan addTo(Plan plan, Dice dice) {
        return plan.topology().replicas() >= 3 && dice.chance(0.25) ? plan.withSpares(dice.between(1, 2)) : plan;
    }

    void reportTo(Consumer<Violation> listener) {
        violations = listener;
    }

    boolean isAway(Machine machine) {
        return returns.containsKey(machine);
    }

    /** Only one is away at a time, since other faults strike meanwhile. */
    void lose(Machine victim) {
        Machine machine = victim.holder();
        if (!returns.isEmpty() || cluster.topology().spares().isEmpty() || !damage.giveUp(machine)) {
            return;
        }
        coverage.add("machines_lost", 1);
        LinkFault cut = LinkFault.cut(
                Set.of(machine.node()), cluster.nodes(node -> cluster.topology().holderOf(node) != machine.node()));
        returns.put(machine, () -> {
            cluster.network().remove(cut);
            machine.resume();
            machine.start();
        });
        switch (dice.between(0, 2)) {
            case 0 -> machine.cutPower();
            case 1 -> machine.pause();
            default -> cluster.network().add(cut);
        }
        int process = machine.node();
        switch (dice.between(0, 3)) {
            case 0 -> returnAfter(machine, dice.duration(1_000, 6_000));
            case 1 ->
                when(machine, 0, this::isAgreed, () -> {
                    leaveASiblingBehind(machine);
                    returnAfter(machine, dice.duration(1, 300));
                });
            default ->
                when(
                        machine,
                        0,
                        () -> !cluster.topology().processes().contains(process),
                        () -> returnAfter(machine, dice.duration(1, 1_000)));
        }
    }

    /** For the end of a storm, most of which are shorter than a repair. */
    void awaitReturns() {
        var _ = cluster.timeline().runUntil(returns::isEmpty, REPAIR_MICROS);
    }

    void stop() {
        List.copyOf(returns.keySet()).forEach(this::bringBack);
    }

    /** Whether no repair is under way. */
    boolean isIdle() {
        return !spared || progress().filter(told -> !told.hasBegun()).isPresent();
    }

    @Override
    public void reached(Topology before, List<Machine> added) {
        Topology now = cluster.topology();
        for (int spare : before.spares()) {
            for (int replica : now.heldBy(spare)) {
                judge(replica, Objects.requireNonNull(holders.get(replica)));
                damage.noteBlank(cluster.machine(replica));
            }
            coverage.add("repairs", now.heldBy(spare).isEmpty() ? 0 : 1);
        }
        noteHolders();
    }

    /** The others must hold all that the old disk has certified, so that the group is left with as many copies as it had. */
    private void judge(int replica, Machine old) {
        Topology now = cluster.topology();
        if (!old.isUp()) {
            return;
        }
        Status last = old.replica().status();
        long behind = now.votersOf(now.groupOf(replica)).stream()
                .filter(sibling -> sibling != replica)
                .map(cluster::machine)
                .filter(sibling -> sibling.isUp()
                        && health.hasJoined(sibling)
                        && lacks(sibling.replica().status(), last))
                .count();
        if (now.voting() - 1 - behind < now.majority()) {
            violations.accept(new Violation(
                    Rule.REPAIRS_KEEP_COPIES,
                    old.name() + " was shut out at height " + last.height() + ", which no majority of the others has"));
        }
    }

    /** A follower has a block in its log before it hears that the block is committed. */
    private static boolean lacks(Status sibling, Status old) {
        boolean logged =
                sibling.term() == old.term() && sibling.gauges().getOrDefault("last_logged_stamp", 0L) >= old.stamp();
        return sibling.height() < old.height() && !logged;
    }

    /** The machine that returns then completes a bare majority.  */
    private void leaveASiblingBehind(Machine machine) {
        for (int group :
                cluster.topology().groupsOn(machine.node()).stream().limit(1).toList()) {
            List<Machine> followers = cluster.group(group).stream()
                    .filter(each -> !each.holder().equals(machine)
                            && !cluster.leader(group).equals(Optional.of(each)))
                    .toList();
            if (isAway(machine) && !followers.isEmpty()) {
                LinkFault lag = LinkFault.lag(
                        Set.copyOf(cluster.topology().nodesOf(group)),
                        Set.of(dice.pick(followers).node()),
                        dice.duration(300, 900));
                cluster.network().add(lag);
                health.reassess();
                cluster.timeline().after(LAG_MICROS, () -> {
                    cluster.network().remove(lag);
                    health.reassess();
                });
            }
        }
    }

    private void noteHolders() {
        cluster.machines().forEach(machine -> holders.put(machine.node(), machine));
    }

    private boolean isAgreed() {
        return progress().filter(Progress::hasPendingStep).isPresent();
    }

    private Optional<Progress> progress() {
        return cluster.leader(Change.groupOf(cluster.topology()))
                .map(leader -> leader.replica().progress(false));
    }

    private void returnAfter(Machine machine, long micros) {
        cluster.timeline().after(micros, () -> bringBack(machine));
    }

    private void when(Machine machine, long waitedMicros, BooleanSupplier condition, Runnable then) {
        if (waitedMicros >= REPAIR_MICROS || condition.getAsBoolean()) {
            then.run();
        } else if (isAway(machine)) {
            cluster.timeline().after(POLL_MICROS, () -> when(machine, waitedMicros + POLL_MICROS, condition, then));
        }
    }

    private void bringBack(Machine machine) {
        Runnable back = returns.remove(machine);
        if (back != null) {
            back.run();
            damage.takeBack(machine);
            health.reassess();
        }
    }
}
