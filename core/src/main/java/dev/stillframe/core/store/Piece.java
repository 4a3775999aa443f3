package dev.stillframe.core.store;

import org.jspecify.annotations.Nullable;

/** All of a table's rows between two keys, packed as the store will hold them. Any thread may make one. */
public final class Piece {
    final long table;
    final byte[] from;
    final Packer leaves = new Packer();

    private final int mostValueBytes;
    private final RowList rows = new RowList();
    private byte @Nullable [] to;

    Piece(long table, byte[] from, int mostValueBytes) {
        this.table = table;
        this.from = from;
        this.mostValueBytes = mostValueBytes;
        rows.start(from);
    }

    /** Adds the next row. */
    public void add(byte[] key, int keyLength, byte[] value, int offset, int length) {
        rows.add(key, 0, keyLength, Store.markOf(length, mostValueBytes), value, offset);
    }

    /** Ends the piece before a key, or with null at the table's end. */
    public Piece finish(byte @Nullable [] end) {
        to = end;
        leaves.pack(rows, Table.prefixOf(table).length, true);
        return this;
    }

    /** The first key after the piece, or null if it ends its table. */
    public byte @Nullable [] to() {
        return to;
    }

    public int rowCount() {
        return rows.count();
    }

    public int sizeBytes() {
        return leaves.sizeBytes();
    }
}
