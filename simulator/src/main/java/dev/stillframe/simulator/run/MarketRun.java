package dev.stillframe.simulator.run;

import dev.stillframe.core.across.backup.Pins;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.replica.Status;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.updates.archive.Moment;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedBackup;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One seed in which every feature works on one table, through faults and all of an operator's changes. A restored backup is then audited too. */
public final class MarketRun {
    /** The items of the owners from here on are only ballast. */
    static final int FIRST_STOCKED = 100;

    private static final int STOCKED_AT_ONCE = 30;
    private static final int REPEATED_AT_THE_END = 100;
    private static final int BROKERED_FROM_AFAR = 30;
    private static final long AFAR_MICROS = 120_000;
    private static final long COMMAND_MICROS = 30_000_000;

    /** How long the storm may be drawn out for a step that comes while rows are lent. Half of the storms would end without one. */
    private static final long STEP_MICROS = 10_000_000;

    private static final int SHARDS = 4;
    private static final int MOST_BACKUP_TRIES = 2;
    private static final Set<Fault> OF_CLOCKS = EnumSet.range(Fault.WALL_CLOCK_JUMP, Fault.CLOCKS_APART);
    private static final Set<Fault> OF_THE_PROBE = EnumSet.of(Fault.DIVERGED_CODE, Fault.MOVE, Fault.REDEPLOY);

    /** Beside a lost majority, any other could take a second majority, or change who the majority is. */
    private static final Set<Fault> BESIDE_A_LOSS = EnumSet.range(Fault.KILL, Fault.SLOW_DISK);

    /** How a group loses its majority. */
    private enum Loss {
        NONE,
        GRADUAL,
        AMID_A_MOVE,
        AMID_A_DEPLOYMENT
    }

    private final Dice dice;
    private final Loss loss;
    private final Plan plan;
    private final SimulatedCluster cluster;
    private final MarketScene scene;
    private final MarketDeals deals;
    private final Coverage coverage = new Coverage();
    private final List<Violation> violations = new ArrayList<>();
    private final Map<SimulatedBackup, MarketEdition> backups = new LinkedHashMap<>();
    private final MarketBills bills;
    private final Archivists archivists;
    private final Optional<Zones> zones;
    private final NavigableMap<Long, MarketEdition> editions = new TreeMap<>();
    private final @Nullable Consumer<String> trace;
    private boolean stopped;

    private MarketRun(long seed, @Nullable Consumer<String> trace) {
        this.trace = trace;
        dice = new Dice(new SplittableRandom(seed));
        loss = dice.chance(0.4) ? Loss.NONE : dice.pick(List.of(Loss.values()));
        Dice zoneDice = new Dice(new SplittableRandom(Long.rotateLeft(seed, 32)));
        plan = loss == Loss.NONE ? LostMachines.addTo(Zones.addTo(drawPlan(), zoneDice), zoneDice) : drawPlan();
        cluster = new SimulatedCluster(
                plan.topology(), plan.limits(), plan.heapBytes(), dice.random().nextLong());
        if (seed % 4 != 0) {
            cluster.machines().forEach(machine -> machine.processor().rehearseAnyLoad());
        }
        cluster.observe(new KeptRowsDamage(coverage, seed));
        scene = new MarketScene(cluster, new MarketTruth(), coverage, violations::add);
        deals = new MarketDeals(scene.truth, dice.split());
        zones = Zones.of(plan, cluster, zoneDice, violations::add);
        bills = new MarketBills(
                scene, new Dice(new SplittableRandom(~seed)), Collections.disjoint(plan.faults(), OF_CLOCKS));
        archivists = new Archivists(cluster, seed, coverage, violations::add);
    }

    /** @param trace takes a line for each thing that happens, if it is given */
    public static Outcome of(long seed, @Nullable Consumer<String> trace) {
        var run = new MarketRun(seed, trace);
        Run.guard(run::play, run.violations::add);
        run.cluster.machines().stream()
                .filter(Machine::isUp)
                .forEach(machine -> run.coverage.add(
                        Counter.READS_REHEARSED.label(),
                        machine.replica().counters().get(Counter.READS_REHEARSED)));
        return new Outcome(seed, run.plan, run.cluster.trace().hash(), run.violations, List.of(), run.coverage);
    }

    private Plan drawPlan() {
        boolean losesMajority = loss != Loss.NONE;
        Plan usual = Plan.draw(dice);
        var voters = new Topology(
                losesMajority ? dice.oneOf(2, 2, 3) : dice.between(2, 3), losesMajority ? 3 : dice.oneOf(1, 3, 3));
        Limits limits = usual.limits();
        for (Limit limit : List.of(Limit.CALL_DEPTH, Limit.SUB_READS, Limit.QUEUED_MESSAGES)) {
            limits = limits.with(limit, limit.defaultValue());
        }
        List<Fault> faults = Fault.GENERAL.stream()
                .filter(fault -> losesMajority ? BESIDE_A_LOSS.contains(fault) : !OF_THE_PROBE.contains(fault))
                .toList();
        List<Fault> chosen = new ArrayList<>(dice.some(faults, dice.oneOf(1, 2, 3, 6)));
        if (dice.chance(0.3)) {
            chosen.set(0, Fault.STANDSTILL);
        }
        var drawn = new Plan(
                Plan.withReaders(voters, dice.split()),
                limits,
                dice.oneOf(16 << 20, 64 << 20),
                chosen,
                voters.groupBound(),
                dice.duration(3_000, 7_000),
                dice.duration(losesMajority ? 1_500 : 500, 5_000),
                0,
                null,
                null);
        return dice.chance(0.33) ? drawn.onSharedNodes(dice) : drawn;
    }

    private void play() {
        follow(cluster);
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        int stocked = STOCKED_AT_ONCE * dice.oneOf(1, 4, 10);
        var items = new MarketBackfills(scene, "items", stocked, dice.split());
        var labels = new MarketBackfills(scene, "labels", 20, dice.split());
        var deployer = new MarketDeployer(scene, labels, dice.split(), gapMicrosOf(Loss.AMID_A_DEPLOYMENT));
        var traders = new MarketTraders(scene, deals, dice.split());
        var onlookers = new MarketOnlookers(scene, deals, dice.split());
        var shuffler = new ShardShuffler(
                cluster, MarketScene.SERVICE, SHARDS, coverage, dice.split(), gapMicrosOf(Loss.AMID_A_MOVE));
        deployer.install();
        boolean vacated = dice.chance(0.4);
        if (vacated) {
            vacateLastGroup();
        }
        deployer.afterEach(() -> {
            if (dice.chance(0.4)) {
                scene.after(dice.duration(20, 300), shuffler::actNow);
            }
        });
        for (int done = 0; done < stocked; done += STOCKED_AT_ONCE) {
            traders.stock(FIRST_STOCKED + done, STOCKED_AT_ONCE);
            cluster.await("the stock", traders::isIdle);
        }

        archivists.start();
        archivists.meanwhile(() -> editions.put(scene.earliestStamp(), deployer.edition()));
        onlookers.start(Collections.disjoint(plan.faults(), OF_CLOCKS));
        if (vacated) {
            borrowFromAfar(traders);
        }

        // A lost majority may lose a call that has been sent.
        if (loss == Loss.NONE) {
            bills.start();
        }
        var health = new Health(cluster);
        var nemesis = new Nemesis(cluster, plan, health, coverage, dice.split());
        nemesis.lostMachines().reportTo(violations::add);
        nemesis.start();
        traders.start();
        items.start(true);
        labels.start(true);
        deployer.start();
        shuffler.start(nemesis.operator(), loss == Loss.NONE ? dice.oneOf(0, 10) / 100.0 : 0);
        backUpLater(deployer);
        var losses = new LostMajorities(scene, traders, dice.split());
        passStorm(losses);
        nemesis.lostMachines().awaitReturns();

        stopped = true;
        bills.stop();
        List.<Runnable>of(nemesis::stop, traders::stop, items::stop, labels::stop, deployer::stop, shuffler::stop)
                .forEach(Runnable::run);
        cluster.await("the last deployment", deployer::isIdle);
        cluster.await("the last change to finish", nemesis::hasFinished);
        cluster.await("every replica to recover", health::isWhollyCalm);
        cluster.await("the last backfills", () -> items.isIdle() && labels.isIdle());
        zones.ifPresent(Zones::audit);
        losses.reinstateOldLeader(health);
        archivists.stop();
        checkArchive();
        traders.repeat(REPEATED_AT_THE_END);
        traders.repeatFirstSinceTheLoss(REPEATED_AT_THE_END);
        scene.agreeOnTheTime();
        audit(scene, traders, onlookers);
        bills.audit();
        restoreOne();
    }

    /** The pause between changes of one kind. Those that a loss waits for come often, and the others keep out of their way. */
    private long gapMicrosOf(Loss amidThem) {
        return switch (loss) {
            case NONE, GRADUAL -> dice.duration(200, 3_000);
            case AMID_A_MOVE, AMID_A_DEPLOYMENT ->
                loss == amidThem ? dice.duration(100, 300) : dice.duration(1_000, 3_000);
        };
    }

    private void passStorm(LostMajorities losses) {
        long endMicros = cluster.timeline().nowMicros() + plan.stormMicros();
        boolean sudden = loss == Loss.AMID_A_MOVE || loss == Loss.AMID_A_DEPLOYMENT;
        if (sudden || dice.chance(0.5)) {
            // Loans, hand-overs and switches last longer if a group is far away.
            IntPredicate far = node ->
                    cluster.group(0).stream().anyMatch(each -> each.housemates().contains(cluster.machine(node)));
            long lagMicros = dice.duration(5, 60);
            cluster.network().add(LinkFault.lag(cluster.nodes(far), cluster.nodes(far.negate()), lagMicros));
        }
        if (loss != Loss.NONE) {
            cluster.timeline().runFor(dice.random().nextLong(plan.stormMicros() / (sudden ? 8 : 2)));
            if (sudden) {
                losses.strikeAtAStep(
                        loss == Loss.AMID_A_MOVE ? Status::services : Status::applications, endMicros + STEP_MICROS);
            } else {
                losses.strike(false);
            }
            // A command whose node is cut off takes this long to give up, and may have to be repeated first.
            var _ = cluster.timeline().runUntil(losses::isOver, COMMAND_MICROS);
            cluster.await("the groups to rejoin", losses::isOver);
        }
        cluster.timeline().runFor(Math.max(0, endMicros - cluster.timeline().nowMicros()));
    }

    /** The vacated group's loans of several shards overlap, and come back long after other nodes can see their writes. */
    private void borrowFromAfar(MarketTraders traders) {
        Set<Integer> lender = Set.of(cluster.awaitLeader(0).node());
        Set<Integer> borrower = Set.of(
                cluster.awaitLeader(cluster.topology().groupNumbers().getLast()).node());
        List<LinkFault> far =
                List.of(LinkFault.lag(lender, borrower, AFAR_MICROS), LinkFault.lag(borrower, lender, AFAR_MICROS));
        far.forEach(cluster.network()::add);
        for (int deal = 0; deal < BROKERED_FROM_AFAR; deal++) {
            traders.broker();
            cluster.timeline().runFor(dice.random().nextLong(AFAR_MICROS));
        }
        cluster.await("the brokers' deals", traders::isIdle);
        far.forEach(cluster.network()::remove);
    }

    private void backUpLater(MarketDeployer deployer) {
        scene.after(dice.duration(500, 4_000), () -> {
            if (!stopped) {
                List<Machine> sources = Restores.sourcesOf(cluster, dice);
                if (sources.size() == cluster.topology().groupCount()) {
                    backups.put(new SimulatedBackup(cluster, sources), deployer.edition());
                }
                backUpLater(deployer);
            }
        });
    }

    /** The model judges its exports. A moment may be restored in the place of a backup. */
    private void checkArchive() {
        List<Moment> moments = archivists.check(List.of());
        new MarketExports(scene, archivists.archive()).check(archivists.someOf(moments));
        for (SimulatedBackup backup : archivists.backupsOf(moments)) {
            backups.put(
                    backup,
                    Objects.requireNonNullElse(editions.floorEntry(backup.frame()), editions.firstEntry())
                            .getValue());
        }
    }

    /** Once all that was under way has ended by itself, the cluster must serve every call, and be what the model says. */
    private void audit(MarketScene at, MarketTraders traders, MarketOnlookers onlookers) {
        settle(at, traders);
        traders.tradeInPeace();
        settle(at, traders);
        IntSupplier nodes = () -> dice.pick(at.cluster.machines()).node();
        backUpInPeace(at.cluster);
        at.cluster.timeline().runFor(LeaseRun.LATEST_MICROS);
        Answer last = JsonCalls.answerTo(at.cluster, nodes, MarketOnlookers.AUDIT);
        onlookers.take(last).seen().getFirst().found().stream()
                .filter(item -> item.dueMs() != 0)
                .limit(1)
                .forEach(item -> at.broke(Rule.ROWS_EXPIRE_ON_TIME, item + " is overdue"));
        onlookers.stopAt(JsonCalls.frameOf(last));
        traders.audit();
        at.truth.judge(at::broke);
    }

    /** The pin of a backup or a base that a fault has cut short may refuse the first try. The command makes only one more. */
    private void backUpInPeace(SimulatedCluster calm) {
        for (int tries = 0; tries < MOST_BACKUP_TRIES; tries++) {
            var backup = new SimulatedBackup(calm, Restores.awaitSources(calm, dice));
            calm.await(
                    "a backup to end",
                    () -> backup.isFinished() || !backup.refusals().isEmpty());
            if (backup.isFinished()) {
                return;
            }
            if (!Pins.isPassing(backup.refusals().getFirst().message())) {
                scene.broke(Rule.RECOVERS, "a backup got " + backup.refusals());
            }
            // As the command does, since the other groups may have pinned this try's frame.
            calm.timeline().runFor(Pins.SILENCE_MICROS + Signers.FRAME_MARGIN_MICROS);
        }
        scene.broke(Rule.RECOVERS, "no backup finishes");
    }

    /** Empties the last group of items, so that it only borrows them. */
    private void vacateLastGroup() {
        int last = cluster.topology().groupNumbers().getLast();
        for (int shard = 0; shard < SHARDS; shard++) {
            cluster.administer(0, last, new Command.MoveShard(MarketScene.SERVICE + "-" + shard, 0), _ -> {});
        }
    }

    private static void settle(MarketScene at, MarketTraders traders) {
        at.cluster.await("the last deals", traders::isIdle);
        at.cluster.await("every message and timer to run", () -> at.truth.owed().isEmpty());
        at.cluster.await(
                "every move, resharding, fill and loan to end",
                () -> at.cluster.topology().groupNumbers().stream()
                        .allMatch(group -> at.cluster
                                .leader(group)
                                .filter(Restores::isSettled)
                                .map(leader -> leader.replica().status().gauges())
                                .filter(gauges ->
                                        gauges.getOrDefault("loans", 0L) + gauges.getOrDefault("filling_indexes", 0L)
                                                == 0)
                                .isPresent()));
    }

    private void restoreOne() {
        List<SimulatedBackup> sound = backups.keySet().stream()
                .filter(each -> each.isFinished() && !scene.truth.isInDoubt(each.frame()))
                .toList();
        if (sound.isEmpty() || !violations.isEmpty() || dice.chance(0.5)) {
            return;
        }
        coverage.add("restores", 1);
        SimulatedBackup backup = dice.pick(sound);
        scene.note(() -> "the operator restores the frame " + backup.frame());
        MarketScene restored = scene.restore(backup, dice.random().nextLong());
        follow(restored.cluster);
        MarketBills.expectNoCall(restored);
        var deployer = new MarketDeployer(restored, new MarketBackfills(restored, "labels", 1, dice), dice.split(), 0);
        deployer.finishRestored(Objects.requireNonNull(backups.get(backup)));
        restored.cluster.await("a deployment in the restored cluster", deployer::isIdle);
        var later = new MarketDeals(restored.truth, dice.split());
        audit(
                restored,
                new MarketTraders(restored, later, dice.split()),
                new MarketOnlookers(restored, later, dice.split()));
        Set<Long> both = restored.truth.ids().boxed().collect(Collectors.toCollection(TreeSet::new));
        both.retainAll(scene.truth.ids().boxed().collect(Collectors.toSet()));
        scene.truth.upTo(backup.frame()).ids().forEach(both::remove);
        if (!both.isEmpty()) {
            restored.broke(Rule.IDS_ARE_UNIQUE, "a restored cluster and its original both gave " + both);
        }
    }

    private void follow(SimulatedCluster traced) {
        if (trace != null) {
            traced.trace().follow(trace);
        }
    }
}
