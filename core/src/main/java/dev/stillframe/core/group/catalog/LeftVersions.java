package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.Evolution;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.List;

/** The jars that last had the {@link Leftovers} with sets or maps of records. Such a jar makes no members equal by returning. */
public final class LeftVersions {
    private LeftVersions() {}

    public static void note(WritableRows state, Placement release, List<Leftovers.Table> left) {
        LeftKeys.forEach(release, left, (table, prefix) -> {
            if (Evolution.holdsSetOfRecords(table.value())) {
                state.put(
                        keyOf(prefix),
                        new Encoder().string(release.release().version()).toBytes());
            }
        });
    }

    public static void forget(WritableRows state, Leftovers.Table table) {
        if (state.get(keyOf(table.prefix())) != null) {
            state.delete(keyOf(table.prefix()));
        }
    }

    /** Whether a shard's jar was the last to have a returning table. Cluster version 4 noted none, so then none counts. */
    public static boolean wasLastIn(Rows state, Shard shard, TableType table) {
        Release release = shard.placement().release();
        byte[] row = state.get(keyOf(shard.prefixOf(table)));
        return row != null && new Decoder(row).string().equals(release.version());
    }

    private static byte[] keyOf(long prefix) {
        return PlatformRow.LEFT_VERSION.key(prefix).toBytes();
    }
}
