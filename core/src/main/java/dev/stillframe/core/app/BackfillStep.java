package dev.stillframe.core.app;

import org.jspecify.annotations.Nullable;

/**
 * The argument of the update that stands for a method marked {@code @Backfill}. It names no row, since the shard knows where to go on, so
 * a step that is repeated or late does no harm.
 *
 * @param pass counts the times that the backfill was begun, from 1. A higher one than the shard's begins it again, and a lower one does nothing
 * @param rows the most to go through. From cluster version 7 on it may be 0, which only stores the pass
 * @param onlyLook whether it just asks for the progress
 */
public record BackfillStep(long pass, int rows, boolean onlyLook) {
    public static final int MOST_ROWS = 1000;

    /**
     * A step's result.
     *
     * @param generation that of the service's shards, which each resharding raises
     * @param visited this shard's part of the count of rows, which one of its heirs takes over in a resharding
     * @param next the key of the row that comes next, as JSON. Null if there is none, or it is long
     */
    public record Progress(
            String table,
            int group,
            long generation,
            int shards,
            long pass,
            long visited,
            boolean finished,
            @Nullable String next) {}
}
