package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The enum constants in the keys of tables that are {@link Leftovers}. A key holds a constant's place, so a table that
 * came back with them in another order would find its rows under wrong keys, and no reading could notice.
 */
public final class LeftKeys {
    private static final int FORMAT = 1;

    private LeftKeys() {}

    /** Notes the constants of tables that a release leaves behind. */
    public static void note(WritableRows state, Placement release, List<Leftovers.Table> left) {
        forEach(release, left, (table, prefix) -> {
            List<List<String>> enums = table.key().constants();
            if (!enums.isEmpty()) {
                Encoder row = new Encoder().u8(FORMAT);
                row.list(enums, (names, _) -> row.list(names, (name, _) -> row.string(name)));
                state.put(keyOf(prefix), row.toBytes());
            }
        });
    }

    /** The tables that are left with no note: those with no enum in their key, and all that Stillframe 0.1.0 removed. */
    static List<Leftovers.Table> unnoted(Rows state) {
        return Leftovers.of(state).tables().stream()
                .filter(table -> !table.dropped() && state.get(keyOf(table.prefix())) == null)
                .toList();
    }

    /** Whether a release has one of the {@link #unnoted} tables, with an enum in its key. */
    static boolean lacksNote(Rows state, Placement release) {
        List<List<String>> enums = new ArrayList<>();
        forEach(release, unnoted(state), (table, _) -> enums.addAll(table.key().constants()));
        return !enums.isEmpty();
    }

    public static void forget(WritableRows state, Placement release, List<Leftovers.Table> found) {
        forEach(release, found, (_, prefix) -> state.delete(keyOf(prefix)));
    }

    /** Why a release cannot take over the tables that it has again. */
    public static List<String> obstacles(Rows state, Placement release, List<Leftovers.Table> found) {
        List<String> obstacles = new ArrayList<>();
        forEach(release, found, (table, prefix) -> {
            byte[] row = state.get(keyOf(prefix));
            String step = row == null && !table.key().constants().isEmpty()
                    ? TypeRecovery.missingStepForTable(state, release.release())
                    : null;
            if (step != null) {
                obstacles.add(
                        table + ": has rows from an earlier version, which left no record of the enum in its key; "
                                + step + ", or delete them with `stillframe drop " + table + "`");
            }
            List<List<String>> written = row == null
                    ? List.of()
                    : new Decoder(row, 1, row.length - 1).list(names -> names.list(Decoder::string));
            for (int i = 0; i < written.size(); i++) {
                if (Collections.indexOfSubList(table.key().constants().get(i), written.get(i)) != 0) {
                    obstacles.add(table + ": has rows from an earlier version, so the enum in its key must begin with "
                            + written.get(i) + "; or delete them with `stillframe drop " + table + "`");
                }
            }
        });
        return obstacles;
    }

    /** Gives each of a release's tables that is among some left ones, with its prefix. */
    static void forEach(Placement release, List<Leftovers.Table> tables, BiConsumer<TableType, Long> action) {
        List<Long> prefixes = tables.stream().map(Leftovers.Table::prefix).toList();
        release.shards()
                .forEach(shard -> shard.service().tables().stream()
                        .filter(table -> prefixes.contains(shard.prefixOf(table)))
                        .forEach(table -> action.accept(table, shard.prefixOf(table))));
    }

    private static byte[] keyOf(long prefix) {
        return PlatformRow.LEFT_KEYS.key(prefix).toBytes();
    }
}
