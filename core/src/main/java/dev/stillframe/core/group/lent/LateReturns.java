package dev.stillframe.core.group.lent;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.frame.FormerSeals;
import java.util.List;
import java.util.stream.Stream;

/**
 * A lender's rows of when each group last ended a long exclusive {@link Loan} in each table. That group may have come back on old disks
 * meanwhile, and so have given back an old value before it learned of its loss. Or the lender may have, and so have ended the loan twice.
 */
public final class LateReturns {
    /** One of the rows. */
    public record Return(int borrower, long table, long stamp) {
        public static Return read(Decoder in) {
            return new Return(in.i32(), in.i64(), in.i64());
        }

        public void write(Encoder out) {
            out.i32(borrower).i64(table).i64(stamp);
        }
    }

    private LateReturns() {}

    /** Takes each loan that comes back. It keeps only those that may have spanned a silence of their borrower. */
    public static void note(WritableRows state, Loan loan, long stamp) {
        if (loan.exclusive() && stamp - loan.stamp() > FormerSeals.SILENCE_MICROS / 2) {
            keep(state, new Return(loan.borrower(), loan.table(), stamp));
        }
    }

    /** Stores one, unless a later one is known. */
    public static void keep(WritableRows state, Return late) {
        byte[] key = prefixOf(late.borrower()).i64(late.table()).toBytes();
        byte[] known = state.get(key);
        if (known == null || new Decoder(known).i64() < late.stamp()) {
            state.put(key, new Encoder().i64(late.stamp()).toBytes());
        }
    }

    public static List<Return> all(Rows state) {
        byte[] prefix = prefix().toBytes();
        return StateKeys.under(state, prefix, Integer.MAX_VALUE).stream()
                .map(row -> {
                    var key = new Decoder(row.key(), prefix.length, row.key().length - prefix.length);
                    return new Return(key.i32(), key.i64(), new Decoder(row.value()).i64());
                })
                .toList();
    }

    /** The tables in which a group has ended such a loan after a stamp. */
    public static Stream<Long> tablesAfter(Rows state, int group, long stamp) {
        byte[] prefix = prefixOf(group).toBytes();
        return StateKeys.under(state, prefix, Integer.MAX_VALUE).stream()
                .filter(row -> new Decoder(row.value()).i64() > stamp)
                .map(row -> new Decoder(row.key(), prefix.length, Long.BYTES).i64());
    }

    /** Whether any group has ended such a loan between two stamps. */
    public static boolean anyBetween(Rows state, long after, long before) {
        return StateKeys.under(state, prefix().toBytes(), Integer.MAX_VALUE).stream()
                .mapToLong(row -> new Decoder(row.value()).i64())
                .anyMatch(stamp -> after < stamp && stamp < before);
    }

    private static Encoder prefixOf(int group) {
        return prefix().i32(group);
    }

    private static Encoder prefix() {
        return PlatformRow.LATE_RETURNS.key();
    }
}
