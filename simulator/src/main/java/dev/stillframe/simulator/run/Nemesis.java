package dev.stillframe.simulator.run;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Spread;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.history.Circumstance;
import dev.stillframe.history.Span;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import dev.stillframe.simulator.PoorLinks;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.run.DiskDamage.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Injects a plan's faults until it is told to stop. Each fault ends by itself, and a stopped machine starts again. */
final class Nemesis implements Observer {
    private static final int MOST_DRIFT_PPM = 200;
    private static final long COARSE_MS = 100;
    private static final long AMBUSH_STEP_MICROS = 400_000;
    private static final long DAY_MS = 86_400_000;

    private final SimulatedCluster cluster;
    private final Plan plan;
    private final Health health;
    private final Coverage coverage;
    private final Dice dice;
    private final DiskDamage damage;
    private final Operator operator;
    private final LostMachines lost;
    private final Suspensions suspensions;
    private final List<Circumstance> gains = new ArrayList<>();
    private final Set<Machine> copiedAtStop = new HashSet<>();
    private Consumer<Machine> onWake = _ -> {};
    private boolean outageOnAck;
    private boolean coarsening;
    private boolean stopped;
    private int deploymentsInDoubt;

    Nemesis(SimulatedCluster cluster, Plan plan, Health health, Coverage coverage, Dice dice) {
        this.cluster = cluster;
        this.plan = plan;
        this.health = health;
        this.coverage = coverage;
        this.dice = dice;
        suspensions = new Suspensions(cluster);
        damage = new DiskDamage(cluster, health, dice);
        operator = new Operator(cluster, health, damage, coverage, dice);
        lost = new LostMachines(cluster, health, damage, coverage, dice);
    }

    void start() {
        cluster.observe(this);
        if (plan.faults().contains(Fault.ROLLED_BACK_DISK)) {
            cluster.machines().forEach(damage::backUp);
        }
        scheduleNext();
    }

    /** Ends every fault but those of the clocks, which a cluster has to live with. */
    void stop() {
        stopped = true;
        lost.stop();
        damage.remount();
        cluster.network().heal();
        for (Machine machine : cluster.machines()) {
            machine.drive().repair();
            machine.resume();
            stopIfWrong(machine);
            machine.setLimits(cluster.limits());
            if (!machine.settings().limits().equals(cluster.limits())) {
                machine.kill();
            }
            machine.start();
        }
        health.reassess();
    }

    LostMachines lostMachines() {
        return lost;
    }

    Operator operator() {
        return operator;
    }

    void onWake(Consumer<Machine> listener) {
        onWake = listener;
    }

    List<Circumstance> circumstances() {
        return Stream.concat(suspensions.circumstances().stream(), gains.stream())
                .toList();
    }

    /** A change that is under way goes on after the storm. */
    boolean hasFinished() {
        return operator.isIdle() && lost.isIdle();
    }

    void acknowledged(int group) {
        if (outageOnAck && !stopped) {
            outageOnAck = false;
            cluster.group(group).forEach(Machine::cutPower);
        }
    }

    @Override
    public void stopping(Machine machine) {
        if (copiedAtStop.remove(machine)) {
            damage.backUp(machine);
        }
        if (machine.holder().equals(machine) && !lost.isAway(machine)) {
            restartLater(machine);
        }
    }

    private void restartLater(Machine machine) {
        after(stopped ? 0 : dice.duration(5, 3_000), () -> {
            machine.start();
            if (!machine.isUp() && cluster.machines().contains(machine)) {
                restartLater(machine);
            }
        });
    }

    private void scheduleNext() {
        after((long) (dice.random().nextDouble(2) * plan.faultGapMicros()), () -> {
            if (!stopped) {
                List<Integer> groups = cluster.topology().groupNumbers().stream()
                        .filter(group -> group < plan.victims()
                                || group >= plan.topology().groupBound())
                        .toList();
                inject(dice.pick(plan.faults()), dice.pick(groups));
                scheduleNext();
            }
        });
    }

    private void inject(Fault fault, int group) {
        cluster.trace().note(() -> "nemesis chooses " + fault);
        List<Machine> members = cluster.group(group);
        Machine victim = victimOf(fault, group);
        switch (fault) {
            case KILL -> victim.kill();
            case BROKEN_INVARIANT -> victim.breakInvariant();
            case POWER_CUT -> victim.cutPower();
            case GROUP_OUTAGE ->
                dice.some(members, dice.between(cluster.topology().majority(), members.size()))
                        .forEach(Machine::cutPower);
            case BLACKOUT -> cluster.machines().forEach(Machine::cutPower);
            case OUTAGE_ON_ACK -> outageOnAck = true;
            case PAUSE -> pause(List.of(victim));
            case GROUP_PAUSE -> pause(members);
            case STANDSTILL -> pause(cluster.machines());
            case LOST_MACHINE -> lost.lose(victim);
            case DRAIN -> {
                if (dice.chance(0.5)) {
                    cutOffAMinorityBeside(victim, members);
                }
                victim.drain();
            }
            case ZONE_LOSS -> loseZoneOf(victim);
            case ISOLATION -> impose(LinkFault.cut(nodes(List.of(victim)), cluster.nodes(_ -> true)));
            case GROUP_SPLIT -> impose(cutWithin(members, dice.some(members, dice.between(1, members.size() / 2 + 1))));
            case GROUP_ISOLATION -> impose(cutWithin(cluster.machines(), members));
            case GROUP_PAIR_CUT -> impose(LinkFault.cut(nodes(members), nodes(cluster.group(groupAfter(group)))));
            case RANDOM_PARTITION -> impose(cutWithin(cluster.machines(), someMachines(victim)));
            case ONE_WAY_CUT -> impose(LinkFault.cutOneWay(someNodes(victim), someNodes(victim)));
            case PARTIAL_PARTITION -> cutLinks(members);
            case FLAKY_LINKS ->
                impose(new LinkFault(
                        someNodes(victim),
                        cluster.nodes(_ -> true),
                        true,
                        dice.oneOf(0, 2, 10, 40) / 100.0,
                        dice.oneOf(0, 10, 50) / 100.0,
                        0,
                        dice.duration(1, 1_000)));
            case LAG -> {
                if (dice.chance(0.4)) {
                    worsenLinks(victim.holder().node());
                } else {
                    impose(LinkFault.lag(someNodes(victim), someNodes(victim), dice.duration(10, 3_000)));
                }
            }
            case SLOW_DISK -> {
                dice.some(members, dice.oneOf(1, 1, members.size())).forEach(this::slowDown);
                slowDown(victim);
            }
            case DISK_FAILURE -> victim.drive().failAfter((int) (dice.duration(1, 100) / 1000) - 1);
            case EMPTY_DISK -> {
                if (dice.chance(0.4) && operator.isIdle() && damage.unmountMost(members)) {
                    coverage.add("majorities_unmounted", 1);
                    after(faultMicros(), damage::remount);
                } else {
                    damage.inflict(victim, Kind.EMPTY);
                }
            }
            case ROLLED_BACK_DISK -> {
                damage.inflict(victim, Kind.ROLLED_BACK);
                damage.backUp(dice.pick(members));
            }
            case CORRUPT_DISK -> damage.inflict(victim, Kind.CORRUPT);
            case AMBUSH -> ambush(members);
            case DIVERGED_CODE -> {
                damage.miscompile(victim);
                after(faultMicros(), () -> stopIfWrong(victim));
            }
            case WALL_CLOCK_JUMP -> {
                long errorMicros = dice.duration(10, DAY_MS) * dice.oneOf(-1, 1);
                cluster.trace().note(() -> "wall clocks jump to an error of " + errorMicros / 1000 + " ms");
                someMachines(victim).forEach(machine -> machine.clocks().misset(errorMicros));
            }
            case RETURN_FROM_THE_FUTURE -> {
                long errorMicros = dice.duration(100, DAY_MS);
                impose(cutWithin(cluster.machines(), members));
                members.forEach(Machine::cutPower);
                members.forEach(machine -> machine.clocks().misset(errorMicros));
                members.forEach(Machine::start);
            }
            case RETURN_FROM_THE_PAST -> {
                long errorMicros = -dice.duration(100, DAY_MS);
                impose(cutWithin(cluster.machines(), members));
                members.forEach(Machine::cutPower);
                members.forEach(machine -> machine.clocks().misset(errorMicros));
            }
            case SUSPENSION -> suspend(dice.chance(0.5) ? members : someMachines(victim));
            case CLOCK_DRIFT -> victim.clocks().drift(dice.between(-MOST_DRIFT_PPM, MOST_DRIFT_PPM));
            case CLOCKS_APART -> runAhead(members);
            case LOST_TIMEKEEPERS -> loseTimekeepers(victim);
            case COARSE_TICKS -> coarsen(cluster.group(0));
            case MOVE -> moveCells(victim);
            case READER_CHANGE -> operator.changeReaders();
            case GROUP_CHANGE -> operator.changeGroups();
            case RESIZING -> operator.resize();
            case REDEPLOY -> redeploy(victim);
        }
    }

    private void loseZoneOf(Machine victim) {
        Spread spread = cluster.spread();
        List<Machine> zone = cluster.machines().stream()
                .filter(machine -> Objects.equals(
                        spread.placeOf(machine.node()).zone(),
                        spread.placeOf(victim.node()).zone()))
                .toList();
        coverage.add("zones_lost", 1);
        if (dice.chance(0.5)) {
            zone.forEach(Machine::cutPower);
        } else {
            impose(cutWithin(cluster.machines(), zone));
        }
    }

    private void redeploy(Machine by) {
        deploymentsInDoubt++;
        cluster.submitDeployment(by.node(), dice.chance(0.5) ? ProbeJars.FIRST : ProbeJars.SECOND, 1, response -> {
            cluster.trace().note(() -> "deployment ends with " + response);
            if (!(response instanceof Failure failure) || failure.code() != Code.OUTCOME_UNKNOWN) {
                deploymentsInDoubt--;
            }
        });
    }

    /** Whether a fault may have cut one of its deployments short. Moves and other deployments must not. */
    boolean mayHaveHalvedADeployment() {
        return deploymentsInDoubt > 0 && !List.of(Fault.MOVE, Fault.REDEPLOY).containsAll(plan.faults());
    }

    /** Only the group that has a cell acts on the command, so each is told. */
    private void moveCells(Machine by) {
        List<Integer> groups = cluster.topology().groupNumbers();
        for (String cell : dice.some(
                Arguments.ALL_CELLS.subList(0, Math.min(groups.size() + 1, Arguments.ALL_CELLS.size())),
                dice.between(1, 2))) {
            var command = new Command.MoveShard(cell, dice.pick(groups));
            cluster.trace().note(() -> "the operator asks for " + command);
            groups.forEach(group -> cluster.administer(by.node(), group, command, _ -> {}));
        }
    }

    /** A group's leader or any of its replicas, or else a reader of either kind. */
    private Machine victimOf(Fault fault, int group) {
        List<Machine> readers = readers().stream()
                .filter(reader -> reader.settings().hasGroup() || !fault.needsData())
                .toList();
        if (!readers.isEmpty() && dice.chance(0.25)) {
            return dice.pick(readers);
        }
        List<Machine> members = cluster.group(group);
        return dice.chance(0.5) ? cluster.leader(group).orElse(dice.pick(members)) : dice.pick(members);
    }

    private List<Machine> readers() {
        return cluster.topology().readers().stream().map(cluster::machine).toList();
    }

    private int groupAfter(int group) {
        List<Integer> groups = cluster.topology().groupNumbers();
        return groups.get((groups.indexOf(group) + 1) % groups.size());
    }

    /** The group then needs the victim's vote. */
    private void cutOffAMinorityBeside(Machine victim, List<Machine> members) {
        List<Machine> others =
                members.stream().filter(each -> !each.equals(victim)).toList();
        impose(cutWithin(members, dice.some(others, (members.size() - 1) / 2)), dice.duration(2_000, 5_000));
    }

    private void ambush(List<Machine> members) {
        int minority = (members.size() - 1) / 2;
        List<Machine> shuffled = dice.some(members, members.size());
        List<Machine> behind = shuffled.subList(0, minority);
        List<Machine> forgetful = shuffled.subList(minority, 2 * minority);
        List<Machine> witnesses = shuffled.subList(2 * minority, members.size());
        forgetful.forEach(damage::backUp);
        if (dice.chance(0.5)) {
            spring(members, behind, forgetful, witnesses);
            return;
        }
        // The disks go back to a clean stop, whose baton may be spent, or held by a replica that is left behind.
        coverage.add("clean_stops_ambushed", forgetful.size());
        forgetful.stream().filter(Machine::isUp).forEach(machine -> copiedAtStop.add(machine.holder()));
        forgetful.forEach(Machine::drain);
        boolean claims = dice.chance(0.5);
        after(AMBUSH_STEP_MICROS, () -> {
            forgetful.forEach(Machine::start);
            after(claims ? AMBUSH_STEP_MICROS : 0, () -> {
                if (!stopped) {
                    spring(members, behind, forgetful, witnesses);
                }
            });
        });
    }

    private void spring(List<Machine> members, List<Machine> behind, List<Machine> forgetful, List<Machine> witnesses) {
        LinkFault cut = cutWithin(members, behind);
        cluster.network().add(cut);
        after(dice.duration(100, 1_000), () -> {
            cluster.network().remove(cut);
            if (!stopped) {
                forgetful.forEach(machine -> damage.inflict(machine, dice.pick(List.of(Kind.values()))));
                forgetful.forEach(Machine::start);
                impose(cutWithin(members, witnesses));
            }
        });
    }

    private void cutLinks(List<Machine> members) {
        long lengthMicros = dice.duration(2_500, 6_000);
        Machine leader = cluster.leader(members.getFirst().group()).orElse(members.getFirst());
        for (int cuts = dice.between(1, members.size()); cuts > 0; cuts--) {
            Machine one = dice.chance(0.4) ? leader : dice.pick(members);
            List<Machine> others = (dice.chance(0.8) ? members : cluster.machines())
                    .stream().filter(other -> other.node() != one.node()).toList();
            if (!others.isEmpty()) {
                List<Machine> ends = dice.some(List.of(one, dice.pick(others)), 2);
                Set<Integer> from = Set.of(ends.getFirst().node());
                Set<Integer> to = Set.of(ends.getLast().node());
                impose(dice.chance(0.6) ? LinkFault.cut(from, to) : LinkFault.cutOneWay(from, to), lengthMicros);
            }
        }
    }

    private void loseTimekeepers(Machine victim) {
        List<Machine> lost = dice.some(timekeepers(), dice.between(1, 3)).stream()
                .flatMap(keeper -> keeper.housemates().stream())
                .filter(cluster.machines()::contains)
                .toList();
        switch (dice.between(0, 5)) {
            case 0 -> {
                lost.forEach(Machine::kill);
                lost.forEach(Machine::start);
            }
            case 1 -> pause(lost);
            case 2 -> suspend(lost);
            case 3 -> impose(LinkFault.cut(nodes(lost), someNodes(victim)));
            case 4 -> impose(LinkFault.cutOneWay(nodes(lost), someNodes(victim)));
            default -> impose(LinkFault.lag(nodes(lost), someNodes(victim), dice.duration(2, 1_000)));
        }
    }

    private void coarsen(List<Machine> members) {
        if (coarsening) {
            return;
        }
        coarsening = true;
        long lengthMicros = dice.duration(3_000, 5_000);
        after(lengthMicros, () -> coarsening = false);
        List<Machine> keepers = timekeepers();
        for (Machine machine : members) {
            if (!keepers.contains(machine) && machine.settings().limits().get(Limit.BLOCK_INTERVAL_MS) != COARSE_MS) {
                machine.setLimits(plan.limits().with(Limit.BLOCK_INTERVAL_MS, COARSE_MS));
                machine.kill();
                machine.start();
            }
        }
        Set<Integer> late = cluster.nodes(
                node -> !members.contains(cluster.machine(node)) && !keepers.contains(cluster.machine(node)));
        impose(LinkFault.lag(late, nodes(members), dice.duration(100, 400)), lengthMicros);
        for (long at = 0; at < lengthMicros; at += dice.duration(250, 500)) {
            after(at, () -> overtake(members, cluster.group(groupAfter(0))));
        }
    }

    /** The group that is behind hears of the other's update only by its next round, and then finds itself deep in a tick. */
    private void overtake(List<Machine> behind, List<Machine> ahead) {
        if (!stopped) {
            long gainMicros = dice.duration(COARSE_MS, 2 * COARSE_MS);
            gain(ahead, gainMicros);
            onWake.accept(dice.pick(ahead));
            after(dice.duration(15, 30), () -> onWake.accept(dice.pick(behind)));
        }
    }

    private List<Machine> timekeepers() {
        return cluster.machines().stream()
                .filter(machine ->
                        machine.isUp() && machine.replica().status().gauges().getOrDefault("timekeeper", 0L) == 1)
                .toList();
    }

    private void runAhead(List<Machine> members) {
        LinkFault cut = cutWithin(cluster.machines(), members);
        impose(dice.chance(0.5) ? cut : LinkFault.lag(cut.from(), cut.to(), dice.duration(20, 200)));
        for (int gains = dice.between(1, 3); gains > 0; gains--) {
            long gainMicros = dice.duration(20, 200);
            after(dice.duration(1, 1_000), () -> {
                if (!stopped) {
                    cluster.trace().note(() -> "the clocks of " + cut.from() + " gain " + gainMicros / 1000 + " ms");
                    gain(members, gainMicros);
                }
            });
        }
    }

    private void gain(List<Machine> machines, long micros) {
        long now = cluster.timeline().nowMicros();
        gains.add(new Circumstance.ClockGain(new Span(now, now)));
        machines.forEach(machine -> machine.clocks().gain(micros));
    }

    private static void stopIfWrong(Machine machine) {
        if (machine.runsWrongCode()) {
            machine.kill();
        }
    }

    private void impose(LinkFault fault) {
        impose(fault, faultMicros());
    }

    private void impose(LinkFault fault, long lengthMicros) {
        cluster.network().add(fault);
        after(lengthMicros, () -> cluster.network().remove(fault));
    }

    private void worsenLinks(int process) {
        PoorLinks links = dice.chance(0.7)
                ? PoorLinks.lossy(process, dice.oneOf(5, 20, 40) / 100.0)
                : PoorLinks.crawling(process, dice.oneOf(64, 256, 2_000));
        cluster.network().add(links);
        after(faultMicros(), () -> cluster.network().remove(links));
    }

    private void pause(List<Machine> machines) {
        machines.forEach(Machine::pause);
        after(faultMicros(), () -> machines.forEach(Machine::resume));
    }

    private void suspend(List<Machine> machines) {
        boolean unsigned = dice.chance(0.6);
        long fromMicros = cluster.timeline().nowMicros();
        machines.forEach(machine -> machine.suspend(unsigned, () -> {
            if (unsigned) {
                suspensions.ended(machine, fromMicros);
            }
        }));
        LinkFault cut = cutWithin(cluster.machines(), machines);
        long lengthMicros = faultMicros();
        if (dice.chance(0.8)) {
            cluster.network().add(cut);
        }
        // A node that misses the last updates before the others wake is still within the staleness limit.
        Machine trailing = dice.pick(cluster.machines());
        after(Math.max(0, lengthMicros - dice.duration(50, 500)), () -> {
            if (!stopped) {
                impose(LinkFault.cut(nodes(List.of(trailing)), nodes(cluster.machines())));
            }
        });
        after(lengthMicros, () -> {
            cluster.network().remove(cut);
            machines.forEach(Machine::resume);
            if (!stopped) {
                wake(machines, cut);
            }
        });
    }

    /** With only the leaders out of reach, other groups' rows can be had, and no word of their doubts. */
    private void wake(List<Machine> machines, LinkFault cut) {
        List<Machine> leaders = cluster.topology().groupNumbers().stream()
                .flatMap(group -> cluster.leader(group).stream())
                .filter(leader -> !machines.contains(leader))
                .toList();
        switch (dice.between(0, 3)) {
            case 0 -> impose(cut);
            case 1, 2 -> impose(LinkFault.cut(nodes(machines), nodes(leaders)));
            default -> {}
        }
        dice.some(machines, 3).forEach(onWake);
    }

    private void slowDown(Machine machine) {
        long slownessMicros = dice.duration(10, 1_000);
        cluster.trace().note(() -> machine.name() + " has its disk slowed by up to " + slownessMicros / 1000 + " ms");
        machine.drive().slowBy(slownessMicros);
        after(faultMicros(), () -> machine.drive().slowBy(0));
    }

    /** Long enough, at times, to outlast an election, the hold and the staleness limit. */
    private long faultMicros() {
        return dice.chance(0.5) ? dice.duration(20, 1_000) : dice.duration(1_000, 5_000);
    }

    private void after(long micros, Runnable action) {
        cluster.timeline().after(micros, () -> {
            action.run();
            health.reassess();
        });
    }

    private LinkFault cutWithin(List<Machine> all, List<Machine> side) {
        return LinkFault.cut(
                nodes(side),
                nodes(all.stream().filter(machine -> !side.contains(machine)).toList()));
    }

    private List<Machine> someMachines(Machine victim) {
        List<Machine> all = cluster.machines();
        return switch (dice.between(0, 3)) {
            case 0 -> List.of(victim);
            case 1 -> victim.settings().hasGroup() ? cluster.group(victim.group()) : readers();
            case 2 -> dice.some(all, dice.between(1, all.size()));
            default -> all;
        };
    }

    private Set<Integer> someNodes(Machine victim) {
        return nodes(someMachines(victim));
    }

    private Set<Integer> nodes(List<Machine> machines) {
        return cluster.nodes(node -> machines.contains(cluster.machine(node)));
    }
}
