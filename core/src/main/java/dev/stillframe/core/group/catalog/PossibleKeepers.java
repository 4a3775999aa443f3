package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.List;
import java.util.stream.Stream;

/**
 * A row for each group that has lost updates, and so may keep messages that are no shard's. Every other group has it before the first
 * is kept. A new group copies these rows, and one that has lost updates takes them from the others.
 */
public final class PossibleKeepers {
    private PossibleKeepers() {}

    public static void add(WritableRows state, int group) {
        if (!has(state, group)) {
            state.put(prefix().i32(group).toBytes(), new Encoder().i32(group).toBytes());
        }
    }

    public static boolean has(Rows state, int group) {
        return state.get(prefix().i32(group).toBytes()) != null;
    }

    public static List<Integer> all(Rows state) {
        return rowsOf(state).map(row -> new Decoder(row.value()).i32()).toList();
    }

    static Stream<Entry> rowsOf(Rows state) {
        return StateKeys.under(state, prefix().toBytes(), Integer.MAX_VALUE).stream();
    }

    private static Encoder prefix() {
        return PlatformRow.POSSIBLE_KEEPERS.key();
    }
}
