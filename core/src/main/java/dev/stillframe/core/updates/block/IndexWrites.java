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
    private final Shard shard;
    private final Transaction transaction;

    IndexWrites(Run run, Shard shard, Transaction transaction) {
        this.run = run;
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
        if (index.needsAtomicClaims() && transaction.atomicRows() == null) {
            throw new IndexCalls(run, index)
                    .refuse(
                            Code.SERVICE_ERROR,
                            run.path() + " gives a row a new key in the unique index " + index
                                    + ", so it must be marked @Atomic");
        }
        if (firstWithRival(index, List.of(entry), false) != null) {
            // Any caller may be shown this, and the key may come from rows that are hidden from them.
            throw new Rejected("key_taken", "this key of " + index + " is taken");
        }
    }

    /** One of some entries whose key another has too, in any shard. {@code stored} says that they are in this shard already. */
    private @Nullable IndexEntry firstWithRival(IndexType index, List<IndexEntry> entries, boolean stored) {
        List<byte[]> keys = entries.stream().map(IndexEntry::indexKey).toList();
        var calls = new IndexCalls(run, index);
        List<Shard> shards = calls.rivalShards();
        // That one shard is filled says nothing of the next in which the update claims a local key.
        AtomicRows atomic = index.isLocal() ? null : transaction.atomicRows();
        boolean checksFill = atomic == null || !atomic.filledIndexes.contains(index);
        boolean doubted = !stored && calls.mayHaveLostEntries();
        List<@Nullable Object> answers = calls.each(
                index.rivalRead(),
                shards,
                place -> IndexReads.askRival(
                        keys, stored && shards.get(place).index() == shard.index() ? 1 : 0, checksFill, doubted));
        for (Object answer : answers) {
            if (answer instanceof Integer place && place >= 0) {
                return entries.get(place);
            }
        }
        if (answers.contains(IndexReads.NOT_FILLED)) {
            throw calls.refuseAsUnfilled();
        }
        if (atomic != null) {
            atomic.filledIndexes.add(index);
        }
        return null;
    }

    /** Updates keep the entries of the rows that they write from the fill's start, so one pass over the keys leaves none out. */
    void fill(IndexType index, int limit) {
        byte[] key = IndexType.fillKey(shard.prefixOf(index.fills()));
        IndexFill fill = index.readFill(transaction.get(key));
        if (fill.stage() != Stage.WHOLE) {
            transaction.put(key, index.valueOf(step(index, fill, limit)));
        }
    }

    private IndexFill step(IndexType index, IndexFill fill, int limit) {
        Stage stage = fill.stage();
        Encoder from = new Encoder().i64(shard.prefixOf(stage.walksTable() ? index.table() : index.entries()));
        byte[] to = StateKeys.after(from.toBytes());
        List<Entry> rows = transaction.scan(new Range(from.raw(fill.next()).toBytes(), to, limit, false), STEP_BYTES);
        boolean more = rows.size() == limit || Range.bytesOf(rows) > STEP_BYTES;
        List<byte[]> strays = new ArrayList<>();
        if (stage == Stage.CLEARING || stage == Stage.AUDITING_ENTRIES) {
            int compared = findStrays(index, rows, strays);
            more |= compared < rows.size();
            rows = rows.subList(0, compared);
        }
        boolean differs = false;
        switch (stage) {
            case CLEARING -> strays.forEach(transaction::delete);
            case FILLING, SKIPPING, RETRYING -> stage = enter(index, rows, stage);
            case CHECKING -> requireUnique(index, rows);
            case AUDITING_ENTRIES ->
                differs = !strays.isEmpty() || (index.isUnique() && firstShared(index, rows) != null);
            case AUDITING_ROWS -> differs = anyLacksItsEntry(index, rows);
            case WHOLE -> throw new IllegalStateException(index + " is whole already");
        }
        if (differs || !more) {
            return IndexFill.beginning(differs ? Stage.CLEARING : stage.following(index.isUnique()));
        }
        byte[] last = rows.getLast().key();
        return new IndexFill(stage, Arrays.copyOfRange(last, Long.BYTES, last.length + 1), fill.rows() + rows.size());
    }

    /** Returns how many of the entries it has compared with their rows, which may be large. */
    private int findStrays(IndexType index, List<Entry> entries, List<byte[]> strays) {
        int compared = 0;
        for (long bytes = 0; compared < entries.size() && bytes <= STEP_BYTES; compared++) {
            Entry stored = entries.get(compared);
            IndexEntry entry = index.readEntry(stored.key(), stored.value());
            byte[] row = entry.rowUnder(shard.prefixOf(index.table()));
            byte[] value = transaction.get(row);
            bytes += value == null ? 0 : value.length;
            if (value == null || !entry.equals(index.entryOfStored(row, value))) {
                strays.add(stored.key());
            }
        }
        return compared;
    }

    /** It looks at all of them, so that those whose entries lie on disk are loaded together. */
    private boolean anyLacksItsEntry(IndexType index, List<Entry> rows) {
        boolean lacks = false;
        for (Entry row : rows) {
            IndexEntry entry = index.entryOfStored(row.key(), row.value());
            lacks |= entry != null && transaction.get(entry.under(shard.prefixOf(index.entries()))) == null;
        }
        return lacks;
    }

    /** Returns the stage in which the fill goes on. */
    private Stage enter(IndexType index, List<Entry> rows, Stage stage) {
        boolean maySkip = index.isUnique() && stage != Stage.RETRYING;
        List<Entry> skipped = new ArrayList<>();
        for (Entry row : rows) {
            put(
                    index,
                    maySkip
                            ? index.entryOfStored(row.key(), row.value(), () -> skipped.add(row))
                            : entryOf(index, row));
        }
        return skipped.isEmpty() ? stage : Stage.SKIPPING;
    }

    private @Nullable IndexEntry entryOf(IndexType index, Entry row) {
        return index.entryOr(row.key(), row.value(), e -> {
            throw new Rejected("its function fails on " + index.describeRow(row.key()) + " ("
                    + ServiceMethod.describe(e) + "). Change or delete that row, or deploy a function that takes it");
        });
    }

    private @Nullable IndexEntry firstShared(IndexType index, List<Entry> stored) {
        return firstWithRival(
                index,
                stored.stream()
                        .map(row -> index.readEntry(row.key(), row.value()))
                        .toList(),
                true);
    }

    private void requireUnique(IndexType index, List<Entry> rows) {
        IndexEntry shared = firstShared(index, rows);
        if (shared != null) {
            throw new Rejected(index.describeRowOf(shared) + " shares " + index.describeKey(shared)
                    + " with another. Change or delete one of them");
        }
    }
}
