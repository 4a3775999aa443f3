package dev.stillframe.core.reads.store;

import dev.stillframe.core.group.state.Rows;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps {@link HashIndex}es up with their leaves. It gathers edits, so that their misses overlap. For the store's writer. */
final class HashWriter {
    private static final int MOST_EDITS = 64;
    private static final int EDIT_BYTES = Bucket.MOST_ENTRY_BYTES + Long.BYTES;

    /** A key's new entry, which is none if its size is 0. */
    private static final class Edit {
        final byte[] entry = new byte[EDIT_BYTES];

        @Nullable
        HashIndex index;

        long stamp;
        int form;
        long word;
        int home;
        int size;
    }

    private final Cells cells;
    private final Leaf leaf;
    private final Lines lines;
    private final byte[] key = new byte[Rows.MAX_KEY_BYTES + Long.BYTES];
    private final Edit[] edits = new Edit[MOST_EDITS];
    private int count;

    HashWriter(Cells cells) {
        this.cells = cells;
        this.leaf = new Leaf(cells);
        this.lines = new Lines(cells);
        Arrays.setAll(edits, _ -> new Edit());
    }

    /** Hears of a row's change. If its entry is to be a pointer, that is left to {@link #moved}. */
    void changed(HashIndex index, long stamp, byte[] rowKey, int length, int mark, byte[] value, int offset) {
        int form = Bucket.formOf(length, index.skip);
        if (mark == Editor.DELETE) {
            // Long keys with one hash share an entry, so it stays, and sends lookups to the branches.
            Edit edit = begin(index, stamp, form, rowKey, length);
            edit.size = form == Bucket.HASHED
                    ? Bucket.writePointer(form, edit.word, Cells.NONE, Bucket.WHOLE_LEAF, edit.entry)
                    : 0;
        } else if (Bucket.holdsValue(form, mark)) {
            Edit edit = begin(index, stamp, form, rowKey, length);
            edit.size = Bucket.writeValue(form, edit.word, value, offset, Leaf.valueLength(mark), edit.entry);
        } else {
            index.hasPointers = true;
        }
    }

    /** Hears of a new leaf, to which the pointers of its rows must now lead. */
    void moved(HashIndex index, long stamp, byte[] prefix, int cell) {
        if (index.hasPointers) {
            enter(index, stamp, prefix, cell, false);
        }
    }

    /** Enters all of a leaf's rows. */
    void enterAll(HashIndex index, long stamp, byte[] prefix, int cell) {
        enter(index, stamp, prefix, cell, true);
    }

    /** Takes all of a leaf's rows out of an index that is partial. */
    void removeAll(HashIndex index, long stamp, byte[] prefix, int cell) {
        leaf.load(cell);
        int stemEnd = leaf.copyStem(prefix, key);
        for (int row = 0; row < leaf.count(); row++) {
            leaf.open(row);
            int length = leaf.copyRest(key, stemEnd);
            begin(index, stamp, Bucket.formOf(length, index.skip), key, length).size = 0;
        }
    }

    /** What the entries of a leaf's rows take. */
    int entryBytesOf(byte[] prefix, int cell) {
        leaf.load(cell);
        int stemEnd = leaf.copyStem(prefix, key);
        int bytes = 0;
        for (int row = 0; row < leaf.count(); row++) {
            int mark = leaf.open(row);
            bytes += Bucket.entryBytes(Bucket.formOf(leaf.copyRest(key, stemEnd), prefix.length), mark);
        }
        return bytes;
    }

    /** Makes the edits. This must come before their stamp is sealed. */
    void flush() {
        lines.load();
        for (int i = 0; i < count; i++) {
            HashIndex index = Objects.requireNonNull(edits[i].index);
            edits[i].index = null;
            if (!index.isDropped()) {
                make(index, edits[i]);
            }
        }
        count = 0;
    }

    private void enter(HashIndex index, long stamp, byte[] prefix, int cell, boolean valuesToo) {
        leaf.load(cell);
        int stemEnd = leaf.copyStem(prefix, key);
        for (int row = 0; row < leaf.count(); row++) {
            int mark = leaf.open(row);
            if (mark == Leaf.ABSENT) {
                continue;
            }
            int length = leaf.copyRest(key, stemEnd);
            int form = Bucket.formOf(length, index.skip);
            if (!Bucket.holdsValue(form, mark)) {
                index.hasPointers = true;
                point(begin(index, stamp, form, key, length), cell, mark);
            } else if (valuesToo) {
                changed(index, stamp, key, length, mark, leaf.bytes(), leaf.valueStart());
            }
        }
    }

    /** Points to the leaf's open row. */
    private void point(Edit edit, int cell, int mark) {
        boolean direct =
                edit.form != Bucket.HASHED && mark != Leaf.TOO_LARGE && Leaf.valueLength(mark) < Bucket.WHOLE_LEAF;
        long target = Cells.offsetOf(cell) + (direct ? leaf.valueStart() : 0);
        int length = direct ? Leaf.valueLength(mark) : Bucket.WHOLE_LEAF;
        edit.size = Bucket.writePointer(edit.form, edit.word, target, length, edit.entry);
    }

    private Edit begin(HashIndex index, long stamp, int form, byte[] rowKey, int length) {
        if (count == MOST_EDITS) {
            flush();
        }
        Edit edit = edits[count++];
        edit.index = index;
        edit.stamp = stamp;
        edit.form = form;
        edit.word = Bucket.wordOf(rowKey, length, index.skip);
        edit.home = index.homeOf(form, edit.word);
        lines.add(index.addressOf(edit.home));
        return edit;
    }

    private void make(HashIndex index, Edit edit) {
        MemorySegment memory = cells.memory();
        boolean spilled = true;
        for (int probe = 0; spilled && probe < HashIndex.PROBES; probe++) {
            long bucket = index.addressOf(edit.home ^ probe);
            int old = Bucket.search(cells.region, cells.region.line(bucket), edit.form, edit.word);
            if (old != Bucket.NO_ENTRY) {
                if (Bucket.replace(memory, bucket, old, edit.entry, edit.size, edit.stamp)) {
                    return;
                }
                Bucket.remove(memory, bucket, old, edit.stamp);
                break;
            }
            spilled = Bucket.hasSpilled(Bucket.state(cells.region, cells.region.line(bucket)));
        }
        if (edit.size > 0) {
            insert(memory, index, edit);
        }
    }

    /** A row for which no bucket has room leaves them all marked, and so is sought in the leaves. */
    private void insert(MemorySegment memory, HashIndex index, Edit edit) {
        for (int probe = 0; probe < HashIndex.PROBES; probe++) {
            long bucket = index.addressOf(edit.home ^ probe);
            if (Bucket.add(memory, bucket, edit.entry, edit.size, edit.stamp)) {
                return;
            }
            if (!Bucket.hasSpilled(Bucket.state(cells.region, cells.region.line(bucket)))) {
                index.countSpill();
                Bucket.spill(memory, bucket, edit.stamp);
            }
        }
    }
}
