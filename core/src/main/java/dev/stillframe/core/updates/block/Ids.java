package dev.stillframe.core.updates.block;

import dev.stillframe.core.base.cluster.Settings;

/**
 * Makes ids from a group's count of them. No two groups make the same, however many are added, and a higher count gives a
 * higher id in any group. So a shard's ids go on rising when it moves, if its new group takes over the count.
 *
 * <p>The count is always that of the group which runs the update, also in a callee whose shard lies elsewhere. So the group's number
 * comes from the replica's settings, and no caller can name another.
 */
final class Ids {
    /** Counts below this give short ids, which tell only the founding groups apart. */
    private static final long FIRST_LONG_COUNT = 1L << 32;

    private static final int MOST_GROUPS = 1024;

    private Ids() {}

    static long nextCount(long count, Settings own) {
        return Math.max(count + 1, own.group() < own.topology().foundingGroups() ? 0 : FIRST_LONG_COUNT);
    }

    static long of(long count, Settings own) {
        return count * (count < FIRST_LONG_COUNT ? own.topology().foundingGroups() : MOST_GROUPS) + own.group();
    }
}
