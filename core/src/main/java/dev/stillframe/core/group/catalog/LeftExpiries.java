package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.RowExpiry;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The expiries that tables had when they became {@link Leftovers}. A table needs no {@link Consent} to return with that one. */
public final class LeftExpiries {
    private LeftExpiries() {}

    public static void note(WritableRows state, Placement release, List<Leftovers.Table> left) {
        left.forEach(table -> forget(state, table));
        LeftKeys.forEach(release, left, (table, prefix) -> {
            RowExpiry expiry = table.expiry();
            if (expiry != null) {
                state.put(keyOf(prefix), expiry.write(new Encoder()).toBytes());
            }
        });
    }

    public static void forget(WritableRows state, Leftovers.Table table) {
        if (state.get(keyOf(table.prefix())) != null) {
            state.delete(keyOf(table.prefix()));
        }
    }

    /** Null if a returning table had none, or was left under cluster version 4, which noted none. */
    public static @Nullable RowExpiry of(Rows state, Shard shard, TableType table) {
        byte[] row = state.get(keyOf(shard.prefixOf(table)));
        return row == null ? null : RowExpiry.read(new Decoder(row), table.value());
    }

    private static byte[] keyOf(long prefix) {
        return PlatformRow.LEFT_EXPIRY.key(prefix).toBytes();
    }
}
