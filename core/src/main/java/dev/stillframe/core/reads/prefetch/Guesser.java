package dev.stillframe.core.reads.prefetch;

import dev.stillframe.core.app.ServiceType;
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

        /**
         * A quicker {@link #expect} for the rows from one place on, by their {@link KeyWord}s and their shards' tables. It skips negative
         * words, and returns the first place whose row must be named by its bytes, or else the end.
         */
        default int expect(TableHandle[] tables, int[] shards, long[] words, int from, int end) {
            return from;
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
                locate(guess, calls, tables.length, 0);
                TableHandle table = words[0] == ClueValues.UNKNOWN ? null : tables[shards[0]];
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

    /** Works out {@link #words} and {@link #shards} for one guess, from {@code first} on. Each loop is small enough to stay in registers. */
    private void locate(Plan.Guess guess, Invocation[] calls, int shardCount, int first) {
        int count = calls.length;
        int[] parts = guess.key();
        boolean byKeyAlone = guess.shard() == Plan.NO_CLUE || guess.shard() == parts[0];
        if (parts.length == 1 && byKeyAlone) {
            takeWords(parts, values.words, parts[0] * count, count, first);
        } else {
            joinParts(guess, count, first);
            takeWords(parts, words, first, count, first);
        }
        if (guess.shard() != Plan.NO_CLUE && shardCount > 1) {
            pickByKey(guess.service(), shardCount, guess.shard() * count, count, first);
            return;
        }
        for (int call = 0; call < count; call++) {
            int index = guess.index() == Plan.OWN_SHARD ? calls[call].shard().index() : guess.index();
            // The service may have had more shards when this was learnt.
            shards[first + call] = Math.min(index, shardCount - 1);
        }
    }

    private void joinParts(Plan.Guess guess, int count, int first) {
        int[] parts = guess.key();
        long[] clues = values.words;
        for (int call = 0; call < count; call++) {
            boolean lacksShard =
                    guess.shard() != Plan.NO_CLUE && clues[guess.shard() * count + call] == ClueValues.UNKNOWN;
            long word = lacksShard ? ClueValues.UNKNOWN : clues[parts[0] * count + call];
            for (int part = 1; part < parts.length; part++) {
                long next = clues[parts[part] * count + call];
                word = (word | next) == ClueValues.UNKNOWN ? ClueValues.UNKNOWN : KeyWord.concat(word, next);
            }
            words[first + call] = word;
        }
    }

    private void takeWords(int[] parts, long[] keys, int from, int count, int first) {
        long[] located = words;
        long last = ClueValues.UNKNOWN;
        for (int call = 0; call < count; call++) {
            long word = keys[from + call];
            boolean repeated = word == last && word >= 0 && (word != KeyWord.NONE || repeats(parts, call, count));
            located[first + call] = repeated ? REPEATED : word;
            last = word;
        }
    }

    private void pickByKey(ServiceType service, int shardCount, int from, int count, int first) {
        long[] hashes = values.shardHashes;
        int[] picked = shards;
        for (int call = 0; call < count; call++) {
            picked[first + call] = service.shardOf(hashes[from + call], shardCount);
        }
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
        locate(guess, calls, tables.length, first);
        int end = first + calls.length;
        boolean ofResults = guess.sought() instanceof Sought.Results;
        for (int at = first; at < end; at++) {
            if (!ofResults && !guess.scans() && (at = rows.expect(tables, shards, words, at, end)) == end) {
                return;
            }
            if (words[at] < 0) {
                continue;
            }
            TableHandle table = tables[shards[at]];
            if (ofResults && (words[at] != KeyWord.NONE || guess.endsOpen())) {
                rows.expectResult(table.id(), words[at], guess.endsOpen());
            } else {
                expectByBytes(guess, table, at - first, calls.length, rows);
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
