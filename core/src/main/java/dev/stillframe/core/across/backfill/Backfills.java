package dev.stillframe.core.across.backfill;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.RowOwner;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.StoredType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.app.TypeHistory;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.PastTypes;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What deployments, drops and reshardings do to a group's {@link VisitedRows}, also of methods that have left the jar. */
public final class Backfills {
    /** One backfill's row in one shard. */
    record Stored(String shard, long id, byte[] key, byte[] value) {}

    private Backfills() {}

    static List<Stored> all(Rows state) {
        byte[] space = PlatformRow.BACKFILLS.key().toBytes();
        return StateKeys.under(state, space, Integer.MAX_VALUE).stream()
                .map(row -> {
                    var key = new Decoder(row.key(), space.length, row.key().length - space.length);
                    return new Stored(key.string(), key.i64(), row.key(), row.value());
                })
                .toList();
    }

    /** For a service whose rows are deleted. */
    public static void forget(WritableRows state, Leftovers.Service service) {
        all(state).stream()
                .filter(row -> service.shards().contains(row.shard()))
                .forEach(row -> state.delete(row.key()));
    }

    /** For the drop of a removed service, or of a {@code service.table}. A shard may have a place in it and no rows. */
    public static void drop(WritableRows state, Catalog catalog, String name) {
        Leftovers leftovers = Leftovers.of(state);
        if (!Leftovers.namesTable(name)) {
            leftovers.services().stream()
                    .filter(service -> service.name().equals(name))
                    .forEach(service -> forget(state, service));
            return;
        }
        placesIn(state, catalog, name).forEach(row -> state.delete(row.key()));
    }

    /** Whether a removed {@code service.table} has places here, which it may have without any rows. */
    public static boolean remember(Rows state, Catalog catalog, String name) {
        return Leftovers.namesTable(name) && !placesIn(state, catalog, name).isEmpty();
    }

    private static List<Stored> placesIn(Rows state, Catalog catalog, String name) {
        Leftovers leftovers = Leftovers.of(state);
        String service = name.substring(0, name.indexOf('.'));
        if (service.isEmpty()) {
            return List.of();
        }
        // To any application but the service's own, all of its tables look removed.
        List<Placement> owners = catalog.placements().stream()
                .filter(running -> running.program().service(service) != null)
                .toList();
        Set<Long> ids = new HashSet<>();
        for (Placement running : owners.isEmpty() ? catalog.placements() : owners) {
            TypeHistory history = historyOf(state, running.program(), service);
            history.shapesLackedBy(running.program().service(service)).keySet().stream()
                    .filter(slot -> name.equals(service + "." + StoredType.nameIn(slot)))
                    .forEach(table -> ids.addAll(idsOn(table, history)));
        }
        return all(state).stream()
                .filter(row -> ids.contains(row.id())
                        && service.equals(
                                catalog.isShard(row.shard())
                                        ? catalog.serviceNameOf(row.shard())
                                        : leftovers.serviceNameOf(row.shard())))
                .toList();
    }

    /** For an activation, in which tables may lose their shard keys or be left behind. */
    public static void keepShardKeys(WritableRows state, Placement deployed, Placement next) {
        deployed.program()
                .services()
                .forEach(service -> forEach(state, deployed.shardsOf(service), (shard, table, row) -> {
                    ServiceType successor = next.program().service(service.name());
                    TableType kept = successor == null ? null : successor.rowsOf(table);
                    RowOwner owner = table.owner();
                    VisitedRows visited = VisitedRows.of(row.value());
                    if (owner != null
                            && (kept == null || !owner.isDeclaredAs(kept.owner()))
                            && visited.keepShardKey(shard, owner.field())) {
                        state.put(row.key(), visited.toBytes());
                    }
                }));
    }

    /** Why a service's shards could not hand their places to heirs, which go by the tables' present shard keys. Null if they can. */
    public static @Nullable String whyNotResharded(Rows state, List<Shard> shards) {
        List<TableType> tables = new ArrayList<>();
        forEach(state, shards, (shard, table, row) -> {
            String field = VisitedRows.of(row.value()).partedBy();
            RowOwner owner = table.owner();
            // With no shard key, a table must be empty.
            if (field != null && owner != null && !field.equals(owner.field())) {
                tables.add(table);
            }
        });
        return tables.isEmpty()
                ? null
                : "a backfill of " + tables.getFirst() + " began under another shard key."
                        + " First finish it with `stillframe backfill`, or declare that key again";
    }

    private interface Visitor {
        void visit(Shard shard, TableType table, Stored row);
    }

    private static void forEach(Rows state, List<Shard> shards, Visitor visitor) {
        Map<String, Shard> byName = shards.stream().collect(Collectors.toMap(Shard::name, shard -> shard));
        List<Stored> rows = all(state).stream()
                .filter(row -> byName.containsKey(row.shard()))
                .toList();
        if (rows.isEmpty()) {
            return;
        }
        ServiceType service = shards.getFirst().service();
        TypeHistory history = historyOf(state, service.program(), service.name());
        for (TableType table : service.declaredTables()) {
            Set<Long> ids = idsOn(table.identity(), history);
            rows.stream()
                    .filter(row -> ids.contains(row.id()))
                    .forEach(row -> visitor.visit(Objects.requireNonNull(byName.get(row.shard())), table, row));
        }
    }

    /** A row's key has only a hash of its method and its table, so each method on record is tried. */
    private static Set<Long> idsOn(String table, TypeHistory history) {
        return history.slots()
                .filter(slot -> !StoredType.isOfTable(slot))
                .map(slot -> VisitedRows.idOf(StoredType.nameIn(slot), table))
                .collect(Collectors.toSet());
    }

    private static TypeHistory historyOf(Rows state, Program running, String service) {
        return PastTypes.of(state, running.name(), service, running);
    }
}
