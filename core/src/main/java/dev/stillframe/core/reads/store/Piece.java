package dev.stillframe.core.reads.store;

import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.RangeProof;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All of a table's rows between two keys, packed as the store will hold them. Any thread may make one. */
public final class Piece implements RangeProof.Sink {
    final long table;
    final byte[] from;
    final Packer leaves;

    private final int mostValueBytes;
    private final RowList rows = new RowList();
    private byte @Nullable [] to;

    Piece(long table, byte[] from, int mostValueBytes) {
        this.table = table;
        this.from = from;
        this.mostValueBytes = mostValueBytes;
        this.leaves = new Packer();
        rows.start(from);
    }

    /** One that is finished. */
    Piece(long table, byte[] from, byte @Nullable [] to, Packer leaves) {
        this.table = table;
        this.from = from;
        this.to = to;
        this.leaves = leaves;
        this.mostValueBytes = 0;
    }

    /** About what these first rows of a table would take in a store. */
    public static long bytesOf(long table, List<Entry> rows) {
        Piece piece = new Piece(table, Table.prefixOf(table), Cells.LARGEST_BYTES - Store.KEYS_BYTES);
        rows.forEach(row -> piece.row(row.key(), row.key().length, row.value(), 0, row.value().length));
        Packer leaves = piece.finish(null).leaves;
        return leaves.sizeBytes() + (long) leaves.count() * Cells.USUAL_SLACK_BYTES;
    }

    @Override
    public void row(byte[] key, int keyLength, byte[] value, int offset, int length) {
        rows.add(key, 0, keyLength, Store.markOf(length, mostValueBytes), value, offset);
    }

    @Override
    public void withheld(byte[] key, int keyLength) {
        rows.add(key, 0, keyLength, Leaf.TOO_LARGE, key, 0);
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

    public long table() {
        return table;
    }

    public int rowCount() {
        return rows.count();
    }
}
