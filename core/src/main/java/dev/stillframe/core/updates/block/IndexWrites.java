package dev.stillframe.core.updates.block;

import dev.stillframe.api.Rejected;
import dev.stillframe.core.app.IndexEntry;
import dev.stillframe.core.app.IndexFill;
import dev.stillframe.core.app.IndexFill.Stage;
import dev.stillframe.core.app.IndexReads;
import dev.stillframe.core.app.IndexType;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.run.IndexCalls;
import dev.stillframe.core.group.run.Run;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.runtime.call.Code;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** All that one run of an update writes to the indexes of its shard. Entries go into its {@link Transaction} beside their rows. */
final class IndexWrites {
    /** What one step of a fill reads. */
    private static final int STEP_BYTES = 256 << 10;

    private record Change(
            IndexType index,
            @Nullable IndexEntry before,
            @Nullable IndexEntry after) {}

    private final Run run;
    private final IndexCalls calls;
    private final Shard shard;
    private final Transaction transaction;

    IndexWrites(Run run, Shard shard, Transaction transaction) {
        this.run = run;
        this.calls = new IndexCalls(run);
        this.shard = shard;
        this.transaction = transaction;
    }

    /** For a row that is about to get a value, or none. Service code can catch what this throws, so it has then written nothing. */
    void change(TableType table, byte[] row, byte @Nullable [] value) {
        byte[] old = transaction.get(row);
        List<Change> changes = new ArrayList<>(table.indexes().size());
        for (IndexType index : table.indexes()) {
            IndexEntry after = value == null ? null : index.entryOf(row, value);
            IndexEntry before = old == null ? null : index.entryOfStored(row, old);
            if (!Objects.equals(before, after)) {
                if (after != null && index.isUnique()) {
                    claim(index, after);
                }
                changes.add(new Change(index, before, after));
            }
        }
        for (Change change : changes) {
            if (change.before() != null) {
                transaction.delete(
                        change.before().under(shard.prefixOf(change.index().entries())));
            }
            put(change.index(), change.after());
        }
    }

    private void put(IndexType index, @Nullable IndexEntry entry) {
        if (entry != null) {
            TableType entries = index.entries();
            transaction.put(
                    entry.under(shard.prefixOf(entries)), entries.value().toBytes(entry.split()));
        }
    }

    /** An atomic update keeps what it has found empty so until its commit. */
    private void claim(IndexType index, IndexEntry entry) {
        if (shard.service().isSharded() && transaction.atomicRows() == null) {
            throw calls.refuse(
                    Code.SERVICE_ERROR,
                    run.path() + " gives a row a new key in the unique index " + index
                            + ", so it must be marked @Atomic");
        }
        if (firstWithRival(index, List.of(entry), false) != null) {
            throw new Rejected("key_taken", index.describeKey(entry) + " of " + index + " is taken");
        }
    }

    /** One of some entries whose key another has too, in any shard. {@code stored} says that they are in this shard already. */
    private @Nullable IndexEntry firstWithRival(IndexType index, List<IndexEntry> entries, boolean stored) {
        List<byte[]> keys = entries.stream().map(IndexEntry::indexKey).toList();
        List<@Nullable Object> answers = calls.each(
                index.rivalRead(),
                calls.shards(),
                other -> IndexReads.askRival(keys, stored && other == shard.index() ? 1 : 0, stored));
        for (Object answer : answers) {
            if (answer instanceof Integer place && place >= 0) {
                return entries.get(place);
            }
        }
        if (answers.contains(IndexReads.NOT_FILLED)) {
            throw calls.refuseAsUnfilled(index);
        }
        return null;
    }

    /** Updates keep the entries of the rows that they write from the fill's start, so one pass over the keys leaves none out. */
    void fill(IndexType index, int limit) {
        byte[] key = IndexType.fillKey(shard.prefixOf(index.fills()));
        IndexFill fill = index.readFill(transaction.get(key));
        if (fill == null) {
            return;
        }
        Encoder from =
                new Encoder().i64(shard.prefixOf(fill.stage() == Stage.FILLING ? index.table() : index.entries()));
        byte[] to = StateKeys.after(from.toBytes());
        List<Entry> rows = transaction.scan(new Range(from.raw(fill.next()).toBytes(), to, limit, false), STEP_BYTES);
        boolean more = rows.size() == limit || Range.bytesOf(rows) > STEP_BYTES;
        switch (fill.stage()) {
            case CLEARING -> {
                int compared = deleteStrays(index, rows);
                more |= compared < rows.size();
                rows = rows.subList(0, compared);
            }
            case FILLING -> rows.forEach(row -> put(index, entryOf(index, row)));
            case CHECKING -> requireUnique(index, rows);
        }
        if (more) {
            byte[] last = rows.getLast().key();
            byte[] next = Arrays.copyOfRange(last, Long.BYTES, last.length + 1);
            transaction.put(key, index.valueOf(new IndexFill(fill.stage(), next, fill.rows() + rows.size())));
        } else if (fill.stage() == Stage.CLEARING) {
            transaction.put(key, index.valueOf(IndexFill.beginning(Stage.FILLING)));
        } else if (fill.stage() == Stage.FILLING && index.isUnique()) {
            transaction.put(key, index.valueOf(IndexFill.beginning(Stage.CHECKING)));
        } else {
            transaction.delete(key);
        }
    }

    /** Returns how many of the entries it has compared with their rows, which may be large. */
    private int deleteStrays(IndexType index, List<Entry> entries) {
        int compared = 0;
        for (long bytes = 0; compared < entries.size() && bytes <= STEP_BYTES; compared++) {
            Entry stored = entries.get(compared);
            IndexEntry entry = index.readEntry(stored.key(), stored.value());
            byte[] row = entry.rowUnder(shard.prefixOf(index.table()));
            byte[] value = transaction.get(row);
            bytes += value == null ? 0 : value.length;
            if (value == null || !entry.equals(index.entryOfStored(row, value))) {
                transaction.delete(stored.key());
            }
        }
        return compared;
    }

    private @Nullable IndexEntry entryOf(IndexType index, Entry row) {
        try {
            return index.entryOf(row.key(), row.value());
        } catch (RuntimeException | AssertionError e) {
            throw new Rejected("its function fails on " + index.describeRow(row.key()) + " ("
                    + ServiceMethod.describe(e) + "). Change or delete that row, or deploy a function that takes it");
        }
    }

    private void requireUnique(IndexType index, List<Entry> rows) {
        List<IndexEntry> entries = rows.stream()
                .map(row -> index.readEntry(row.key(), row.value()))
                .toList();
        IndexEntry shared = firstWithRival(index, entries, true);
        if (shared != null) {
            throw new Rejected(index.describeRowOf(shared) + " shares " + index.describeKey(shared)
                    + " with another. Change or delete one of them");
        }
    }
}
