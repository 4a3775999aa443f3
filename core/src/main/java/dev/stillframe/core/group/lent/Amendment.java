package dev.stillframe.core.group.lent;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The value that a borrower has given to a row of another group. It is written in the block of the update that does so, which is
 * therefore the moment at which that whole update takes effect. It is deleted at a later stamp than its lender took it at.
 *
 * @param stamp that of the {@link Loan}
 * @param value null if the row is deleted
 */
@SuppressWarnings("ArrayRecordComponent")
public record Amendment(byte[] row, int lender, long number, long stamp, byte @Nullable [] value) {
    /** As {@link Loan#MARKS}. */
    public static final long TABLE = StateKeys.tablePrefix("", "amendments");

    private static final byte[] PREFIX = new Encoder().i64(TABLE).toBytes();

    public static byte[] keyOf(byte[] row, long stamp) {
        return new Encoder(row.length + 2 * Long.BYTES)
                .raw(PREFIX)
                .raw(row)
                .i64(stamp)
                .toBytes();
    }

    public static byte[] rowOf(byte[] key) {
        return Arrays.copyOfRange(key, PREFIX.length, key.length - Long.BYTES);
    }

    public static Amendment of(byte[] key, Decoder in) {
        int rowEnd = key.length - Long.BYTES;
        return new Amendment(
                rowOf(key),
                in.below(Topology.MOST_GROUPS),
                in.i64(),
                new Decoder(key, rowEnd, Long.BYTES).i64(),
                in.optionalBytes());
    }

    /** The {@link #value} of one that is stored. */
    public static byte @Nullable [] valueOf(Decoder in) {
        var _ = in.varint();
        var _ = in.i64();
        return in.optionalBytes();
    }

    public static boolean anyIn(Rows state) {
        return !StateKeys.under(state, PREFIX, 1).isEmpty();
    }

    /** Reads a few at a time, since their values may be large. */
    public static void forEach(Rows state, Consumer<Amendment> action) {
        byte[] end = StateKeys.after(PREFIX);
        List<Entry> rows = state.scan(PREFIX, end, 256, 1 << 20, false);
        while (!rows.isEmpty()) {
            rows.forEach(row -> action.accept(of(row.key(), new Decoder(row.value()))));
            rows = state.scan(Range.of(rows.getLast().key()).to(), end, 256, 1 << 20, false);
        }
    }

    public void store(WritableRows state) {
        state.put(
                keyOf(row, stamp),
                new Encoder().varint(lender).i64(number).optionalBytes(value).toBytes());
    }
}
