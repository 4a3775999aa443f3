package dev.stillframe.core.updates.mail;

import dev.stillframe.core.app.RowExpiry;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.LeaderContext;
import dev.stillframe.core.updates.lead.WriteGate.Writer;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One term's deletion of expired rows. It follows the log's writes to know where rows fall due, has a worker read one such stretch
 * at a time, and deletes in a block what it found.
 *
 * <p>All that is only a hint. The block judges each row again, by its value there and by the time up to which timers are due. So no
 * row goes early, and a new leader, which knows nothing, reads each table once.
 */
final class Expirer {
    /** Between two stretches, which bounds the work to 100,000 rows a second. */
    private static final long PAUSE_MICROS = 10_000;

    /** After rows that could not be deleted yet. */
    private static final long RETRY_MICROS = 100_000;

    private final LeaderContext leading;
    private final Node node;
    private final Consumer<Job> starter;
    private final Map<Long, ExpiringTable> tables = new LinkedHashMap<>();
    private @Nullable Catalog catalog;
    private long seenHeight;
    private long readAtMicros = RowExpiry.NEVER;
    private long restUntil;
    private boolean busy;

    Expirer(LeaderContext leading, Consumer<Job> starter) {
        this.leading = leading;
        this.node = leading.node();
        this.starter = starter;
    }

    /** Returns the time of day that it waits for, if any. */
    long turn() {
        AppliedBlock tip = leading.ledger().tip();
        if (seenHeight != tip.height()) {
            follow(tip);
            reckon();
        }
        long nowMicros = node.time().vouched(node.time().seen());
        if (readAtMicros > nowMicros) {
            return readAtMicros;
        }
        if (!busy && node.timers().isDue(restUntil)) {
            read(nowMicros);
        }
        return RowExpiry.NEVER;
    }

    /** The time of day at which it next has work, which is 0 while it has some. */
    long nextMicros() {
        return busy ? 0 : readAtMicros;
    }

    private void read(long vouchedMicros) {
        ExpiringTable table = Collections.min(tables.values(), Comparator.comparingLong(ExpiringTable::readAtMicros));
        Range stretch = table.first();
        Snapshot state = leading.ledger().tip().state();
        busy = true;
        node.host().pageWorker().submit(() -> table.read(state, stretch, vouchedMicros), reading -> {
            table.learn(stretch, reading);
            if (reading.expired().isEmpty()) {
                rest(PAUSE_MICROS);
            } else {
                start(table, state, reading.expired());
            }
        });
    }

    private void start(ExpiringTable table, Snapshot state, List<byte[]> keys) {
        if (table.type.indexes().isEmpty()) {
            starter.accept(builder -> delete(builder, table, keys, _ -> List.of()));
            return;
        }
        node.host()
                .bulkWorker()
                .submit(
                        () -> new ExpiredEntries(table.shard, table.type, state, keys, node.limits()),
                        entries -> starter.accept(
                                builder -> delete(builder, table, keys, entries.deletableIn(builder)::get)));
    }

    /** {@code entriesOf} gives what a row has in indexes, or null if that keeps it for now. */
    @SuppressWarnings("ReferenceEquality") // A table that was begun anew may have another expiry, or another group.
    private boolean delete(
            BlockBuilder builder,
            ExpiringTable table,
            List<byte[]> keys,
            Function<byte[], @Nullable List<byte[]>> entriesOf) {
        Rows state = builder.run().state();
        boolean writable = builder.run().catalog() == catalog
                && tables.containsValue(table)
                && builder.gate().admits(Writer.NEW_WORK, table.shard.name());
        Set<byte[]> deleted = new TreeSet<>(Arrays::compareUnsigned);
        Set<byte[]> deletedEntries = new TreeSet<>(Arrays::compareUnsigned);
        for (byte[] key : keys) {
            byte[] value = state.get(key);
            long dueMicros = value == null ? RowExpiry.NEVER : table.expiry.dueMicros(value, 0, value.length);
            List<byte[]> entries = entriesOf.apply(key);
            if (entries != null && !builder.gate().isLent(key) && writable && dueMicros <= builder.timerMicros()) {
                builder.rewrite(Writer.NEW_WORK, table.shard, key, null);
                deleted.add(key);
                deletedEntries.addAll(entries);
            } else {
                // As if it were due only now, so that other tables have their turn.
                table.note(key, Math.max(dueMicros, builder.timerMicros()));
            }
        }
        deletedEntries.forEach(entry -> builder.rewrite(Writer.NEW_WORK, table.shard, entry, null));
        leading.recentWrites().addDeleted(deletedEntries, builder.stamp());
        leading.recentWrites().addDeleted(deleted, builder.stamp());
        builder.want();
        builder.whenLogged(() -> {
            node.counters().add(Counter.ROWS_EXPIRED, deleted.size());
            rest(writable ? 0 : RETRY_MICROS);
        });
        return true;
    }

    private void rest(long micros) {
        busy = false;
        restUntil = node.now() + micros;
        reckon();
        node.timers().wakeAt(restUntil);
    }

    private void reckon() {
        readAtMicros = RowExpiry.NEVER;
        tables.values().forEach(table -> readAtMicros = Math.min(readAtMicros, table.readAtMicros()));
    }

    @SuppressWarnings("ReferenceEquality") // Each row of deployed versions has one catalog.
    private void follow(AppliedBlock tip) {
        Catalog now = leading.catalogs().of(tip.state());
        if (now != catalog || seenHeight < leading.ledger().oldest().height()) {
            catalog = now;
            beginAnew(Objects.requireNonNullElse(now, Catalog.EMPTY));
        } else if (!tables.isEmpty()) {
            for (long height = seenHeight + 1; height <= tip.height(); height++) {
                noteWrites(Objects.requireNonNull(leading.ledger().atHeight(height))
                        .changes());
            }
        }
        seenHeight = tip.height();
    }

    private void beginAnew(Catalog code) {
        tables.clear();
        for (Shard shard : code.shards()) {
            for (TableType table :
                    shard.group() == node.group() ? shard.service().tables() : List.<TableType>of()) {
                if (table.expiry() != null) {
                    long prefix = shard.prefixOf(table);
                    tables.put(prefix, new ExpiringTable(shard, table, table.expiry()));
                }
            }
        }
    }

    private void noteWrites(Changes changes) {
        for (Changes.Cursor row = changes.cursor(); row.next(); ) {
            ExpiringTable table = row.isDelete() ? null : tables.get(StateKeys.tableOf(row.key()));
            if (table != null) {
                table.note(row.key(), table.expiry.dueMicros(row.buffer(), row.valueOffset(), row.valueLength()));
            }
        }
    }
}
