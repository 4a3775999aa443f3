package dev.stillframe.simulator.run;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.state.PageMiss;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.history.Circumstance;
import dev.stillframe.history.History;
import dev.stillframe.history.Operation;
import dev.stillframe.history.Reply;
import dev.stillframe.history.Setup;
import dev.stillframe.history.check.Checker;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Verdict;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.GaveUpException;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import dev.stillframe.simulator.ScratchQuirks;
import dev.stillframe.simulator.SimulatedCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One seed from start to verdict: deploy, a storm of calls and faults, recovery, an audit, and the checker. */
public final class Run {
    /** The network's share of a call's time, and a turn's. */
    private static final long GRACE_MICROS = 10_000;

    private static final long DELIVERY_WAIT_MICROS = 500_000;
    private static final int MOST_DELIVERY_WAITS = 20;
    private static final int MANY_SECTIONS_ONE_SEED_IN = 32;
    private static final int PARTITIONED_ONE_SEED_IN = 4;
    private static final int CHANGING_ERAS_ONE_SEED_IN = 16;
    private static final int ATOMIC_ONE_SEED_IN = 8;
    private static final int INDEXED_ONE_SEED_IN = 16;
    private static final int DIVERGING_ONE_SEED_IN = 16;
    private static final int SHARED_ONE_SEED_IN = 3;
    private static final int HALF_FULL_ONE_SEED_IN = 7;

    private final Dice dice;
    private final Dice alarmDice;
    private final Plan plan;
    private final SimulatedCluster cluster;
    private final Recorder recorder;
    private final Reshardings reshardings;
    private final Evolutions evolutions;
    private final Watchers watchers;
    private Optional<Visitors> visitors = Optional.empty();
    private final Archivists archivists;
    private final Optional<Zones> zones;
    private final Coverage coverage = new Coverage();
    private final List<Violation> violations = new ArrayList<>();
    private final List<Violation> excused = new ArrayList<>();
    private final List<Circumstance> overwork = new ArrayList<>();

    private Run(long seed, Function<Dice, Plan> plans) {
        dice = new Dice(new SplittableRandom(seed));
        alarmDice = new Dice(new SplittableRandom(~seed));
        Dice planDice = dice.split();
        Dice zoneDice = new Dice(new SplittableRandom(Long.rotateLeft(seed, 32)));
        Plan drawn = plans.apply(planDice);
        drawn = seed < 0 ? drawn : Zones.addTo(drawn, zoneDice);
        drawn = seed % SHARED_ONE_SEED_IN == 0 ? drawn.onSharedNodes(planDice) : drawn;
        plan = seed < 0 ? drawn : LostMachines.addTo(drawn, zoneDice);
        cluster = new SimulatedCluster(
                plan.topology(), plan.limits(), plan.heapBytes(), dice.random().nextLong());
        cluster.setScratchQuirks(scratchQuirksOf(new Dice(new SplittableRandom(Long.reverse(seed)))));
        if (seed % 5 < 2) {
            cluster.machines().forEach(machine -> machine.processor().hashApart());
        }
        if (seed % 4 != 0) {
            cluster.machines().forEach(machine -> machine.processor().rehearseAnyLoad());
        }
        if (seed % HALF_FULL_ONE_SEED_IN == 0) {
            cluster.machines().forEach(machine -> machine.drive().seemHalfFull());
        }
        recorder = new Recorder(cluster, new CertificateWatch(cluster, coverage, violations::add));
        evolutions = new Evolutions(cluster, coverage, seed, violations::add);
        reshardings = new Reshardings(cluster, coverage, seed, violations::add);
        watchers = new Watchers(cluster, coverage, seed, violations::add);
        zones = Zones.of(plan, cluster, zoneDice, violations::add);
        archivists = new Archivists(cluster, seed, coverage, violations::add);
        cluster.observe(new KeptRowsDamage(coverage, seed));
        cluster.observe(new Observer() {
            @Override
            public void stopping(Machine machine) {
                coverage.add("stops", 1);
                count(machine);
            }
        });
    }

    /** @param trace takes a line for each thing that happens, if it is given */
    public static Outcome of(long seed, @Nullable Consumer<String> trace) {
        Run run = new Run(seed, Plan::draw);
        run.judge(
                trace,
                () -> Stream.of(
                                FollowRun.of(seed, run.coverage, trace),
                                OldDisksRun.of(seed, run.coverage, trace),
                                LeaseRun.of(seed, run.coverage, trace),
                                UserRun.of(seed, run.coverage, trace),
                                KeyRun.of(seed, run.coverage, trace))
                        .flatMap(List::stream)
                        .toList());
        if (seed % PARTITIONED_ONE_SEED_IN == 1) {
            run.include(partitioned(seed, trace));
        } else if (seed % CHANGING_ERAS_ONE_SEED_IN == 3) {
            run.include(changingEras(seed, trace));
        } else if (seed % ATOMIC_ONE_SEED_IN == 6) {
            run.include(atomic(seed, trace));
        } else if (seed % INDEXED_ONE_SEED_IN == 10) {
            run.include(indexed(seed, trace));
        } else if (seed % DIVERGING_ONE_SEED_IN == 4) {
            run.include(diverging(seed, trace));
        } else if (seed % MANY_SECTIONS_ONE_SEED_IN == 0) {
            run.include(manySections(seed, trace));
        }
        return run.outcome(seed);
    }

    /** P8: the second cluster of some seeds, in which single links are cut. */
    static Outcome partitioned(long seed, @Nullable Consumer<String> trace) {
        Run run = new Run(-seed, Plan::drawPartitioned);
        if (trace != null) {
            trace.accept("A second cluster has partial partitions: " + run.plan);
        }
        run.judge(trace, List::of);
        return run.outcome(seed);
    }

    /** P3 and P4: the second cluster of other seeds, which keeps losing its timekeepers. */
    static Outcome changingEras(long seed, @Nullable Consumer<String> trace) {
        Run run = new Run(-seed, Plan::drawChangingEras);
        if (trace != null) {
            trace.accept("A second cluster loses its timekeepers: " + run.plan);
        }
        run.judge(trace, List::of);
        return run.outcome(seed);
    }

    /** P3 and P4: a cluster of several hubs. It takes long, so few seeds have it. */
    static Outcome manySections(long seed, @Nullable Consumer<String> trace) {
        Run run = new Run(-seed, Plan::drawManySections);
        if (trace != null) {
            trace.accept("A second cluster has several hubs: " + run.plan);
        }
        run.judge(trace, List::of);
        return run.outcome(seed);
    }

    /** Most readers send even their few rows to disk. */
    private static ScratchQuirks scratchQuirksOf(Dice dice) {
        return new ScratchQuirks(
                dice.oneOf(2 << 10, 1 << 30, 1 << 30, 1 << 30),
                dice.oneOf(64, 256, 4096),
                dice.oneOf(0, 0, 0, 2048, 1 << 30),
                dice.oneOf(0, 0, 2, 20) / 1000.0);
    }

    /** P12: the second cluster of yet others, which has atomic updates too. */
    static Outcome atomic(long seed, @Nullable Consumer<String> trace) {
        Run run = new Run(-seed, Dealers::drawPlan);
        run.visitors = Optional.of(new Dealers(run.cluster, run.coverage, run.dice.split(), run.violations::add));
        if (trace != null) {
            trace.accept("A second cluster has atomic updates: " + run.plan);
        }
        run.judge(trace, List::of);
        return run.outcome(seed);
    }

    /** P2: that of a few more, which has indexes. */
    static Outcome indexed(long seed, @Nullable Consumer<String> trace) {
        Run run = new Run(-seed, Librarians::drawPlan);
        run.visitors = Optional.of(new Librarians(run.cluster, run.coverage, run.dice.split(), run.violations::add));
        if (trace != null) {
            trace.accept("A second cluster has indexes: " + run.plan);
        }
        run.judge(trace, List::of);
        return run.outcome(seed);
    }

    /** P6: that of some others, which aims at what the rest seldom reach: disputes, rebuilds, and deployments of stricter types. */
    static Outcome diverging(long seed, @Nullable Consumer<String> trace) {
        Run run = new Run(-seed, Plan::drawDiverging);
        run.evolutions.insist();
        if (trace != null) {
            trace.accept("A second cluster has replicas that run wrong code: " + run.plan);
        }
        run.judge(trace, List::of);
        return run.outcome(seed);
    }

    /** P13: only a seed's first cluster, which may have watchers. */
    static Outcome firstCluster(long seed) {
        Run run = new Run(seed, Plan::draw);
        run.judge(null, List::of);
        return run.outcome(seed);
    }

    private void include(Outcome second) {
        violations.addAll(second.violations());
        excused.addAll(second.excused());
        coverage.add(second.coverage());
    }

    private void judge(@Nullable Consumer<String> trace, Supplier<List<Violation>> sequel) {
        if (trace != null) {
            cluster.trace().follow(trace);
        }
        guard(
                () -> {
                    play();
                    violations.addAll(sequel.get());
                },
                violations::add);
    }

    /** Plays a run, whose crash or endless wait is a violation too. */
    static void guard(Runnable play, Consumer<Violation> violations) {
        try {
            play.run();
        } catch (GaveUpException e) {
            violations.accept(new Violation(Rule.RECOVERS, String.valueOf(e.getMessage())));
        } catch (RuntimeException | AssertionError | PageMiss e) {
            StringWriter stack = new StringWriter();
            e.printStackTrace(new PrintWriter(stack));
            violations.accept(new Violation(Rule.NO_CRASH, stack.toString()));
        }
    }

    private Outcome outcome(long seed) {
        return new Outcome(seed, plan, cluster.trace().hash(), violations, excused, coverage);
    }

    private void play() {
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        cluster.deploy(ProbeJars.FIRST, 1);
        Map<String, Integer> placement = cluster.machine(0).replica().status().services();
        Optional<AlarmClients> alarms = AlarmClients.draw(cluster, coverage, alarmDice);
        evolutions.deploy();
        reshardings.deploy();
        visitors.ifPresent(Visitors::deploy);
        LogWatch logs = new LogWatch(cluster, violations::add);
        TimeWatch time = new TimeWatch(cluster, violations::add);
        Health health = new Health(cluster);

        archivists.start();
        Nemesis nemesis = new Nemesis(cluster, plan, health, coverage, dice.split());
        Clients clients = new Clients(cluster, plan, placement, recorder, dice.split(), nemesis::acknowledged);

        nemesis.lostMachines().reportTo(violations::add);
        nemesis.onWake(clients::greet);
        recorder.proveEvery(dice.oneOf(5, 23, Integer.MAX_VALUE));
        clients.start();
        alarms.ifPresent(AlarmClients::start);
        nemesis.start();
        reshardings.start(nemesis.operator());
        evolutions.start();
        watchers.start(reshardings.keepers());
        visitors.ifPresent(each -> each.start(nemesis.operator()));
        Restores restores = new Restores(cluster, coverage, violations::add, dice.split());
        restores.start();
        runStorm(placement);
        nemesis.operator().awaitResizing();
        nemesis.lostMachines().awaitReturns();
        clients.stop();
        alarms.ifPresent(AlarmClients::stop);
        nemesis.stop();
        reshardings.stop();
        evolutions.stop();
        visitors.ifPresent(Visitors::stop);
        restores.stop();

        cluster.await("the last change to finish", nemesis::hasFinished);
        if (cluster.topology().voting() == 1 && mayMostClocksDisagree()) {
            // Groups of one refuse to tell the time until most of their clocks agree, and the audits ask for it.
            cluster.machines().forEach(machine -> machine.clocks().misset(0));
        }
        cluster.await("every replica to recover", health::isWhollyCalm);
        cluster.awaitReady();
        archivists.stop();
        restores.add(archivists.backupsOf(archivists.check(Archivists.witnessedIn(recorder.operations()))));
        zones.ifPresent(Zones::audit);
        reshardings.audit();
        visitors.ifPresent(each -> each.audit(restores.finished()));
        cluster.await(
                "every move to end",
                () -> cluster.topology().groupNumbers().stream()
                        .allMatch(group -> cluster.leader(group)
                                .map(leader ->
                                        leader.replica().status().gauges().get("moving_shards"))
                                .equals(Optional.of(0L))));
        alarms.map(AlarmClients::audit).ifPresent(violations::addAll);
        violations.addAll(OldDisksRun.falseAlarms(cluster));
        evolutions.audit();
        watchers.audit();
        visitors.ifPresent(Visitors::callInPeace);
        clients.audit();
        cluster.await("the last calls to end", () -> recorder.unanswered().isEmpty());

        Verdict verdict = Checker.check(history(placement, logs, health, nemesis), watchers.sightings());
        for (int waits = 0; awaitsOnlyMessages(verdict) && waits < MOST_DELIVERY_WAITS; waits++) {
            cluster.timeline().runFor(DELIVERY_WAIT_MICROS);
            verdict = Checker.check(history(placement, logs, health, nemesis), watchers.sightings());
        }
        violations.addAll(verdict.violations());
        time.finish();
        excused.addAll(verdict.excused());
        excused.forEach(excuse -> coverage.add("excused_" + excuse.rule().name().toLowerCase(Locale.ROOT), 1));
        cluster.machines().forEach(this::count);
        recorder.operations().forEach(this::count);
        coverage.add("simulated_ms", cluster.timeline().nowMicros() / 1000);
        logs.stop();
        restores.check();
    }

    private void runStorm(Map<String, Integer> placement) {
        Rush rush = plan.rush();
        if (rush == null) {
            passStorm();
            return;
        }
        Crowd crowd = new Crowd(cluster, rush, placement, recorder, dice.split());
        Throttles throttles = new Throttles(cluster, dice.split());
        new LoadWatch(cluster, coverage).start();
        crowd.start();
        if (rush.throttled()) {
            throttles.start();
        }
        passStorm();
        crowd.stop();
        throttles.stop();
        overwork.addAll(throttles.circumstances());
    }

    private void passStorm() {
        Habit habit = plan.habit();
        if (habit == null) {
            cluster.timeline().runFor(plan.stormMicros());
            return;
        }
        Regulars regulars = new Regulars(cluster, habit, recorder, dice.split());
        regulars.start();
        cluster.timeline().runFor(plan.stormMicros());
        regulars.stop();
    }

    private History history(Map<String, Integer> placement, LogWatch logs, Health health, Nemesis nemesis) {
        Map<String, String> groups = new TreeMap<>();
        placement.forEach((cell, group) -> groups.put(cell, Topology.groupName(group)));
        Limits limits = plan.limits();
        Setup setup = new Setup(
                groups,
                (int) limits.get(Limit.CALL_DEPTH),
                (int) limits.get(Limit.SUB_READS),
                (int) limits.get(Limit.QUEUED_MESSAGES),
                limits.micros(Limit.STALENESS_MS),
                GRACE_MICROS);
        List<Circumstance> circumstances = new ArrayList<>(health.circumstances());
        circumstances.addAll(nemesis.circumstances());
        circumstances.addAll(overwork);
        return new History(setup, recorder.operations(), logs.blocks(), circumstances);
    }

    private static boolean awaitsOnlyMessages(Verdict verdict) {
        return !verdict.violations().isEmpty()
                && verdict.violations().stream().allMatch(violation -> violation.rule() == Rule.RECOVERS);
    }

    private void count(Machine machine) {
        for (Counter counter : Counter.values()) {
            coverage.add(counter.label(), machine.replica().counters().get(counter));
        }
    }

    private void count(Operation operation) {
        coverage.add(operation.reply() instanceof Reply.Failed failed ? "calls_" + failed.code() : "calls_answered", 1);
    }

    /** A group of one goes by up to nine nodes' clocks. A wrong minority of those must not stop it. */
    private boolean mayMostClocksDisagree() {
        List<Machine> nodes = cluster.machines().stream()
                .filter(machine -> cluster.topology().isVoter(machine.node()))
                .map(Machine::holder)
                .distinct()
                .toList();
        return 2 * nodes.stream().filter(node -> node.clocks().isMisset()).count() >= Math.min(nodes.size(), 9);
    }
}
