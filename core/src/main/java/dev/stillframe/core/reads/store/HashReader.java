package dev.stillframe.core.reads.store;

import dev.stillframe.core.codec.KeyWord;
import dev.stillframe.core.reads.store.Cursor.Found;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/** One thread's lookups in {@link HashIndex}es, and its prefetching for them. */
final class HashReader {
    private static final int MOST_EXPECTED = 128;

    /** No key has this form. */
    private static final int BY_KEY_WORD = 0;

    private final Cells cells;
    private final Region memory;
    private final Leaf leaf;
    private final Lines lines;
    final HashedRow row = new HashedRow();

    // The expected rows whose buckets may point to more lines.
    private final long[] addresses = new long[MOST_EXPECTED];
    private final long[] words = new long[MOST_EXPECTED];
    private final int[] forms = new int[MOST_EXPECTED];
    private int pointing;

    private boolean inLeaf;

    HashReader(Cells cells, Leaf leaf, Lines lines) {
        this.cells = cells;
        this.memory = cells.region;
        this.leaf = leaf;
        this.lines = lines;
    }

    Found find(HashIndex index, byte[] key, int keyLength, long frame) {
        return probe(
                index,
                Bucket.formOf(keyLength, index.skip),
                Bucket.wordOf(key, keyLength, index.skip),
                key,
                keyLength,
                frame);
    }

    /** By a {@link KeyWord}. A row that only a search of its leaf would find is unknown. */
    Found find(HashIndex index, long keyWord, long frame) {
        return probe(index, KeyWord.length(keyWord) + 1, KeyWord.bytes(keyWord), null, 0, frame);
    }

    /** Finds a row in its first bucket, where 24 in 25 are. False says nothing. */
    boolean isAtHome(TableHandle table, long keyWord, long frame) {
        int generation = cells.generation();
        if (!table.serves(frame, cells.drops())) {
            return false;
        }
        long line = memory.line(table.homeOf(keyWord));
        int entry = Bucket.search(memory, line, keyWord);
        return entry != Bucket.NO_ENTRY && take(line, entry, null, 0, frame, generation);
    }

    private Found probe(HashIndex index, int form, long word, byte @Nullable [] key, int keyLength, long frame) {
        int generation = cells.generation();
        if (!index.serves(frame)) {
            return Found.UNKNOWN;
        }
        int home = index.homeOf(form, word);
        for (int probe = 0; probe < HashIndex.PROBES; probe++) {
            long line = memory.line(index.addressOf(home ^ probe));
            int entry = Bucket.search(memory, line, form, word);
            if (entry != Bucket.NO_ENTRY) {
                return take(line, entry, key, keyLength, frame, generation) ? Found.FOUND : Found.UNKNOWN;
            }
            boolean spilled = Bucket.hasSpilled(Bucket.state(memory, line));
            if (isDisturbed(line, frame, generation)) {
                return Found.UNKNOWN;
            }
            if (!spilled) {
                return index.partial ? Found.UNKNOWN : Found.ABSENT;
            }
        }
        return Found.UNKNOWN;
    }

    private boolean take(long line, int entry, byte @Nullable [] key, int keyLength, long frame, int generation) {
        inLeaf = false;
        if (Bucket.isPointer(entry)) {
            long pointer = Bucket.pointer(memory, line, entry);
            return !isDisturbed(line, frame, generation) && follow(pointer, key, keyLength, generation);
        }
        Bucket.copyValue(memory, line, entry, row.bytes);
        row.length = Bucket.valueLength(entry);
        row.offset = Bucket.VALUE_END - row.length;
        return !isDisturbed(line, frame, generation);
    }

    /** Of what has just been read in a bucket. The frame was sealed before that, so any change that has disturbed it has a later stamp. */
    private boolean isDisturbed(long line, long frame, int generation) {
        VarHandle.loadLoadFence();
        return Bucket.stampOf(Bucket.state(memory, line)) > frame || !cells.isStill(generation);
    }

    byte[] buffer() {
        return inLeaf ? leaf.bytes() : row.bytes;
    }

    int offset() {
        return row.offset;
    }

    int length() {
        return row.length;
    }

    void expect(HashIndex index, byte[] key, int keyLength) {
        int form = Bucket.formOf(keyLength, index.skip);
        long word = Bucket.wordOf(key, keyLength, index.skip);
        expect(index.addressOf(index.homeOf(form, word)), index.hasPointers, form, word);
    }

    void expect(TableHandle table, long keyWord) {
        expect(table.homeOf(keyWord), table.hasPointers, BY_KEY_WORD, keyWord);
    }

    private void expect(long address, boolean mayPoint, int form, long word) {
        lines.add(address);
        if (mayPoint) {
            addresses[pointing] = address;
            words[pointing] = word;
            forms[pointing] = form;
            if (++pointing == MOST_EXPECTED) {
                prefetch();
            }
        }
    }

    /** What it reads may be garbage, which only makes it load the wrong lines. */
    void prefetch() {
        lines.load();
        for (int at = 0; at < pointing; at++) {
            long bucket = memory.line(addresses[at]);
            int entry = searchExpected(bucket, at);
            if (entry == Bucket.NO_ENTRY && Bucket.hasSpilled(Bucket.state(memory, bucket))) {
                bucket = memory.line(addresses[at] ^ Bucket.BYTES);
                entry = searchExpected(bucket, at);
            }
            if (Bucket.isPointer(entry)) {
                long pointer = Bucket.pointer(memory, bucket, entry);
                if (Bucket.lengthOf(pointer) == Bucket.WHOLE_LEAF) {
                    lines.addCell(Cells.cellAt(Bucket.targetOf(pointer)));
                } else {
                    lines.add(Bucket.targetOf(pointer), Bucket.lengthOf(pointer));
                }
            }
        }
        pointing = 0;
        lines.load();
    }

    private int searchExpected(long line, int at) {
        return forms[at] == BY_KEY_WORD
                ? Bucket.search(memory, line, words[at])
                : Bucket.search(memory, line, forms[at], words[at]);
    }

    private boolean follow(long pointer, byte @Nullable [] key, int keyLength, int generation) {
        row.length = Bucket.lengthOf(pointer);
        if (row.length != Bucket.WHOLE_LEAF) {
            row.offset = 0;
            cells.read(Bucket.targetOf(pointer), row.bytes, 0, row.length);
            return cells.isStill(generation);
        }
        if (key == null) {
            return false;
        }
        inLeaf = true;
        int skip = Table.prefixLength(Table.idOf(key, keyLength));
        int cell = Cells.cellAt(Bucket.targetOf(pointer));
        int mark = cell != Cells.NONE && leaf.load(cell, generation) ? leaf.search(key, keyLength, skip) : Leaf.NO_ROW;
        row.offset = leaf.valueStart();
        row.length = Leaf.valueLength(mark);
        return mark >= Leaf.FIRST_LENGTH;
    }
}
