package dev.stillframe.core.reads.store;

import dev.stillframe.core.group.ledger.Changes;

/** Brings the leaves that a block is about to change into the processor's cache, with their misses overlapping. */
final class Lookahead {
    static final int ROWS = 32;

    private final Store store;
    private final Prefetch prefetch;

    Lookahead(Store store) {
        this.store = store;
        this.prefetch = new Prefetch(new Lines(store.cells));
    }

    /** Takes a block's next {@link #ROWS} changes. If its last ones shared a few leaves, as in a bulk load, these will too. */
    void load(Tables tables, Changes.Cursor row, boolean first) {
        boolean scattered = store.editor.takeSeeks() > ROWS / 4 || first;
        for (int taken = 0; taken < ROWS && row.next(); taken++) {
            if (scattered) {
                expect(tables, store.keyOf(row), row.keyLength());
            }
        }
        prefetch.run();
    }

    private void expect(Tables tables, byte[] key, int length) {
        Table table = tables.get(Table.idOf(key, length));
        Index index = table == null ? null : table.indexFor(key, length);
        if (index != null) {
            prefetch.add(null, index, Keys.word(key, length, index.prefix.length), key, length, false);
        }
    }
}
