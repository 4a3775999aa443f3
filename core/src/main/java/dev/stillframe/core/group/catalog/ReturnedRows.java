package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.time.ClusterClock;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A group's row of the tables whose rows would have stopped a resharding or a deployment that it has lost and repeated. The updates
 * that deleted those rows are lost too. It serves only to tell the operator.
 */
public final class ReturnedRows {
    private static final byte[] KEY = PlatformRow.RETURNED_ROWS.key().toBytes();
    private static final long SHOWN_MICROS = TimeUnit.DAYS.toMicros(1);

    private ReturnedRows() {}

    /** Takes names of the form {@code service.table}. */
    public static void note(WritableRows state, Collection<String> tables, long stamp) {
        if (!tables.isEmpty()) {
            List<String> all = Stream.concat(shown(state, stamp).stream(), tables.stream())
                    .distinct()
                    .sorted()
                    .toList();
            state.put(
                    KEY,
                    new Encoder()
                            .i64(stamp)
                            .list(all, (table, out) -> out.string(table))
                            .toBytes());
        }
    }

    /** The tables whose rows a repeated deployment has not held to their new shard key. Those that it removes are {@link Leftovers}. */
    public static List<String> uncheckedBy(Rows state, Placement deployed, Placement next) {
        return next.shards()
                .flatMap(shard -> shard.service().tables().stream()
                        .filter(table -> table.mayMisplaceRowsOf(deployed.program())
                                && !StateKeys.ofTable(state, shard.prefixOf(table), 1)
                                        .isEmpty()))
                .map(Object::toString)
                .toList();
    }

    public static Stream<String> warnings(Rows state, long stamp) {
        List<String> tables = shown(state, stamp);
        return tables.isEmpty()
                ? Stream.empty()
                : Stream.of("rows that its lost updates had deleted may be back in " + String.join(", ", tables)
                        + ". Look for them, and delete them again. This is shown for a day");
    }

    private static List<String> shown(Rows state, long stamp) {
        byte[] row = state.get(KEY);
        if (row == null) {
            return List.of();
        }
        Decoder in = new Decoder(row);
        return ClusterClock.elapsedMicros(in.i64(), stamp) < SHOWN_MICROS ? in.list(Decoder::string) : List.of();
    }
}
