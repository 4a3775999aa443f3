package dev.stillframe.drill;

import dev.stillframe.core.base.cluster.Topology;
import java.util.Locale;
import java.util.function.Consumer;

/** Each named run of faults. */
public enum Scenario {
    CALM(Reach.CLUSTER, ProcessScenarios::calm, "no fault"),
    KILL_LEADER(Reach.GROUP, ProcessScenarios::killLeader, "kill -9 of a leader"),
    FREEZE_LEADER(Reach.GROUP, ProcessScenarios::freezeLeader, "a leader is frozen, and wakes after it was replaced"),
    KILL_FOLLOWERS(Reach.GROUP, ProcessScenarios::killFollowers, "kill -9 of a minority of followers"),
    FREEZE_FOLLOWERS(Reach.GROUP, ProcessScenarios::freezeFollowers, "a minority of followers is frozen"),
    KILL_ALL(Reach.CLUSTER, ProcessScenarios::killAll, "kill -9 of a minority of each group, and then of the rest"),
    NO_MAJORITY(Reach.GROUP, ProcessScenarios::noMajority, "a group loses its majority, and the others carry on"),
    PLANNED_STOP(Reach.CLUSTER, ProcessScenarios::plannedStop, "a group is restarted one by one, and no call fails"),
    CUT_OFF(Reach.GROUP, NetworkScenarios::cutOff, "a minority hears nobody else, with and without the leader"),
    CUT_FROM_GROUP(Reach.GROUP, NetworkScenarios::cutFromGroup, "a minority with the leader hears only other groups"),
    SPLIT_GROUPS(Reach.GROUP, NetworkScenarios::splitGroups, "a whole group hears no other"),
    BYSTANDERS(Reach.CLUSTER, BystanderScenarios::calm, "no fault, with the times to compare the next six with"),
    PAUSING_LEADER(Reach.CLUSTER, BystanderScenarios::pausingLeader, "a leader pauses for 150 ms in each second"),
    DYING_LEADER(Reach.CLUSTER, BystanderScenarios::dyingLeader, "kill -9 of a leader, while other calls are timed"),
    LATE_GROUP(Reach.CLUSTER, BystanderScenarios::lateGroup, "all that a group sends to others is 600 ms late"),
    SLOW_GROUP(Reach.CLUSTER, BystanderScenarios::slowGroup, "the links inside a group take 150 ms each way"),
    FREEZE_TIMEKEEPERS(Reach.CLUSTER, BystanderScenarios::freezeTimekeepers, "one timekeeper is frozen, and then all"),
    KILL_TIMEKEEPERS(Reach.CLUSTER, BystanderScenarios::killTimekeepers, "kill -9 of one timekeeper, and then of all"),
    KILL_READERS(Reach.CLUSTER, ReaderScenarios::kill, "kill -9 of every reader"),
    FREEZE_READERS(Reach.CLUSTER, ReaderScenarios::freeze, "every reader is frozen"),
    CUT_OFF_READERS(Reach.CLUSTER, ReaderScenarios::cutOff, "the readers hear only each other"),
    SLOW_DISK(Reach.GROUP, DiskScenarios::slow, "a minority with the leader takes 800 ms for a sync"),
    FULL_DISK(Reach.GROUP, DiskScenarios::full, "a leader's disk fills up, and then a follower's"),
    FAILED_SYNC(Reach.GROUP, DiskScenarios::failedSync, "a leader's sync fails, and then a follower's"),
    CORRUPT_DISK(Reach.GROUP, DiskScenarios::corrupt, "a log, a checkpoint and a vote are damaged in turn"),
    EMPTY_DISK(Reach.GROUP, DiskScenarios::empty, "a replica returns with an empty disk"),
    OLD_DISK(Reach.GROUP, DiskScenarios::old, "a replica returns with an old copy of its disk"),
    EMPTY_DISK_WHILE_DOWN(
            Reach.GROUP, DiskScenarios::emptyWhileDown, "an empty disk, while all that know more are down"),
    OLD_DISK_WHILE_DOWN(Reach.GROUP, DiskScenarios::oldWhileDown, "an old copy, while all that know more are down"),
    CRASH_IN_CHECKPOINT(Reach.GROUP, CrashScenarios::inCheckpoint, "kill -9 with a checkpoint half written"),
    CRASH_IN_TRANSFER(
            Reach.GROUP, CrashScenarios::inTransfer, "kill -9 of a state's receiver, and then of its sources"),
    CRASH_IN_DEPLOYMENT(
            Reach.CLUSTER, CrashScenarios::inDeployment, "kill -9 of the deploying node, and then of a leader"),
    CRASH_IN_CHAIN(Reach.GROUP, CrashScenarios::inChain, "kill -9 of a leader whose updates wait for their reads");

    /** A scenario that stays within its group can run beside one in another group. */
    enum Reach {
        GROUP,
        CLUSTER
    }

    @SuppressWarnings("ImmutableEnumChecker") // References to static methods.
    private final Consumer<Act> steps;

    private final Reach reach;
    private final String description;

    Scenario(Reach reach, Consumer<Act> steps, String description) {
        this.reach = reach;
        this.steps = steps;
        this.description = description;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public String description() {
        return description;
    }

    Reach reach() {
        return reach;
    }

    void play(Act act) {
        act.stage().say("== " + label() + " in " + Topology.groupName(act.group()));
        steps.accept(act);
        Time.pass(Act.MOMENT);
    }
}
