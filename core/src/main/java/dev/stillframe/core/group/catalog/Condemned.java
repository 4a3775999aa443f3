package dev.stillframe.core.group.catalog;

import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.List;

/** The mark of a service whose drop this group has yet to finish, and that others may have. Each is one row of the state. */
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

    /** It is longer than those of {@link LeftKeys}, which end after a table's prefix. */
    private static byte[] key(String service) {
        return PlatformRow.CONDEMNED.key().string(service).toBytes();
    }
}
