package dev.stillframe.core.reads.kept;

import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.reads.store.Excerpt;
import dev.stillframe.core.reads.store.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the replica's thread knows of one {@link RowsFile}: what it holds, and what waits to be written to it. */
final class Contents {
    final RowsFile file;

    private final long startStamp;
    private final Set<Long> wholeTables = new HashSet<>();

    /** For a table that it has in part, the first key that it lacks. */
    private final Map<Long, byte[]> reached = new HashMap<>();

    private final List<Entry.Written> unwritten = new ArrayList<>();
    private Header last;
    private long blockBytes;
    private long unwrittenBytes;
    private boolean changed;

    Contents(RowsFile file, Header start) {
        this.file = file;
        this.startStamp = start.stamp();
        this.last = start;
    }

    Header last() {
        return last;
    }

    /** Of all of its blocks, which a start would have to apply. */
    long blockBytes() {
        return blockBytes;
    }

    long unwrittenBytes() {
        return unwrittenBytes;
    }

    /** For how long it may have held a row that the group no longer has. */
    long outdatedMicros() {
        return changed ? last.stamp() - startStamp : 0;
    }

    /** The first key of a table that it lacks, or null if it has them all. */
    byte @Nullable [] lackedFrom(Table table) {
        return wholeTables.contains(table.id()) ? null : reached.getOrDefault(table.id(), Table.prefixOf(table.id()));
    }

    void noteRows(long table, byte @Nullable [] to) {
        if (to == null) {
            reached.remove(table);
            wholeTables.add(table);
        } else {
            reached.put(table, to);
        }
    }

    void note(Entry.Block block) {
        if (block.header().height() != last.height() + 1) {
            throw new IllegalStateException("a reader's file would lack the block after height " + last.height());
        }
        last = block.header();
        blockBytes += block.bytes();
        changed |= !block.changes().isEmpty();
    }

    void add(Entry.Block block) {
        note(block);
        enqueue(block);
    }

    void enqueue(Entry.Written entry) {
        unwritten.add(entry);
        unwrittenBytes += entry.bytes();
    }

    /** For an excerpt whose pages have not come. The blocks after it need not wait any longer. */
    void withdraw(Entry.Rows rows) {
        unwrittenBytes -= unwritten.remove(rows) ? rows.bytes() : 0;
    }

    /** No block passes an excerpt, since that has the rows from before it. */
    List<Entry.Written> takeWritable() {
        List<Entry.Written> taken = unwritten.stream()
                .takeWhile(entry -> !(entry instanceof Entry.Rows(Excerpt rows)) || rows.state() == Excerpt.State.READY)
                .toList();
        unwritten.subList(0, taken.size()).clear();
        for (Entry.Written entry : taken) {
            unwrittenBytes -= entry.bytes();
            if (entry instanceof Entry.Rows(Excerpt rows)) {
                noteRows(rows.table(), rows.to());
            }
        }
        return taken;
    }
}
