package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.RowOwner;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shard keys by which a service's last resharding sorted its tables. A group that repeats it may run another version, which declares others.
 *
 * @param splitFromOne the generation of the last resharding that began with a single shard, or 0. Only there can rows get another shard key
 * @param fields the {@linkplain RowOwner#field field} of each table that had a shard key, by the table's identity
 */
public record SortingKeys(String service, long generation, long splitFromOne, SortedMap<String, String> fields) {
    public static SortingKeys declaredBy(Shard old, long generation, Rows state) {
        ServiceType service = old.service();
        SortingKeys last = among(all(state), service.name(), 0);
        long splitFromOne = old.count() == 1 ? generation : last == null ? 0 : last.splitFromOne;
        SortedMap<String, String> fields = new TreeMap<>();
        for (TableType table : service.declaredTables()) {
            RowOwner owner = table.owner();
            if (owner != null) {
                fields.put(table.identity(), owner.field());
            }
        }
        return new SortingKeys(service.name(), generation, splitFromOne, fields);
    }

    /** Those of a resharding that is no older than {@code generation}. One under cluster version 4 left none. */
    public static @Nullable SortingKeys among(List<SortingKeys> known, String service, long generation) {
        return known.stream()
                .filter(keys -> keys.service.equals(service) && keys.generation >= generation)
                .findFirst()
                .orElse(null);
    }

    public static List<SortingKeys> all(Rows state) {
        return rowsOf(state).map(row -> read(new Decoder(row.value()))).toList();
    }

    static Stream<Entry> rowsOf(Rows state) {
        return StateKeys.under(state, prefix().toBytes(), Integer.MAX_VALUE).stream();
    }

    public static SortingKeys read(Decoder in) {
        var keys = new SortingKeys(in.string(), in.i64(), in.i64(), new TreeMap<>());
        for (int left = in.count(); left > 0; left--) {
            keys.fields.put(in.string(), in.string());
        }
        return keys;
    }

    public Encoder write(Encoder out) {
        return out.string(service)
                .i64(generation)
                .i64(splitFromOne)
                .list(
                        fields.entrySet(),
                        (table, _) -> out.string(table.getKey()).string(table.getValue()));
    }

    public void store(WritableRows state) {
        state.put(prefix().string(service).toBytes(), write(new Encoder()).toBytes());
    }

    /** A table that had no shard key then had no rows either, so its own declaration is all there is to go by. */
    public @Nullable RowOwner ownerOf(TableType table) {
        String field = fields.get(table.identity());
        return field != null && RowOwner.isPossible(table, field) ? RowOwner.formerly(table, field) : table.owner();
    }

    /** The tables that were sorted then, and have rows in these shards that no running code knows. */
    public List<String> leftBehind(Rows state, List<Shard> shards) {
        long present = shards.getFirst().placement().homes().generationOf(service);
        List<Long> prefixes = shards.stream()
                .flatMap(shard -> fields.keySet().stream().map(table -> Shard.prefixOf(shard.name(), present, table)))
                .toList();
        return Leftovers.of(state).tables().stream()
                .filter(table -> !table.dropped() && prefixes.contains(table.prefix()))
                .map(Leftovers.Table::toString)
                .distinct()
                .toList();
    }

    private static Encoder prefix() {
        return PlatformRow.SORTING_KEYS.key();
    }
}
