package dev.stillframe.core.reads.prefetch;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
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

        /** The same by its key's first eight bytes, and a {@link KeyWord}, which may lack the last part. */
        default void expectResult(long prefix, long word, boolean endsOpen) {}

        /** Brings in all that were named, with their misses overlapping. */
        void prefetch();

        /** Sends for a row, with nobody waiting for it. */
        void sendFor(int group, Encoder key);
    }

    /** In the place of a key's word: it is the key of the call before, as when both are made for one user. */
    private static final long REPEATED = -2;

    private final Encoder key = new Encoder();
    private final ClueValues values = new ClueValues();

    // For each guess of one level, and in that for each call: the word of its key, and its shard.
    private long[] words = {};
    private int[] shards = {};

    /** Brings the rows of calls of one method and one placement into the processor's cache, a level at a time. */
    public void warm(Plan plan, Invocation[] calls, Rows rows) {
        takeArguments(plan, calls);
        for (Plan.Guess[] level : plan.levels) {
            for (int i = 0; i < level.length; i++) {
                expect(level[i], calls, i * calls.length, rows);
            }
            rows.prefetch();
            for (int i = 0; i < level.length; i++) {
                if (level[i].yields().length > 0) {
                    takeYields(plan, level[i], calls, i * calls.length, rows);
                }
            }
        }
    }

    /** Sends for the rows that a call, which must wait anyway, is nearly sure to need and would ask for only later. */
    public void sendAhead(Plan plan, Invocation call, Rows rows) {
        Invocation[] calls = {call};
        takeArguments(plan, calls);
        for (Plan.Guess[] level : plan.levels) {
            for (Plan.Guess guess : level) {
                TableHandle[] tables = handlesOf(guess, call);
                TableHandle table = wordOf(guess, 0, 1) == ClueValues.UNKNOWN
                        ? null
                        : tables[shardOf(guess, calls, 0, tables.length)];
                boolean named = table != null && writeKey(guess, table, 0, 1);
                Decoder row = table != null && named ? rows.peek(table.group(), key) : null;
                for (int clue : guess.yields()) {
                    values.setFromRow(clue, plan.clues[clue], row);
                }
                if (row == null && table != null && named && guess.sure()) {
                    rows.sendFor(table.group(), key);
                }
            }
        }
    }

    private void takeArguments(Plan plan, Invocation[] calls) {
        values.clear(calls.length * plan.clues.length);
        if (words.length < calls.length * plan.rows()) {
            words = new long[calls.length * plan.rows()];
            shards = new int[words.length];
        }
        for (int clue : plan.fromArgument) {
            values.setFromArguments(clue * calls.length, plan.clues[clue], calls);
        }
    }

    /** The {@link KeyWord} of a guess's key for one call, or {@link ClueValues#UNKNOWN} if a clue is missing. */
    private long wordOf(Plan.Guess guess, int call, int count) {
        int[] parts = guess.key();
        long[] clues = values.words;
        long word = clues[parts[0] * count + call];
        for (int part = 1; part < parts.length; part++) {
            long next = clues[parts[part] * count + call];
            word = (word | next) == ClueValues.UNKNOWN ? ClueValues.UNKNOWN : KeyWord.concat(word, next);
        }
        boolean byOtherClue = guess.shard() != Plan.NO_CLUE && guess.shard() != parts[0];
        return byOtherClue && clues[guess.shard() * count + call] == ClueValues.UNKNOWN ? ClueValues.UNKNOWN : word;
    }

    private int shardOf(Plan.Guess guess, Invocation[] calls, int call, int shardCount) {
        if (shardCount == 1) {
            return 0;
        }
        if (guess.shard() != Plan.NO_CLUE) {
            return guess.service().shardOf(values.shardHashes[guess.shard() * calls.length + call], shardCount);
        }
        // The service may have had more shards when this was learnt.
        return Math.min(guess.index() == Plan.OWN_SHARD ? calls[call].shard().index() : guess.index(), shardCount - 1);
    }

    /** For a key that has no word. */
    private boolean repeats(int[] parts, int call, int count) {
        for (int clue : parts) {
            if (values.shardHashes[clue * count + call] != values.shardHashes[clue * count + call - 1]) {
                return false;
            }
        }
        return true;
    }

    private void expect(Plan.Guess guess, Invocation[] calls, int first, Rows rows) {
        TableHandle[] tables = handlesOf(guess, calls[0]);
        boolean ofResults = guess.sought() instanceof Sought.Results;
        long last = ClueValues.UNKNOWN;
        // Lists are short, so one loop does it all.
        for (int call = 0; call < calls.length; call++) {
            long word = wordOf(guess, call, calls.length);
            if (word < 0 || (word == last && (word != KeyWord.NONE || repeats(guess.key(), call, calls.length)))) {
                words[first + call] = word < 0 ? word : REPEATED;
                last = word;
                continue;
            }
            last = word;
            words[first + call] = word;
            shards[first + call] = shardOf(guess, calls, call, tables.length);
            TableHandle table = tables[shards[first + call]];
            if (ofResults && (word != KeyWord.NONE || guess.endsOpen())) {
                rows.expectResult(table.id(), word, guess.endsOpen());
            } else if (word == KeyWord.NONE || guess.scans() || !rows.expect(table, word)) {
                expectByBytes(guess, table, call, calls.length, rows);
            }
        }
    }

    private void expectByBytes(Plan.Guess guess, TableHandle table, int call, int count, Rows rows) {
        if (!writeKey(guess, table, call, count)) {
            return;
        }
        if (guess.sought() instanceof Sought.Results) {
            rows.expectResult(key);
        } else {
            rows.expect(table.group(), key, guess.scans());
        }
    }

    private void takeYields(Plan plan, Plan.Guess guess, Invocation[] calls, int first, Rows rows) {
        TableHandle[] tables = handlesOf(guess, calls[0]);
        int count = calls.length;
        for (int call = 0; call < count; call++) {
            long word = words[first + call];
            Decoder row = word < 0 ? null : peek(guess, tables[shards[first + call]], word, call, count, rows);
            for (int clue : guess.yields()) {
                if (word == REPEATED) {
                    values.repeat(clue * count + call);
                } else {
                    values.setFromRow(clue * count + call, plan.clues[clue], row);
                }
            }
        }
    }

    private @Nullable Decoder peek(Plan.Guess guess, TableHandle table, long word, int call, int count, Rows rows) {
        Decoder row = word == KeyWord.NONE ? null : rows.peek(table, word);
        return row == null && writeKey(guess, table, call, count) ? rows.peek(table.group(), key) : row;
    }

    /** For a key whose clues are all known. Returns false if it is too long. */
    private boolean writeKey(Plan.Guess guess, TableHandle table, int call, int count) {
        key.truncate(0).i64(table.id());
        for (int clue : guess.key()) {
            values.appendTo(key, clue * count + call);
        }
        return key.size() <= StateKeys.MAX_BYTES;
    }

    private static TableHandle[] handlesOf(Plan.Guess guess, Invocation call) {
        return guess.handles().in(call.shard().placement(), guess.sought());
    }
}
