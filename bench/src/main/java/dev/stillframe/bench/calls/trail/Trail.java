package dev.stillframe.bench.calls.trail;

import dev.stillframe.api.Application;
import dev.stillframe.api.Exposed;
import dev.stillframe.api.Read;
import dev.stillframe.api.Service;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;

/** Each row holds the key of the row to read in the next shard. */
@Application(name = "trail", services = Trail.class)
@Service(name = "trail", shards = Trail.SHARDS)
public final class Trail {
    public static final int SHARDS = 6;

    static final Table<Long, Long> NEXT =
            Table.of("next", Long.class, Long.class).perShard();

    public record Span(long from, int rows) {}

    public record Step(long key) {}

    private Trail() {}

    @Exposed
    public static void fill(Update cx, Span span) {
        for (long key = span.from(); key < span.from() + span.rows(); key++) {
            cx.put(NEXT, key, key + 1);
        }
    }

    /** Follows the rows from this shard to the last. */
    @Exposed
    public static long follow(Read cx, Step step) {
        long next = cx.get(NEXT, step.key()).orElseThrow();
        return cx.shard() + 1 == SHARDS
                ? next
                : cx.askShard(cx.shard() + 1, Trail::follow, new Step(next)).get();
    }

    @Exposed
    public static int count(Read cx, Span span) {
        return cx.scan(NEXT, span.from(), null, span.rows()).size();
    }
}
