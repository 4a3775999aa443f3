package dev.stillframe.core.reads.kept;

import dev.stillframe.core.reads.store.Excerpt;
import dev.stillframe.core.reads.store.Store;
import dev.stillframe.core.reads.store.Table;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Gives one file the tables that it lacks, an excerpt at a time. A table that is dropped or cannot be read is left for next time. */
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

    /** Returns an excerpt that must now be written, before the next call, if it has one. */
    @Nullable
    Excerpt step() {
        while (taken == null && !tables.isEmpty()) {
            Table table = tables.getFirst();
            byte[] from = file.lackedFrom(table);
            if (from == null || table.unfilledFrom() != null) {
                tables.removeFirst();
            } else {
                taken = new Entry.Rows(new Excerpt(store, table, from));
                takenAt = node.now();
                file.enqueue(taken);
            }
        }
        Entry.Rows rows = taken;
        if (rows == null) {
            return null;
        }
        Excerpt.State state = rows.excerpt().state();
        if (state == Excerpt.State.READY) {
            taken = null;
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
}
