package dev.stillframe.core.reads.prefetch;

import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.FieldPath;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.StateKeys;
import org.jspecify.annotations.Nullable;

/** Works a {@link Plan} out for some calls. One thread owns it. */
public final class Guesser {
    /** The rows of one frame. Each key lasts only for the call that it is passed to. */
    public interface Rows {
        /** A row's value, which is empty if there is no such row, or null if it is not at hand. */
        @Nullable
        Decoder peek(int group, Encoder key);

        /** Names a row, or the start of a scan, to bring into the processor's cache. */
        void expect(int group, Encoder key, boolean scans);

        /** Brings in all that were named, with their misses overlapping. */
        void prefetch();

        /** Sends for a row, with nobody waiting for it. */
        void sendFor(int group, Encoder key);
    }

    private final Encoder key = new Encoder();
    private final ClueValues values = new ClueValues();

    /** Brings the rows of calls of one method into the processor's cache, a level at a time. */
    public void warm(Plan plan, Invocation[] calls, Rows rows) {
        int width = plan.clues.length;
        values.clear(calls.length * width);
        for (int call = 0; call < calls.length; call++) {
            takeArgument(plan, calls[call], call * width);
        }
        for (Plan.Guess[] level : plan.levels) {
            for (Plan.Guess guess : level) {
                expect(guess, calls, width, rows);
            }
            rows.prefetch();
            for (Plan.Guess guess : level) {
                for (int call = 0; call < calls.length && guess.yields().length > 0; call++) {
                    takeYields(plan, guess, calls[call], call * width, rows);
                }
            }
        }
    }

    /** Sends for the rows that a call, which must wait anyway, is nearly sure to need and would ask for only later. */
    public void sendAhead(Plan plan, Invocation call, Rows rows) {
        values.clear(plan.clues.length);
        takeArgument(plan, call, 0);
        for (Plan.Guess[] level : plan.levels) {
            for (Plan.Guess guess : level) {
                int group = writeKey(guess, call.shard(), 0);
                Decoder row = group == Topology.NO_GROUP ? null : rows.peek(group, key);
                if (row != null) {
                    take(plan, guess, row, 0);
                } else if (group != Topology.NO_GROUP && guess.sure()) {
                    rows.sendFor(group, key);
                }
            }
        }
    }

    private void expect(Plan.Guess guess, Invocation[] calls, int width, Rows rows) {
        for (int call = 0; call < calls.length; call++) {
            int base = call * width;
            int group = repeats(guess, base, width) ? Topology.NO_GROUP : writeKey(guess, calls[call].shard(), base);
            if (group != Topology.NO_GROUP) {
                rows.expect(group, key, guess.scans());
            }
        }
    }

    private void takeArgument(Plan plan, Invocation call, int base) {
        for (int clue : plan.fromArgument) {
            FieldPath path = plan.clues[clue];
            values.set(base + clue, path.leaf(), path.follow(call.argument()));
        }
    }

    private void takeYields(Plan plan, Plan.Guess guess, Invocation call, int base, Rows rows) {
        int width = plan.clues.length;
        if (repeats(guess, base, width)) {
            for (int clue : guess.yields()) {
                values.copy(base - width + clue, base + clue);
            }
            return;
        }
        int group = writeKey(guess, call.shard(), base);
        Decoder row = group == Topology.NO_GROUP ? null : rows.peek(group, key);
        if (row != null) {
            take(plan, guess, row, base);
        }
    }

    private void take(Plan plan, Plan.Guess guess, Decoder row, int base) {
        for (int i = 0; i < guess.yields().length && row.remaining() > 0; i++) {
            int clue = guess.yields()[i];
            FieldPath path = plan.clues[clue];
            values.set(base + clue, path.leaf(), path.follow(row.buffer(), row.position(), row.remaining()));
        }
    }

    /** Whether a call's key for a row is that of the call before it, as when both are made for one user. */
    private boolean repeats(Plan.Guess guess, int base, int width) {
        if (base == 0) {
            return false;
        }
        for (int clue : guess.key()) {
            if (!values.areAlike(base + clue, base - width + clue)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the row's group, or {@link Topology#NO_GROUP} if a clue is missing. */
    private int writeKey(Plan.Guess guess, Shard own, int base) {
        Shard shard = shardOf(guess, own, base);
        if (shard == null) {
            return Topology.NO_GROUP;
        }
        key.truncate(0).i64(shard.prefixOf(guess.table()));
        for (int clue : guess.key()) {
            if (!values.isKnown(base + clue)) {
                return Topology.NO_GROUP;
            }
            values.appendTo(key, base + clue);
        }
        return key.size() <= StateKeys.MAX_BYTES ? shard.group() : Topology.NO_GROUP;
    }

    private @Nullable Shard shardOf(Plan.Guess guess, Shard own, int base) {
        ServiceType service = guess.table().service();
        Placement placement = own.placement();
        int count = placement.countOf(service);
        if (guess.shard() == Plan.NO_CLUE) {
            // The service may have had more shards when this was learnt.
            return guess.index() == Plan.OWN_SHARD ? own : placement.shard(service, Math.min(guess.index(), count - 1));
        }
        int clue = base + guess.shard();
        return values.isKnown(clue) ? placement.shard(service, service.shardOf(values.shardHash(clue), count)) : null;
    }
}
