package dev.stillframe.core.reads.prefetch;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.FieldPath;
import dev.stillframe.core.codec.KeyWord;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.reads.store.TableHandle;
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

        /** A quicker {@link #peek}, by a {@link KeyWord}. After a null, the row may still be found by its bytes. */
        default @Nullable Decoder peek(TableHandle table, long word) {
            return null;
        }

        /** A quicker {@link #expect}. Returns false if the row must be named by its bytes. */
        default boolean expect(TableHandle table, long word) {
            return false;
        }

        /** Names a kept result. */
        default void expectResult(Encoder key) {}

        /** The same by its key's first eight bytes, and a {@link KeyWord}. */
        default void expectResult(long prefix, long word) {}

        /** Brings in all that were named, with their misses overlapping. */
        void prefetch();

        /** Sends for a row, with nobody waiting for it. */
        void sendFor(int group, Encoder key);
    }

    private final Encoder key = new Encoder();
    private final ClueValues values = new ClueValues();

    /** Brings the rows of calls of one method and one placement into the processor's cache, a level at a time. */
    public void warm(Plan plan, Invocation[] calls, Rows rows) {
        takeArguments(plan, calls);
        for (Plan.Guess[] level : plan.levels) {
            for (Plan.Guess guess : level) {
                expect(guess, calls, plan.clues.length, rows);
            }
            rows.prefetch();
            for (Plan.Guess guess : level) {
                if (guess.yields().length > 0) {
                    takeYields(plan, guess, calls, rows);
                }
            }
        }
    }

    /** Sends for the rows that a call, which must wait anyway, is nearly sure to need and would ask for only later. */
    public void sendAhead(Plan plan, Invocation call, Rows rows) {
        takeArguments(plan, new Invocation[] {call});
        for (Plan.Guess[] level : plan.levels) {
            for (Plan.Guess guess : level) {
                TableHandle table = wordOf(guess.key(), 0) == ClueValues.UNKNOWN
                        ? null
                        : tableOf(guess, handlesOf(guess, call), call, 0);
                boolean named = table != null && writeKey(guess, table, 0);
                Decoder row = table != null && named ? rows.peek(table.group(), key) : null;
                take(plan, guess, row, 0);
                if (row == null && table != null && named && guess.sure()) {
                    rows.sendFor(table.group(), key);
                }
            }
        }
    }

    private void takeArguments(Plan plan, Invocation[] calls) {
        int width = plan.clues.length;
        values.clear(calls.length * width);
        for (int clue : plan.fromArgument) {
            FieldPath path = plan.clues[clue];
            for (int call = 0; call < calls.length; call++) {
                values.set(call * width + clue, path.leaf(), path.follow(calls[call].argument()));
            }
        }
    }

    private void expect(Plan.Guess guess, Invocation[] calls, int width, Rows rows) {
        TableHandle[] handles = handlesOf(guess, calls[0]);
        long last = ClueValues.UNKNOWN;
        for (int call = 0, base = 0; call < calls.length; call++, base += width) {
            long word = wordOf(guess.key(), base);
            if (word != ClueValues.UNKNOWN && !(word == last && repeats(guess, word, base, width))) {
                TableHandle table = tableOf(guess, handles, calls[call], base);
                if (table != null && guess.sought() instanceof Sought.Results) {
                    expectResult(guess, table, word, base, rows);
                } else if (table != null
                        && (word == KeyWord.NONE || guess.scans() || !rows.expect(table, word))
                        && writeKey(guess, table, base)) {
                    rows.expect(table.group(), key, guess.scans());
                }
            }
            last = word;
        }
    }

    private void expectResult(Plan.Guess guess, TableHandle results, long word, int base, Rows rows) {
        if (word != KeyWord.NONE) {
            rows.expectResult(results.id(), word);
        } else if (writeKey(guess, results, base)) {
            rows.expectResult(key);
        }
    }

    private void takeYields(Plan plan, Plan.Guess guess, Invocation[] calls, Rows rows) {
        TableHandle[] handles = handlesOf(guess, calls[0]);
        int width = plan.clues.length;
        long last = ClueValues.UNKNOWN;
        for (int call = 0, base = 0; call < calls.length; call++, base += width) {
            long word = wordOf(guess.key(), base);
            if (word != ClueValues.UNKNOWN && word == last && repeats(guess, word, base, width)) {
                for (int clue : guess.yields()) {
                    values.copy(base - width + clue, base + clue);
                }
            } else {
                TableHandle table = word == ClueValues.UNKNOWN ? null : tableOf(guess, handles, calls[call], base);
                take(plan, guess, table == null ? null : peek(guess, table, word, base, rows), base);
            }
            last = word;
        }
    }

    private @Nullable Decoder peek(Plan.Guess guess, TableHandle table, long word, int base, Rows rows) {
        Decoder row = word == KeyWord.NONE ? null : rows.peek(table, word);
        return row == null && writeKey(guess, table, base) ? rows.peek(table.group(), key) : row;
    }

    private void take(Plan plan, Plan.Guess guess, @Nullable Decoder row, int base) {
        for (int clue : guess.yields()) {
            FieldPath path = plan.clues[clue];
            values.set(
                    base + clue,
                    path.leaf(),
                    row == null || row.remaining() == 0
                            ? null
                            : path.follow(row.buffer(), row.position(), row.remaining()));
        }
    }

    /** Whether a call's key, which has the same word, is that of the call before it, as when both are made for one user. */
    private boolean repeats(Plan.Guess guess, long word, int base, int width) {
        if (word == KeyWord.NONE) {
            for (int clue : guess.key()) {
                if (values.shardHash(base + clue) != values.shardHash(base - width + clue)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** The {@link KeyWord} of some clues, or {@link ClueValues#UNKNOWN} if one is missing. */
    private long wordOf(int[] clues, int base) {
        long word = values.word(base + clues[0]);
        for (int part = 1; part < clues.length; part++) {
            long next = values.word(base + clues[part]);
            word = (word | next) == ClueValues.UNKNOWN ? ClueValues.UNKNOWN : KeyWord.concat(word, next);
        }
        return word;
    }

    /** For a key whose clues are all known. Returns false if it is too long. */
    private boolean writeKey(Plan.Guess guess, TableHandle table, int base) {
        key.truncate(0).i64(table.id());
        for (int clue : guess.key()) {
            values.appendTo(key, base + clue);
        }
        return key.size() <= StateKeys.MAX_BYTES;
    }

    private static TableHandle[] handlesOf(Plan.Guess guess, Invocation call) {
        return guess.handles().in(call.shard().placement(), guess.sought());
    }

    /** Null if the clue for its shard is missing. */
    private @Nullable TableHandle tableOf(Plan.Guess guess, TableHandle[] byShard, Invocation call, int base) {
        if (guess.shard() == Plan.NO_CLUE) {
            // The service may have had more shards when this was learnt.
            return byShard[
                    Math.min(
                            guess.index() == Plan.OWN_SHARD ? call.shard().index() : guess.index(),
                            byShard.length - 1)];
        }
        int clue = base + guess.shard();
        return values.word(clue) == ClueValues.UNKNOWN
                ? null
                : byShard[guess.sought().service().shardOf(values.shardHash(clue), byShard.length)];
    }
}
