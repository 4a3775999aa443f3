package dev.stillframe.core.reads.store;

import dev.stillframe.core.group.ledger.Changes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a store holds of one group, and how its writer keeps that up with the group's blocks. Every row that it has is
 * exact for each frame of its window.
 */
public final class GroupRows {
    public static final int MOST_TABLES = 4096;

    private static final byte[] NO_VALUE = {};

    /** What one block changed. */
    public record Block(long stamp, Changes changes) {}

    /** A cell that serves only the frames before a stamp. */
    private record OldVersion(long until, int cell) {}

    /** A leaf that can go once no frame before a stamp is served, unless it has rows again. */
    private record EmptyLeaf(long since, Index index, byte[] fence) {}

    // Lanes read these, and write the last two.
    volatile Window window = Window.NONE;
    volatile Tables tables = Tables.NONE;
    volatile long missedTable = Table.NONE;
    volatile boolean asked;

    final int number;

    private final Store store;
    private final Cells cells;
    private final Editor editor;
    private final Editor.Outcomes outcomes = new Outcomes();
    private final ArrayDeque<OldVersion> oldVersions = new ArrayDeque<>(0);
    private final ArrayDeque<EmptyLeaf> emptyLeaves = new ArrayDeque<>(0);
    private long followedSince;

    /** The stamp of the block that is being applied, or else of the last. */
    private long now;

    GroupRows(Store store, int number) {
        this.number = number;
        this.store = store;
        this.cells = store.cells;
        this.editor = store.editor;
    }

    /** Forgets every row, and follows the group from a height on. */
    public void startAt(long height, long stamp) {
        stop();
        showAt(height, stamp);
    }

    /** Adds the next piece of a table, to a group that has never been followed. Returns false if it has no place or no room. */
    public boolean restore(Piece piece) {
        checkHidden();
        Table table = table(piece.table);
        return table != null && Arrays.equals(piece.from, table.unfilledFrom()) && fill(piece, now, List.of());
    }

    /** Changes the rows that have been restored. No lane sees them yet, so they need no versions. */
    public void restore(Changes changes) {
        checkHidden();
        Changes.Cursor ahead = changes.cursor();
        int count = 0;
        for (Changes.Cursor row = changes.cursor(); row.next(); ) {
            if (count++ % Lookahead.ROWS == 0) {
                store.lookahead.load(tables, ahead, count == 1);
            }
            byte[] key = store.keyOf(row);
            Table table = tables.get(Table.idOf(key, row.keyLength()));
            Index whole = table == null ? null : table.whole;
            if (whole != null && whole.covers(key, row.keyLength())) {
                change(whole, now, key, row);
            }
        }
        editor.flush();
        removeEmptyLeaves(now);
        store.makeRoom();
    }

    /** Follows the group from a height on. The rows that have been restored must be that height's. */
    public void resumeAt(long height, long stamp) {
        checkHidden();
        noteGap();
        showAt(height, stamp);
    }

    private void showAt(long height, long stamp) {
        followedSince = stamp;
        now = stamp;
        window = Window.at(height, stamp);
    }

    /** Forgets every row, and answers nothing. */
    public void stop() {
        window = Window.NONE;
        cells.nextGeneration();
        emptyLeaves.clear();
        for (Table table : tables.all()) {
            dropWhole(table);
            dropHot(table);
        }
        freeVersions(Long.MAX_VALUE);
        noteGap();
    }

    private void noteGap() {
        store.stamps().stop(number);
        ChangeQueue.stopped(store, number);
    }

    public boolean isFollowed() {
        return window != Window.NONE;
    }

    public long height() {
        return window.newestHeight();
    }

    /** Applies the next block to the rows that are held, and then lets lanes read at its stamp. */
    public void apply(long stamp, Changes changes) {
        now = stamp;
        Changes.Cursor ahead = changes.cursor();
        int count = 0;
        for (Changes.Cursor row = changes.cursor(); row.next(); ) {
            if (count++ % Lookahead.ROWS == 0) {
                store.lookahead.load(tables, ahead, count == 1);
            }
            byte[] key = store.keyOf(row);
            int length = row.keyLength();
            store.stamps().raise(key, length, stamp);
            Table table = table(Table.idOf(key, length));
            Index whole = table == null ? null : table.whole;
            Index hot = table == null ? null : table.hot;
            if (table != null && whole != null && whole.covers(key, length)) {
                table.changes++;
                change(whole, stamp, key, row);
            } else {
                store.recent.changed(key, length, stamp);
            }
            if (hot != null && editor.has(hot, key, length)) {
                change(hot, stamp, key, row);
            }
        }
        editor.flush();
        store.hashWriter.flush();
        ChangeQueue.applied(store, number, stamp, changes);
        window = window.with(stamp);
        store.makeRoom();
    }

    /** Stops serving the frames before a stamp, as far as whole blocks allow, and frees their versions. */
    public void forgetBefore(long frame) {
        Window kept = window;
        while (kept.count() > 1 && kept.secondOldest() <= frame) {
            kept = kept.withoutOldest();
        }
        if (kept != window) {
            window = kept;
            freeVersions(kept.oldest());
            removeEmptyLeaves(kept.oldest());
        }
    }

    public List<Table> tables() {
        return tables.all();
    }

    /** The table with an id, which is noted if it is new. Null if the store cannot hold it. */
    public @Nullable Table table(long id) {
        Table table = tables.get(id);
        if (table == null && Table.canBeHeld(id) && tables.all().size() < MOST_TABLES) {
            table = new Table(id);
            tables = tables.with(table);
        }
        return table;
    }

    /** Drops all that is held of a table, and the note of it. */
    public void forget(Table table) {
        dropWhole(table);
        dropHot(table);
        tables = tables.without(table);
    }

    /** Whether a lane has asked for anything since this was last called. A table that it missed is noted. */
    public boolean takeAsked() {
        if (!asked) {
            return false;
        }
        asked = false;
        Table missed = table(missedTable);
        missedTable = Table.NONE;
        if (missed != null) {
            missed.sampledReads++;
        }
        return true;
    }

    /**
     * Adds the next piece of a table, as it stood at a stamp, and brings it up to date with all the blocks that have been
     * applied since. Returns false if there was no room.
     */
    public boolean fill(Piece piece, long stamp, List<Block> since) {
        Table table = Objects.requireNonNull(tables.get(piece.table));
        if (!Arrays.equals(piece.from, table.unfilledFrom())
                || (since.isEmpty() ? stamp : since.getLast().stamp()) != now) {
            throw new IllegalStateException("a piece is not the next of its table, or lacks blocks");
        }
        Index index = table.whole;
        if (index == null) {
            index = emptyIndex(table, true, stamp);
            table.whole = index;
        }
        if (index == null || !append(index, piece, stamp)) {
            return false;
        }
        byte[] to = Objects.requireNonNullElse(piece.to(), table.end());
        for (Block block : since) {
            for (Changes.Cursor row = block.changes().cursor(); row.next(); ) {
                byte[] key = store.keyOf(row);
                if (!index.covers(key, row.keyLength())
                        && Arrays.compareUnsigned(key, 0, row.keyLength(), to, 0, to.length) < 0) {
                    change(index, block.stamp(), key, row);
                }
            }
        }
        editor.flush();
        if (index.isDropped()) {
            return false;
        }
        index.setLimit(piece.to());
        if (piece.to() == null) {
            dropHot(table);
        }
        store.makeRoom();
        return true;
    }

    public void dropWhole(Table table) {
        Index index = table.whole;
        if (index != null) {
            table.dropHash();
            table.whole = null;
            index.drop();
            // Its changes were not noted, so a row that was fetched before now may have missed one.
            followedSince = now;
        }
    }

    void dropHot(Table table) {
        Index index = table.hot;
        if (index != null) {
            table.hot = null;
            index.drop();
        }
    }

    /** Keeps a row that was read at a frame, unless it may have changed since. Returns whether it did. */
    boolean offer(byte[] key, byte @Nullable [] value, long frame) {
        Table table = table(Table.idOf(key, key.length));
        Index whole = table == null ? null : table.whole;
        int mark = value == null ? Leaf.ABSENT : Store.markOf(value.length, store.mostValueBytes);
        long since = Math.max(followedSince, store.recent.changedAt(key));
        if (table == null
                || !window.covers(frame)
                || since > frame
                || mark == Leaf.TOO_LARGE
                || (whole != null && whole.covers(key, key.length))) {
            return false;
        }
        Index hot = table.hot;
        if (hot == null) {
            hot = emptyIndex(table, false, followedSince);
            table.hot = hot;
        }
        if (hot == null || editor.has(hot, key, key.length)) {
            return false;
        }
        editor.change(hot, outcomes, since, key, key.length, mark, value == null ? NO_VALUE : value, 0);
        editor.flush();
        return true;
    }

    /** Drops a few leaves of a table's hot rows, each time from where it last stopped. */
    void evict(Table table, int leaves) {
        Index hot = Objects.requireNonNull(table.hot);
        Position at = store.position;
        for (int left = leaves; left > 0 && hot.leaves() > 1; left--) {
            at.seek(hot, table.hand, table.hand.length, cells.generation());
            if (at.step(false)) {
                hot.remove(at);
                // The leaf after the one that went is spared, or the leaf before would take the keys of them all.
                at.seek(hot, table.hand, table.hand.length, cells.generation());
            }
            table.hand = at.step(false) ? at.fence(hot) : table.prefix();
        }
        if (hot.leaves() == 1) {
            dropHot(table);
        }
    }

    private void checkHidden() {
        if (isFollowed()) {
            throw new IllegalStateException("rows that lanes can see were about to be restored");
        }
    }

    private void change(Index index, long stamp, byte[] key, Changes.Cursor row) {
        int gone = index.whole ? Editor.DELETE : Leaf.ABSENT;
        int mark = row.isDelete() ? gone : Store.markOf(row.valueLength(), store.mostValueBytes);
        editor.change(index, outcomes, stamp, key, row.keyLength(), mark, row.buffer(), row.valueOffset());
    }

    private @Nullable Index emptyIndex(Table table, boolean whole, long stamp) {
        int[] stored =
                new Piece(table.id(), table.prefix(), 0).finish(null).leaves.store(cells, stamp, Cells.NONE);
        return stored == null ? null : new Index(store, table.prefix(), whole, stored[0]);
    }

    /** The piece's first leaf has a fence of its own, unless it is the table's first. */
    private boolean append(Index index, Piece piece, long stamp) {
        int[] stored = piece.leaves.store(cells, stamp, Cells.NONE);
        if (stored == null) {
            return false;
        }
        Position at = store.position;
        at.seek(index, piece.from, piece.from.length, cells.generation());
        int last = at.cell();
        if (Arrays.equals(piece.from, index.prefix)) {
            index.replace(at, piece.leaves.fences(), stored);
            cells.free(last);
            return true;
        }
        List<byte[]> fences = new ArrayList<>(piece.leaves.fences());
        fences.addFirst(at.leaf.fence(index.prefix));
        index.replace(
                at,
                fences,
                IntStream.concat(IntStream.of(last), Arrays.stream(stored)).toArray());
        return true;
    }

    private void freeVersions(long oldestFrame) {
        while (!oldVersions.isEmpty() && oldVersions.getFirst().until() <= oldestFrame) {
            int cell = oldVersions.removeFirst().cell();
            store.countVersion(cell, -1);
            cells.free(cell);
        }
    }

    private void removeEmptyLeaves(long oldestFrame) {
        Position at = store.position;
        while (!emptyLeaves.isEmpty() && emptyLeaves.getFirst().since() <= oldestFrame) {
            EmptyLeaf empty = emptyLeaves.removeFirst();
            if (!empty.index().isDropped()) {
                at.seek(empty.index(), empty.fence(), empty.fence().length, cells.generation());
                if (at.leaf.count() == 0
                        && at.leaf.stamp() <= oldestFrame
                        && empty.index().canRemove(at)) {
                    // A lane that took the window before it moved must not find the neighbour in this leaf's place.
                    cells.nextGeneration();
                    empty.index().remove(at);
                }
            }
        }
    }

    private final class Outcomes implements Editor.Outcomes {
        @Override
        public void superseded(int cell) {
            oldVersions.add(new OldVersion(now, cell));
            store.countVersion(cell, 1);
        }

        @Override
        public void emptied(Index index, byte[] fence) {
            emptyLeaves.add(new EmptyLeaf(now, index, fence));
        }

        @Override
        public void failed(Index index) {
            Table table = Objects.requireNonNull(tables.get(Table.idOf(index.prefix, index.prefix.length)));
            if (index.whole) {
                dropWhole(table);
            } else {
                dropHot(table);
            }
        }
    }
}
