package dev.stillframe.simulator.run;

import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedBackup;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** P9: the second cluster of every fourth seed, in which clients follow a table through faults and every change of shape. */
final class FollowRun {
    private static final int ONE_SEED_IN = 4;
    private static final int FOLLOWERS = 5;
    private static final int MOST_NODES = 16;
    private static final long BACKUP_MICROS = 500_000;

    private FollowRun() {}

    static List<Violation> of(long seed, Coverage coverage, @Nullable Consumer<String> trace) {
        if (seed % ONE_SEED_IN != 0) {
            return List.of();
        }
        Dice dice = new Dice(new SplittableRandom(~seed));
        Plan plan = drawPlan(dice);
        var cluster = new SimulatedCluster(
                plan.topology(), plan.limits(), plan.heapBytes(), dice.random().nextLong());
        if (trace != null) {
            trace.accept("A second cluster has a table that is followed: " + plan);
            cluster.trace().follow(trace);
        }
        var truth = new NotesTruth();
        cluster.observe(truth);
        List<TableFollower> followers = Stream.generate(
                        () -> new TableFollower(cluster, "notes", truth::hasTableFromNow, coverage, dice.split()))
                .limit(FOLLOWERS)
                .toList();
        var operator = new NotesOperator(cluster, truth, coverage, dice.split());
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        cluster.deploy(ProbeJars.FIRST, 1);
        // Only a rollback may leave a table's rows behind, so the release without the table runs first.
        operator.deploy(NotesRelease.NONE, () -> operator.deploy(NotesRelease.PLAIN, operator::start));
        cluster.await("the notes to be deployed", operator::isIdle);

        Health health = new Health(cluster);
        Nemesis nemesis = new Nemesis(cluster, plan, health, new Coverage(), dice.split());
        operator.expect(nemesis);
        followers.forEach(TableFollower::start);
        nemesis.start();
        cluster.timeline().runFor(plan.stormMicros());
        SimulatedBackup backup = dice.chance(0.4) ? backUp(cluster) : null;
        cluster.timeline().runFor(plan.stormMicros());
        nemesis.stop();
        operator.stop();

        cluster.await("the table to be deployed again", operator::isIdle);
        followers.forEach(TableFollower::hurry);
        catchUp(cluster, followers, truth.newestStamp());
        if (backup != null && backup.isFinished() && truth.hadTableAt(backup.frame())) {
            coverage.add("followed_tables_restored", 1);
            SimulatedCluster restored =
                    backup.restore(dice.oneOf(1, 3), dice.random().nextLong());
            followers.forEach(follower -> follower.turnTo(restored, backup.frame()));
            catchUp(restored, followers, backup.frame());
        }
        return followers.stream()
                .flatMap(follower -> follower.faults(truth::faultOf).limit(1))
                .map(fault -> new Violation(Rule.COPY_IS_EXACT, fault))
                .toList();
    }

    private static void catchUp(SimulatedCluster cluster, List<TableFollower> followers, long frame) {
        cluster.await("every follower to catch up", () -> followers.stream().allMatch(each -> each.hasReached(frame)));
    }

    /** Null unless every group has a leader to copy from. */
    private static @Nullable SimulatedBackup backUp(SimulatedCluster cluster) {
        List<Integer> groups = cluster.topology().groupNumbers();
        List<Machine> leaders =
                groups.stream().flatMap(group -> cluster.leader(group).stream()).toList();
        SimulatedBackup backup = leaders.size() == groups.size() ? new SimulatedBackup(cluster, leaders) : null;
        cluster.timeline().runFor(BACKUP_MICROS);
        return backup;
    }

    /** Groups come and go in most. */
    private static Plan drawPlan(Dice dice) {
        boolean regrouped = dice.chance(0.6);
        return Stream.generate(() -> Plan.draw(dice.split()))
                .filter(plan -> plan.topology().nodeNumbers().size() <= MOST_NODES
                        && (!regrouped
                                || (plan.faults().contains(Fault.GROUP_CHANGE)
                                        && plan.faults().size() <= 4)))
                .findFirst()
                .orElseThrow();
    }
}
