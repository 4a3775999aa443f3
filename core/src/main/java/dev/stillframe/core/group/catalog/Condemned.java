package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.List;

/** The mark of a service, or of a {@code service.table} with backfills, whose drop this group has yet to finish, and that others may have. Each is one row of the state. */
public final class Condemned {
    private Condemned() {}

    public static void add(WritableRows state, String service) {
        state.put(key(service), new byte[] {1});
    }

    public static void remove(WritableRows state, String service) {
        if (has(state, service)) {
            state.delete(key(service));
        }
    }

    public static boolean has(Rows state, String service) {
        return state.get(key(service)) != null;
    }

    /** The services that have the mark. */
    public static List<String> all(Rows state) {
        return Leftovers.of(state).services().stream()
                .map(Leftovers.Service::name)
                .filter(service -> has(state, service))
                .toList();
    }

    /** The tables that have it. */
    public static List<String> tables(Rows state) {
        int start = PlatformRow.CONDEMNED.key().size();
        return PlatformRow.CONDEMNED.rowsIn(state).stream()
                .map(row -> new Decoder(row.key(), start, row.key().length - start).string())
                .filter(Leftovers::namesTable)
                .toList();
    }

    /** It is longer than those of {@link LeftKeys}, which end after a table's prefix. */
    private static byte[] key(String service) {
        return PlatformRow.CONDEMNED.key().string(service).toBytes();
    }
}
