package dev.stillframe.simulator.run;

import java.util.EnumSet;
import java.util.List;

/** Each thing that the {@link Nemesis} can do. */
public enum Fault {
    KILL,
    POWER_CUT,
    /** A majority of a group, or all of it, loses power. */
    GROUP_OUTAGE,
    BLACKOUT,
    /** A group loses power the moment that one of its updates is acknowledged. */
    OUTAGE_ON_ACK,
    PAUSE,
    GROUP_PAUSE,
    /** A clean stop, at times while the group has no other replica to spare. */
    DRAIN,
    ISOLATION,
    /** A group's replicas are cut into two sides, which both still hear other groups. */
    GROUP_SPLIT,
    GROUP_ISOLATION,
    /** Two groups are cut off from each other, but not from the rest. */
    GROUP_PAIR_CUT,
    RANDOM_PARTITION,
    ONE_WAY_CUT,
    /** Batches are lost, repeated and reordered. */
    FLAKY_LINKS,
    /** Some links are late, or those of one process stall or crawl as TCP does on a poor network. */
    LAG,
    SLOW_DISK,
    /** A write, sync, rename or deletion fails, in the middle of whatever job it belongs to. */
    DISK_FAILURE,
    EMPTY_DISK,
    ROLLED_BACK_DISK,
    CORRUPT_DISK,
    /** A bare majority commits. Then some of it loses its disks, or gets back those of a clean stop, and meets only the replicas that were left behind. */
    AMBUSH,
    /** A replica runs code that computes some updates differently, until its next start. */
    DIVERGED_CODE,
    WALL_CLOCK_JUMP,
    /** A group restarts unheard with its wall clocks far ahead, and then pulls every cluster clock along. */
    RETURN_FROM_THE_FUTURE,
    /** A group stays down for a while, and restarts unheard with wall clocks that say that no time has passed. */
    RETURN_FROM_THE_PAST,
    /** A machine, a group or any set of machines stops with its clocks, and may wake cut off from the rest. */
    SUSPENSION,
    CLOCK_DRIFT,
    /** A group's clocks gain while other groups hear it late or not at all. */
    CLOCKS_APART,
    /** An operator moves a few of the cells in use to another group, or undoes that. */
    MOVE,

    /** A reader is added or removed, or a replica gains or loses the role. */
    READER_CHANGE,
    /** A group is added, or one that was added is removed. */
    GROUP_CHANGE,
    /** Every group gets another number of replicas. */
    RESIZING,
    REDEPLOY,
    /** Single links between a group's replicas are cut, some one way only, and so are a few that lead out of it. */
    PARTIAL_PARTITION,
    /** A replica finds one of its invariants broken. */
    BROKEN_INVARIANT,
    /** Some timekeepers restart or stand still, or some groups hear them late or not at all. */
    LOST_TIMEKEEPERS,
    /** The first group restarts with a far longer block interval, and hears all but the timekeepers late, while the clocks
     * of another gain. Only its rounds keep its stamps in order. */
    COARSE_TICKS,
    /** Every process is paused at once. */
    STANDSTILL,
    /** Every machine of one zone loses power, or is cut off. */
    ZONE_LOSS,
    /** A machine is away for so long that a spare may take its place, and then returns. */
    LOST_MACHINE;

    /** Those that any plan may have. Adding one changes the story of every seed. */
    static final List<Fault> GENERAL = List.copyOf(EnumSet.range(KILL, REDEPLOY));

    /** Whether it damages what only a group's replica has. */
    boolean needsData() {
        return this == EMPTY_DISK || this == ROLLED_BACK_DISK || this == CORRUPT_DISK || this == DIVERGED_CODE;
    }
}
