package dev.stillframe.core.reads.prefetch;

import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.StateKeys;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Works a {@link Plan} out for some calls. One thread owns it. */
public final class Guesser {
    /** The rows of one frame. Each key lasts only for the call that it is passed to. */
    public interface Rows {
        /** A row's value, which is empty if there is no such row, or null if it is not at hand. */
        @Nullable
        Decoder peek(int group, Encoder key);

        /** Names a row to bring into the processor's cache. */
        void expect(int group, Encoder key);

        /** Brings in all that were named, with their misses overlapping. */
        void prefetch();

        /** Sends for a row, with nobody waiting for it. */
        void sendFor(int group, Encoder key);
    }

    private final Encoder key = new Encoder();

    /** Brings the rows of calls of one method into the processor's cache, a level at a time. Returns how many. */
    public int warm(Plan plan, Invocation[] calls, int count, Rows rows) {
        int width = plan.clues.length;
        @Nullable Object[] values = new Object[count * width];
        for (int call = 0; call < count; call++) {
            takeArgument(plan, calls[call], values, call * width);
        }
        int expected = 0;
        for (Plan.Guess[] level : plan.levels) {
            for (Plan.Guess guess : level) {
                for (int call = 0; call < count; call++) {
                    int base = call * width;
                    int group = repeats(guess, values, base, width)
                            ? Topology.NO_GROUP
                            : writeKey(plan, guess, calls[call], values, base);
                    if (group != Topology.NO_GROUP) {
                        rows.expect(group, key);
                        expected++;
                    }
                }
            }
            rows.prefetch();
            for (Plan.Guess guess : level) {
                for (int call = 0; call < count && guess.yields().length > 0; call++) {
                    takeYields(plan, guess, calls[call], values, call * width, rows);
                }
            }
        }
        return expected;
    }

    /** Sends for the rows that a call, which must wait anyway, is nearly sure to need and would ask for only later. */
    public void sendAhead(Plan plan, Invocation call, Rows rows) {
        @Nullable Object[] values = new Object[plan.clues.length];
        takeArgument(plan, call, values, 0);
        for (Plan.Guess[] level : plan.levels) {
            for (Plan.Guess guess : level) {
                int group = writeKey(plan, guess, call, values, 0);
                Decoder row = group == Topology.NO_GROUP ? null : rows.peek(group, key);
                if (row != null) {
                    take(plan, guess, row, values, 0);
                } else if (group != Topology.NO_GROUP && guess.sure()) {
                    rows.sendFor(group, key);
                }
            }
        }
    }

    private static void takeArgument(Plan plan, Invocation call, @Nullable Object[] values, int base) {
        for (int clue : plan.fromArgument) {
            values[base + clue] = plan.clues[clue].follow(call.argument());
        }
    }

    private void takeYields(
            Plan plan, Plan.Guess guess, Invocation call, @Nullable Object[] values, int base, Rows rows) {
        int width = plan.clues.length;
        if (repeats(guess, values, base, width)) {
            for (int clue : guess.yields()) {
                values[base + clue] = values[base - width + clue];
            }
            return;
        }
        int group = writeKey(plan, guess, call, values, base);
        Decoder row = group == Topology.NO_GROUP ? null : rows.peek(group, key);
        if (row != null) {
            take(plan, guess, row, values, base);
        }
    }

    private static void take(Plan plan, Plan.Guess guess, Decoder row, @Nullable Object[] values, int base) {
        for (int i = 0; i < guess.yields().length && row.remaining() > 0; i++) {
            int clue = guess.yields()[i];
            values[base + clue] = plan.clues[clue].follow(row.buffer(), row.position(), row.remaining());
        }
    }

    /** Whether a call's key for a row is that of the call before it, as when both are made for one user. */
    private static boolean repeats(Plan.Guess guess, @Nullable Object[] values, int base, int width) {
        if (base == 0) {
            return false;
        }
        for (int clue : guess.key()) {
            if (!Objects.equals(values[base + clue], values[base - width + clue])) {
                return false;
            }
        }
        return true;
    }

    /** Returns the row's group, or {@link Topology#NO_GROUP} if a clue is missing. */
    private int writeKey(Plan plan, Plan.Guess guess, Invocation call, @Nullable Object[] values, int base) {
        Shard shard = shardOf(plan, guess, call.shard(), values, base);
        if (shard == null) {
            return Topology.NO_GROUP;
        }
        key.truncate(0).i64(shard.prefixOf(guess.table()));
        for (int clue : guess.key()) {
            Object part = values[base + clue];
            if (part == null || !Plan.fitsInKey(part)) {
                return Topology.NO_GROUP;
            }
            plan.clues[clue].leaf().write(part, key);
        }
        return key.size() <= StateKeys.MAX_BYTES ? shard.group() : Topology.NO_GROUP;
    }

    private static @Nullable Shard shardOf(
            Plan plan, Plan.Guess guess, Shard own, @Nullable Object[] values, int base) {
        ServiceType service = guess.table().service();
        List<Shard> shards = own.placement().shardsOf(service);
        if (guess.shard() == Plan.NO_CLUE) {
            // The service may have had more shards when this was learnt.
            return guess.index() == Plan.OWN_SHARD ? own : shards.get(guess.index() % shards.size());
        }
        Object shardKey = values[base + guess.shard()];

        return shardKey == null || !Plan.fitsInKey(shardKey)
                ? null
                : shards.get(service.shardOf(plan.clues[guess.shard()].leaf().shardHash(shardKey), shards.size()));
    }
}
