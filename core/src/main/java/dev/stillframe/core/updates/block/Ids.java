package dev.stillframe.core.updates.block;

import dev.stillframe.core.base.cluster.Topology;

/**
 * Makes ids from a group's count of them. No two groups make the same, however many are added, and a higher count gives a
 * higher id in any group. So a shard's ids go on rising when it moves, if its new group takes over the count.
 */
final class Ids {
    /** Counts below this give short ids, which tell only the founding groups apart. */
    private static final long FIRST_LONG_COUNT = 1L << 32;

    private static final int MOST_GROUPS = 1024;

    private Ids() {}

    static long nextCount(long count, int group, Topology topology) {
        return Math.max(count + 1, group < topology.foundingGroups() ? 0 : FIRST_LONG_COUNT);
    }

    static long of(long count, int group, Topology topology) {
        return count * (count < FIRST_LONG_COUNT ? topology.foundingGroups() : MOST_GROUPS) + group;
    }
}
