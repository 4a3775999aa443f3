package dev.stillframe.core.reads.kept;

import dev.stillframe.core.reads.store.Excerpt;
import dev.stillframe.core.reads.store.Store;
import dev.stillframe.core.reads.store.Table;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Gives one file the tables that it lacks, an excerpt at a time. A table that is dropped or cannot be read is left for next time.
 *
 * <p>It first looks for a row in each. The leaves of an emptied table still begin at its old keys, which must not outlive a drop.
 */
final class Saving {
    private static final long POLL_MICROS = 1_000;

    /** The file's blocks wait for an excerpt's pages no longer than this. */
    private static final long PATIENCE_MICROS = 1_000_000;

    final GroupFiles group;
    final Contents file;

    private final Node node;
    private final Store store;
    private final ArrayDeque<Table> tables;
    private Entry.@Nullable Rows taken;
    private long takenAt;

    /** Up to where the first table has proved empty, or null once it is to be saved. */
    private byte @Nullable [] emptyUpTo;

    private @Nullable Table searched;

    Saving(Node node, Store store, GroupFiles group, Contents file) {
        this.node = node;
        this.store = store;
        this.group = group;
        this.file = file;
        this.tables = new ArrayDeque<>(group.lackedBy(file));
    }

    boolean isOver() {
        return tables.isEmpty();
    }

    /** Returns an excerpt that it has read, if any. The file must then be written before the next call. */
    @Nullable
    Excerpt step() {
        while (taken == null && !tables.isEmpty()) {
            Table table = tables.getFirst();
            byte[] from = file.lackedFrom(table);
            if (from == null || table.unfilledFrom() != null) {
                tables.removeFirst();
            } else {
                take(table, from);
            }
        }
        Entry.Rows rows = taken;
        if (rows == null) {
            return null;
        }
        Excerpt.State state = rows.excerpt().state();
        if (state == Excerpt.State.READY) {
            taken = null;
            if (emptyUpTo == null) {
                node.counters().add(Counter.STORE_SAVED_BYTES, rows.excerpt().bytes());
            } else {
                search(tables.getFirst(), rows.excerpt());
            }
            return rows.excerpt();
        }
        if (state == Excerpt.State.FAILED || node.now() - takenAt > PATIENCE_MICROS) {
            taken = null;
            file.withdraw(rows);
            tables.removeFirst();
        }
        node.timers().wakeIn(POLL_MICROS);
        return null;
    }

    private void take(Table table, byte[] from) {
        if (!table.equals(searched)) {
            searched = table;
            emptyUpTo = Table.prefixOf(table.id());
        }
        taken = new Entry.Rows(new Excerpt(store, table, emptyUpTo == null ? from : emptyUpTo));
        takenAt = node.now();
        if (emptyUpTo == null) {
            file.enqueue(taken);
        }
    }

    /** An empty table that fits in one excerpt names no key. A longer one is given up, and copied anew if its group still has it. */
    private void search(Table table, Excerpt excerpt) {
        if (excerpt.hasRows()) {
            emptyUpTo = null;
            return;
        }
        if (excerpt.to() == null && !Arrays.equals(emptyUpTo, Table.prefixOf(table.id()))) {
            group.giveUp(table);
        }
        emptyUpTo = excerpt.to();
    }
}
