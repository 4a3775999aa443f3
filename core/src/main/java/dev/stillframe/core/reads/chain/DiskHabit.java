package dev.stillframe.core.reads.chain;

import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.reads.prefetch.Habit;
import dev.stillframe.core.reads.prefetch.Lesson;
import dev.stillframe.core.reads.prefetch.Plan;
import org.jspecify.annotations.Nullable;

/**
 * What one thread knows of the calls that tend to follow one of a method's. Compiled code stops at the first row that lies on disk, and
 * would otherwise need a round of the disk for each of them. No answer depends on it.
 */
final class DiskHabit {
    private static final int LESSON_SPACING = 7;

    /** Of the rows beneath kept results too, which the usual plan leaves out. It is learnt only once a call has lacked one. */
    private @Nullable Habit rows;

    // The last call that named its shard, how many in a row had then named neighbours, and the most that ever have.
    private long lastRead;
    private int lastShard;
    private int shardsInRow;
    private int mostShardsInRow;

    @Nullable
    Lesson watch(Invocation call) {
        return rows == null ? null : rows.watch(call);
    }

    /** For a call that has lacked a row. */
    Plan plan(Plan usual) {
        if (rows == null) {
            rows = new Habit(LESSON_SPACING);
        }
        return rows.plan().rows() == 0 ? usual : rows.plan();
    }

    void named(long read, int shard) {
        shardsInRow = read == lastRead && shard == lastShard + 1 ? shardsInRow + 1 : 1;
        mostShardsInRow = Math.max(mostShardsInRow, shardsInRow);
        lastRead = read;
        lastShard = shard;
    }

    /** How many of the shards after the last that was named are likely to be asked the same. */
    int shardsAhead() {
        return mostShardsInRow - shardsInRow;
    }
}
