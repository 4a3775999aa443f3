package dev.stillframe.core.reads.store;

import dev.stillframe.core.codec.KeyWord;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One thread's way to read a {@link Store}. It takes no lock, and pins nothing between calls. */
public final class Cursor {
    /** What a store can say of a row at a frame. */
    public enum Found {
        FOUND,
        ABSENT,
        UNKNOWN
    }

    /** How often a read starts again because memory was reused under it. The chance of each is about 1 in 1,000. */
    static final int MOST_TRIES = 16;

    /** One lookup in this many is counted, since lanes share the count. It is prime, to fall in step with no page. */
    private static final int SAMPLE = 61;

    /** The lookups that a scan counts as. It costs a group more, and no part of a table can answer it. */
    private static final int READS_PER_SCAN = 4;

    private static final int HINT_BITS = 9;
    private static final int HASH_INDEXES = 1024;

    private final Store store;
    private final Cells cells;
    private final Position at;
    private final HashReader hashes;
    private final RangeScan scan;
    private final Prefetch prefetch;
    private final PageAccess pages;
    private final PageAccess.Probe probe = this::probe;
    private final Hint[] hints = new Hint[1 << HINT_BITS];

    /** Those that it has lately used, which saves the way through their groups and tables. */
    private final @Nullable HashIndex[] hashIndexes = new HashIndex[HASH_INDEXES];

    private long sampleAt;
    private long untilSample;
    private int length;

    /** Whether the last row came by way of a hash index. */
    private boolean hashed;

    Cursor(Store store) {
        this.store = store;
        this.cells = store.cells;
        this.at = new Position(cells);
        Lines lines = new Lines(cells);
        this.hashes = new HashReader(cells, at.leaf, lines);
        this.pages = new PageAccess(store.pages);
        this.scan = new RangeScan(cells, at, lines, pages);
        this.prefetch = new Prefetch(lines);
        Arrays.setAll(hints, _ -> new Hint());
    }

    /** A group's height in a frame, or -1 if the store has not reached that frame, or has left it behind. */
    public long heightAt(int group, long frame) {
        GroupRows rows = ask(group);
        return rows == null ? -1 : rows.window.heightAt(frame);
    }

    /** The newest frame at which a group can be read, or -1 if it is not being followed. */
    public long sealed(int group) {
        GroupRows rows = store.find(group);
        return rows == null ? -1 : rows.window.newest();
    }

    /** Looks for the row whose key is the start of an array. If it is found, its value lies in {@link #buffer}. */
    public Found find(int group, byte[] key, int keyLength, long frame) {
        HashIndex hash = hashOf(group, Table.idOf(key, keyLength));
        Found found = hash == null ? Found.UNKNOWN : hashes.find(hash, key, keyLength, frame);
        hashed = found != Found.UNKNOWN;
        if (hashed && untilSample > 0) {
            untilSample--;
            return found;
        }
        GroupRows rows = ask(group);
        Table table = rows == null ? null : table(rows, Table.idOf(key, keyLength), false, hashed);
        return hashed || rows == null || table == null
                ? found
                : findInLeaves(group, rows, table, key, keyLength, frame);
    }

    /** A quicker way to a row whose key is a {@link KeyWord}. After a null, the search by its bytes may still find it. */
    public @Nullable HashedRow find(TableHandle table, long keyWord, long frame) {
        if (untilSample > 0 && hashes.isAtHome(table, keyWord, frame)) {
            untilSample--;
            return hashes.row;
        }
        return findAnew(table, keyWord, frame);
    }

    /** For a handle that is out of date, a row that is not in its first bucket, or a lookup that is the sample. */
    private @Nullable HashedRow findAnew(TableHandle table, long keyWord, long frame) {
        HashIndex hash = open(table, frame);
        if (hash == null || hashes.find(hash, keyWord, frame) != Found.FOUND) {
            return null;
        }
        GroupRows rows = untilSample > 0 ? null : ask(table.group());
        if (rows == null) {
            untilSample--;
        } else {
            var _ = table(rows, table.id(), false, true);
        }
        return hashes.row;
    }

    /** Until {@link #closePages}, finds rows in the pages that a read has had from disk, and notes those that it lacks at its frame. */
    public void openPages(@Nullable PageSet had, long frame) {
        pages.open(had, frame);
    }

    /** Whether a row that has been expected or looked for lies in a page that the disk could bring. */
    public boolean lacksPages() {
        return pages.lacksAny();
    }

    /** Null if the read has never needed a page. */
    public @Nullable PageSet closePages() {
        return pages.close();
    }

    /** How many lookups it has counted. The tables that a node holds follow from that. */
    public long lookups() {
        return sampleAt - untilSample;
    }

    /** Leaves so many of the next lookups out of the tables' counts, as for a read that is about to run again. */
    public void discount(long lookups) {
        sampleAt += lookups;
        untilSample += lookups;
    }

    /** Holds the value that was last found, until this cursor's next call. */
    public byte[] buffer() {
        return hashed ? hashes.buffer() : at.leaf.bytes();
    }

    public int offset() {
        return hashed ? hashes.offset() : at.leaf.valueStart();
    }

    public int length() {
        return hashed ? hashes.length() : length;
    }

    /** What {@link Range#scan} gives at a frame, or null if that is unknown. */
    public @Nullable List<Entry> scan(int group, Range range, long frame, long maxBytes) {
        List<Entry> rows = new ArrayList<>();
        RowSink copier = (key, keyLength, value, offset, count) ->
                rows.add(new Entry(Arrays.copyOf(key, keyLength), Arrays.copyOfRange(value, offset, offset + count)));
        return scan(group, range, frame, maxBytes, copier) ? rows : null;
    }

    /** Gives those rows straight from their leaves. If it returns false they are unknown, whatever the sink has had. */
    public boolean scan(int group, Range range, long frame, long maxBytes, RowSink sink) {
        GroupRows rows = ask(group);
        if (rows != null && range.isEmpty()) {
            return rows.window.covers(frame);
        }
        Table table = rows == null ? null : table(rows, Table.idOf(range.from(), range.from().length), true, false);
        return rows != null && table != null && scan.run(rows, table, range, frame, maxBytes, sink);
    }

    /** Names a row that is likely to be read soon. The key is copied. */
    public void expect(int group, byte[] key, int keyLength) {
        HashIndex hash = hashOf(group, Table.idOf(key, keyLength));
        if (hash != null) {
            hashes.expect(hash, key, keyLength);
            if (hash.partial) {
                pages.expect(group, key, keyLength, false);
            }
        } else {
            expectLeaf(group, key, keyLength, false);
        }
    }

    /** The same by a {@link KeyWord}. Returns false if the row must be named by its bytes. */
    public boolean expect(TableHandle table, long keyWord, long frame) {
        if ((!table.serves(frame, cells.drops()) && open(table, frame) == null) || table.partial) {
            return false;
        }
        hashes.expect(table, keyWord);
        return true;
    }

    /** Names the key at which a scan is likely to start soon. */
    public void expectScan(int group, byte[] key, int keyLength) {
        expectLeaf(group, key, keyLength, true);
    }

    /** Brings the rows that are expected into the processor's cache, with their misses overlapping. */
    public void prefetch() {
        prefetch.run();
        hashes.prefetch();
        pages.probeExpected(probe);
    }

    private void probe(int group, byte[] key, boolean scans, long frame) {
        long id = Table.idOf(key, key.length);
        HashIndex hash = scans ? null : hashOf(group, id);
        if (hash == null || hashes.find(hash, key, key.length, frame) == Found.UNKNOWN) {
            GroupRows rows = store.find(group);
            Table table = rows == null ? null : rows.tables.get(id);
            if (rows != null && table != null) {
                var _ = findInLeaves(group, rows, table, key, key.length, frame);
            }
        }
    }

    /** Null unless the table has a hash index that serves the frame. */
    private @Nullable HashIndex open(TableHandle table, long frame) {
        HashIndex hash = hashOf(table.group(), table.id());
        return hash != null && hash.open(table, frame) ? hash : null;
    }

    private @Nullable HashIndex hashOf(int group, long id) {
        int slot = ((int) id + group) & (HASH_INDEXES - 1);
        HashIndex hash = hashIndexes[slot];
        if (hash != null && hash.table == id && hash.group == group && !hash.isDropped()) {
            return hash;
        }
        GroupRows rows = store.find(group);
        Table table = rows == null ? null : rows.tables.get(id);
        hash = table == null ? null : table.hash;
        if (hash != null) {
            hashIndexes[slot] = hash;
        }
        return hash;
    }

    private void expectLeaf(int group, byte[] key, int keyLength, boolean scans) {
        GroupRows rows = store.find(group);
        long id = Table.idOf(key, keyLength);
        Table table = rows == null ? null : rows.tables.get(id);
        if (rows == null || table == null) {
            return;
        }
        int generation = cells.generation();
        Window window = rows.window;
        Index index = table.indexFor(key, keyLength);
        if (index != null && index.disk.exists()) {
            pages.expect(group, key, keyLength, scans);
        }
        long word = Keys.word(key, keyLength, Table.prefixLength(id));
        Hint hint = scans ? null : hintFor(id, word);
        if (index == null || (hint != null && hint.holds(group, id, word, keyLength, generation, window.newest()))) {
            return;
        }
        if (hint != null) {
            hint.begin(group, id, word, keyLength, generation, window, index);
        }
        prefetch.add(hint, index, word, key, keyLength, scans);
    }

    private Found findInLeaves(int group, GroupRows rows, Table table, byte[] key, int keyLength, long frame) {
        int skip = Table.prefixLength(table.id());
        long word = Keys.word(key, keyLength, skip);
        Hint hint = hintFor(table.id(), word);
        int generation = cells.generation();
        if (hint.holds(group, table.id(), word, keyLength, generation, frame)
                && at.leaf.load(hint.cell, generation)
                && at.leaf.stamp() <= frame) {
            int mark = at.leaf.search(key, keyLength, skip);
            // A prefetch may have stopped a leaf too high, if their heads tie. That shows only as a missing row.
            if (mark != Leaf.NO_ROW || at.leaf.compareFence(key, keyLength, skip) <= 0) {
                return found(group, key, keyLength, mark, hint.whole);
            }
        }
        return descend(group, rows, table, key, keyLength, frame);
    }

    private Found descend(int group, GroupRows rows, Table table, byte[] key, int keyLength, long frame) {
        for (int tries = 0; tries < MOST_TRIES; tries++) {
            int generation = cells.generation();
            Window window = rows.window;
            Index index = window.covers(frame) ? table.indexFor(key, keyLength) : null;
            if (index == null) {
                return Found.UNKNOWN;
            }
            if (at.seek(index, key, keyLength, generation) && at.leaf.rewind(frame, generation)) {
                long word = Keys.word(key, keyLength, index.prefix.length);
                Hint hint = hintFor(table.id(), word);
                hint.begin(group, table.id(), word, keyLength, generation, window, index);
                hint.cell = at.loaded();
                return found(group, key, keyLength, at.leaf.search(key, keyLength, index.prefix.length), index.whole);
            }
            if (cells.isStill(generation)) {
                return Found.UNKNOWN;
            }
        }
        return Found.UNKNOWN;
    }

    private Hint hintFor(long table, long word) {
        return hints[
                (int) (((table ^ word ^ (word >>> Integer.SIZE)) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - HINT_BITS))];
    }

    /** What follows from a key's mark in the leaf that is loaded. */
    private Found found(int group, byte[] key, int keyLength, int mark, boolean whole) {
        if (mark != Leaf.NO_ROW || at.leaf.base() == Page.NONE) {
            return found(mark, whole);
        }
        byte[] page = pages.get(at.leaf.base(), group, key, keyLength, false);
        if (page == null) {
            return Found.UNKNOWN;
        }
        int skip = Table.prefixLength(Table.idOf(key, keyLength));
        Page.seek(page, key, keyLength, skip, at.leaf);
        return found(at.leaf.search(key, keyLength, skip), whole);
    }

    private Found found(int mark, boolean whole) {
        length = Leaf.valueLength(mark);
        if (mark >= Leaf.FIRST_LENGTH) {
            return Found.FOUND;
        }
        return mark == Leaf.ABSENT || (mark == Leaf.NO_ROW && whole) ? Found.ABSENT : Found.UNKNOWN;
    }

    private @Nullable GroupRows ask(int group) {
        GroupRows rows = store.find(group);
        if (rows != null && !rows.asked) {
            rows.asked = true;
        }
        return rows;
    }

    /**
     * Counts a table's first lookups one by one. Otherwise a single sample would outweigh many seconds of a quiet table's reads, and
     * have its neighbours dropped.
     *
     * @param skipped whether such lookups come here only when they are the sample
     */
    private @Nullable Table table(GroupRows rows, long id, boolean scans, boolean skipped) {
        Table table = rows.tables.get(id);
        if (table == null) {
            rows.missedTable = id;
        } else if ((!skipped && table.sampledReads < SAMPLE) || --untilSample < 0) {
            int times = untilSample < 0 ? SAMPLE : 1;
            table.sampledReads += scans ? times * READS_PER_SCAN : times;
            table.sampledLookups += scans ? 0 : times;
            if (untilSample < 0) {
                discount(SAMPLE);
            }
        }
        return table;
    }
}
