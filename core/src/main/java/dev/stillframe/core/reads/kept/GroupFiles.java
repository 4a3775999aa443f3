package dev.stillframe.core.reads.kept;

import dev.stillframe.core.group.catalog.Discards;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.reads.store.Excerpt;
import dev.stillframe.core.reads.store.GroupRows;
import dev.stillframe.core.reads.store.Store;
import dev.stillframe.core.reads.store.Table;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One group's file, and the draft of its successor. Both get every block that the store does, or are deleted. For the replica's thread.
 */
public final class GroupFiles {
    /** A file is written anew once its blocks come to this part of its rows, since a start applies those far more slowly. */
    private static final int BLOCKS_PART = 4;

    private static final long MOST_LEAST_BLOCK_BYTES = 1 << 20;
    private static final int LEAST_BLOCKS_PART_OF_STORE = 1024;

    /** So that a deleted row leaves the disk of a quiet cluster too. */
    private static final long MOST_OUTDATED_MICROS = 3_600_000_000L;

    private final Node node;
    private final Store store;
    private final Writes writes;
    private final int group;
    private final GroupRows rows;
    private @Nullable Contents current;
    private @Nullable Contents draft;

    /** The header that the store's rows are at, once the group is followed. */
    private @Nullable Header applied;

    GroupFiles(Node node, Store store, Writes writes, int group) {
        this.node = node;
        this.store = store;
        this.writes = writes;
        this.group = group;
        this.rows = store.group(group);
    }

    /** Hears that the store has forgotten the group's rows, and follows it from this header on, if at all. */
    public void startAt(@Nullable Header base) {
        delete();
        applied = base;
    }

    public void applied(Header header, Changes changes) {
        applied = header;
        if (current != null && Discards.changeIn(changes)) {
            delete();
        }
        if (current != null) {
            var block = new Entry.Block(header, changes);
            current.add(block);
            writes.expect(block.bytes());
            if (draft != null) {
                draft.add(block);
            }
        }
    }

    void restored(Contents contents) {
        current = contents;
    }

    void delete() {
        if (current != null) {
            files().forEach(contents -> writes.close(contents.file));
            writes.delete(RowsFile.nameOf(group));
            writes.delete(RowsFile.draftNameOf(group));
        }
        current = null;
        draft = null;
    }

    boolean isFollowed() {
        return applied != null;
    }

    long rowBytes() {
        return rows.tables().stream().mapToLong(Table::wholeBytes).sum();
    }

    long unwrittenBytes() {
        return (current == null ? 0 : current.unwrittenBytes()) + (draft == null ? 0 : draft.unwrittenBytes());
    }

    /** Whether its file has every table that the store holds whole. */
    boolean isSaved() {
        return current != null && lackedBy(current).isEmpty();
    }

    /** The file that is to get rows now, which it begins if need be, or null if none is. */
    @Nullable
    Contents nextToFill() {
        if (current == null) {
            current = begin(false);
        } else if (isDue(current)) {
            draft = begin(true);
            return draft;
        }
        return isSaved() ? null : current;
    }

    List<Table> lackedBy(Contents file) {
        return rows.tables().stream()
                .filter(table -> table.unfilledFrom() == null && file.lackedFrom(table) != null)
                .toList();
    }

    void giveUp(Table table) {
        rows.dropWhole(table);
    }

    boolean has(Contents file) {
        return file == current || file == draft;
    }

    /** Adds the steps that write what waits. If {@code filled} is the draft, that then becomes the group's file. */
    void addSteps(List<Writes.Step> steps, @Nullable Contents filled) {
        files().forEach(contents -> {
            List<Entry.Written> entries = contents.takeWritable();
            if (!entries.isEmpty()) {
                steps.add(buffer -> contents.file.append(entries, buffer));
            }
        });
        if (filled != null && filled == draft) {
            RowsFile older = Objects.requireNonNull(current).file;
            steps.add(_ -> filled.file.replace(older));
            current = filled;
            draft = null;
        }
    }

    private boolean isDue(Contents file) {
        long leastBytes = Math.min(MOST_LEAST_BLOCK_BYTES, store.capacityBytes() / LEAST_BLOCKS_PART_OF_STORE);
        return file.blockBytes() > Math.max(leastBytes, rowBytes() / BLOCKS_PART)
                || file.outdatedMicros() > MOST_OUTDATED_MICROS;
    }

    private Contents begin(boolean isDraft) {
        Header header = Objects.requireNonNull(applied);
        if (header.height() != rows.height()) {
            throw new IllegalStateException("a reader's file would begin at another height than its rows are at");
        }
        var contents = new Contents(new RowsFile(node.host().disk(), group, isDraft), header);
        contents.enqueue(new Entry.Start(group, Excerpt.layoutOf(store), header));
        return contents;
    }

    private Stream<Contents> files() {
        return Stream.of(current, draft).filter(Objects::nonNull);
    }
}
