package dev.stillframe.core.group.lent;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A lender's record that another group may rely on some of its rows. Nothing here changes them until that group gives them back. If the
 * loan is exclusive it is of one row, which the borrower may change, and so no update here reads it either.
 *
 * <p>An exclusive loan is stored as its row's <em>mark</em>. Marks lie under a table's prefix, so that reads find them as they do any row.
 *
 * @param number that of the borrower's request. A late copy of a request may be granted again, so the stamp is part of a loan's name
 * @param stamp that of the block that granted it
 */
public record Loan(int borrower, long number, long stamp, Range span, boolean exclusive) {
    /** No shard has the empty name. */
    public static final long MARKS = StateKeys.tablePrefix("", "marks");

    private static final int OVERHEAD_BYTES = 700;
    private static final byte[] MARK = new Encoder().i64(MARKS).toBytes();
    private static final byte[] SHARED = PlatformRow.SHARED_LOANS.key().toBytes();

    /** About the heap that a loan, or a request for one, takes at either end, also if it has no rows. */
    public static long heapBytes(Range span) {
        return OVERHEAD_BYTES + 2L * (span.from().length + span.to().length);
    }

    public static byte[] markOf(byte[] row) {
        return join(MARK, row);
    }

    /** All the marks of the rows in a range. */
    public static Range marksIn(Range rows) {
        return new Range(markOf(rows.from()), markOf(rows.to()), Integer.MAX_VALUE - 1, false);
    }

    public static Loan ofMark(byte[] row, Decoder mark) {
        return new Loan(mark.below(Topology.MOST_GROUPS), mark.i64(), mark.i64(), Range.of(row), true);
    }

    public static Loan ofMark(Entry mark) {
        return ofMark(Arrays.copyOfRange(mark.key(), MARK.length, mark.key().length), new Decoder(mark.value()));
    }

    public static boolean anyIn(Rows state) {
        return !StateKeys.under(state, SHARED, 1).isEmpty()
                || !Borrowers.all(state).isEmpty();
    }

    public static List<Loan> all(Rows state) {
        return under(state, new byte[0]);
    }

    /** Those of the rows of some tables. */
    public static List<Loan> on(Rows state, List<Long> tables) {
        return tables.stream()
                .flatMap(table -> under(state, new Encoder().i64(table).toBytes()).stream())
                .toList();
    }

    public long table() {
        return StateKeys.tableOf(span.from());
    }

    /** Where its borrower keeps the row's new value, if it has given it one. */
    public byte[] amendmentKey() {
        return Amendment.keyOf(span.from(), stamp);
    }

    public void store(WritableRows state) {
        Encoder out = new Encoder().varint(borrower).i64(number).i64(stamp);
        if (!exclusive && !Arrays.equals(span.to(), Range.of(span.from()).to())) {
            span.write(out);
        }
        state.put(key(), out.toBytes());
    }

    public void forget(WritableRows state) {
        state.delete(key());
    }

    /** Marks may lie on disk, so it looks for them only if there are any. */
    private static List<Loan> under(Rows state, byte[] prefix) {
        List<Loan> loans = new ArrayList<>();
        for (Entry row : StateKeys.under(state, join(SHARED, prefix), Integer.MAX_VALUE)) {
            var in = new Decoder(row.value());
            loans.add(new Loan(in.below(Topology.MOST_GROUPS), in.i64(), in.i64(), spanOf(row.key(), in), false));
        }
        if (!Borrowers.all(state).isEmpty()) {
            StateKeys.under(state, join(MARK, prefix), Integer.MAX_VALUE).forEach(mark -> loans.add(ofMark(mark)));
        }
        return loans;
    }

    /** A shared loan of one row has that only in its key. */
    private static Range spanOf(byte[] key, Decoder rest) {
        return rest.remaining() > 0
                ? Range.read(rest)
                : Range.of(Arrays.copyOfRange(key, SHARED.length, key.length - Integer.BYTES - Long.BYTES));
    }

    private byte[] key() {
        return exclusive
                ? markOf(span.from())
                : new Encoder()
                        .raw(SHARED)
                        .raw(span.from())
                        .i32(borrower)
                        .i64(number)
                        .toBytes();
    }

    private static byte[] join(byte[] prefix, byte[] rest) {
        byte[] key = Arrays.copyOf(prefix, prefix.length + rest.length);
        System.arraycopy(rest, 0, key, prefix.length, rest.length);
        return key;
    }
}
