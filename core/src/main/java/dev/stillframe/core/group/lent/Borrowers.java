package dev.stillframe.core.group.lent;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import java.util.List;

/** A row for each table and group, for as long as that group has any exclusive {@link Loan} in that table. These are always in memory. */
public final class Borrowers {
    private static final byte[] PREFIX = PlatformRow.BORROWERS.key().toBytes();

    /** A group that may be changing a table's rows. */
    public record Borrowing(long table, int group) {
        public static Borrowing of(byte[] key) {
            var in = new Decoder(key, PREFIX.length, key.length - PREFIX.length);
            return new Borrowing(in.i64(), in.below(Topology.MOST_GROUPS));
        }

        public byte[] key() {
            return new Encoder().raw(PREFIX).i64(table).varint(group).toBytes();
        }
    }

    private Borrowers() {}

    public static boolean isKeyAt(byte[] buffer, int offset) {
        return buffer[offset] == PREFIX[0] && buffer[offset + 1] == PREFIX[1];
    }

    public static List<Borrowing> all(Rows state) {
        return StateKeys.under(state, PREFIX, Integer.MAX_VALUE).stream()
                .map(row -> Borrowing.of(row.key()))
                .toList();
    }
}
