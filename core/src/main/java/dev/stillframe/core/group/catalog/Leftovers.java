package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.IndexType;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.StoredType;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What deployments have removed from a group's code, but not from its state. It is kept for a later release that has it
 * again, until an operator drops it. It is one row of the state.
 *
 * @param tables the removed tables that have rows in this group, once for each shard
 * @param services every removed service, wherever it lay. One stays even when dropped, since both ends of its channels
 *     still count their messages, so its name must never move to another group
 */
public record Leftovers(List<Table> tables, List<Service> services) {
    public static final Leftovers NONE = new Leftovers(List.of(), List.of());

    /** @param dropped whether the deletion of its rows may have begun, in this group or another */
    public record Table(String service, String name, long prefix, boolean dropped) {
        /** Nothing keeps a removed index up to date, so it is dropped from the start, and deleted with no operator's word. */
        public boolean isOfIndex() {
            return dropped && name.contains(IndexType.SEPARATOR);
        }

        public boolean hasRows(Rows state) {
            return !StateKeys.ofTable(state, prefix, 1).isEmpty();
        }

        @Override
        public String toString() {
            return service + "." + name;
        }
    }

    /** @param dropped whether messages to it fail, rather than wait for its return */
    public record Service(String name, List<String> shards, int firstGroup, boolean dropped) {
        public static Service of(List<Shard> shards) {
            Shard first = shards.getFirst();
            return new Service(
                    first.service().name(), shards.stream().map(Shard::name).toList(), first.firstGroup(), false);
        }
    }

    public static Leftovers of(Rows state) {
        byte[] row = state.get(key());
        return row == null ? NONE : read(new Decoder(row));
    }

    public static Leftovers read(Decoder in) {
        return new Leftovers(
                in.list(_ -> new Table(in.string(), in.string(), in.i64(), in.bool())),
                in.list(_ ->
                        new Service(in.string(), in.list(Decoder::string), in.below(Integer.MAX_VALUE), in.bool())));
    }

    public Encoder write(Encoder out) {
        out.list(
                tables,
                (table, _) -> out.string(table.service())
                        .string(table.name())
                        .i64(table.prefix())
                        .bool(table.dropped()));
        return out.list(
                services,
                (service, _) -> out.string(service.name())
                        .list(service.shards(), (shard, _) -> out.string(shard))
                        .varint(service.firstGroup())
                        .bool(service.dropped()));
    }

    public void store(WritableRows state) {
        if (equals(NONE)) {
            state.delete(key());
        } else {
            state.put(key(), write(new Encoder()).toBytes());
        }
    }

    /** The tables with rows in this state that one release has, and the next has not. */
    public static List<Table> tablesLeft(Placement deployed, Placement next, Rows state) {
        Set<Long> kept = prefixesOf(next);
        return tablesOf(deployed)
                .filter(table -> !kept.contains(table.prefix()) && table.hasRows(state))
                .toList();
    }

    /** What is left over once a release has replaced the deployed one, if there is one. */
    public Leftovers after(@Nullable Placement deployed, Placement next, Rows state) {
        Stream<Table> allTables = tables.stream();
        Stream<Service> allServices = services.stream();
        if (deployed != null) {
            allTables = Stream.concat(allTables, tablesLeft(deployed, next, state).stream());
            allServices = Stream.concat(
                    allServices,
                    deployed.program().services().stream()
                            .map(deployed::shardsOf)
                            .map(Service::of));
        }
        Set<Long> prefixes = prefixesOf(next);
        List<String> names =
                next.program().services().stream().map(ServiceType::name).toList();
        return new Leftovers(
                allTables.filter(table -> !prefixes.contains(table.prefix())).toList(),
                allServices.filter(service -> !names.contains(service.name())).toList());
    }

    /** Its tables that a release has again. */
    public List<Table> tablesFoundBy(Placement release) {
        Set<Long> prefixes = prefixesOf(release);
        return tables.stream()
                .filter(table -> prefixes.contains(table.prefix()))
                .toList();
    }

    /** Whether the entries of a service's removed index have yet to be deleted. */
    public boolean hasIndexOf(String service) {
        return tables.stream()
                .anyMatch(table -> table.isOfIndex() && table.service().equals(service));
    }

    /** The removed service that had a shard, if there is one. */
    public @Nullable Service serviceOf(String shard) {
        for (Service service : services) {
            if (service.shards().contains(shard)) {
                return service;
            }
        }
        return null;
    }

    /** The service of a shard that no code has. A group that has never known the service has only the name to go by. */
    public String serviceNameOf(String shard) {
        Service removed = serviceOf(shard);
        return removed != null ? removed.name() : Shard.withoutNumber(shard);
    }

    /** Whether it has a service of this name, or a table that is named {@code service.table}. */
    public boolean has(String name) {
        return isService(name) || !tablesNamed(name).isEmpty();
    }

    /** Whether a name has the form {@code service.table}. */
    public static boolean namesTable(String name) {
        return name.contains(".");
    }

    public static Failure noneNamed(String name) {
        return new Failure(Code.NOT_FOUND, "no removed table or service named " + name + " is kept");
    }

    /** Marks a table as dropped, or a service and all its tables. */
    public Leftovers drop(String name) {
        return new Leftovers(
                tables.stream()
                        .map(table -> picks(name, table)
                                ? new Table(table.service(), table.name(), table.prefix(), true)
                                : table)
                        .toList(),
                services.stream()
                        .map(service -> service.name().equals(name)
                                ? new Service(name, service.shards(), service.firstGroup(), true)
                                : service)
                        .toList());
    }

    /** With those of another group's removed services that it has never known. */
    public Leftovers knowing(List<Service> others) {
        Stream<Service> unknown = others.stream().filter(other -> !isService(other.name()));
        return new Leftovers(tables, Stream.concat(services.stream(), unknown).toList());
    }

    /** The tables that a drop of this name deletes. */
    public List<Table> tablesNamed(String name) {
        return tables.stream().filter(table -> picks(name, table)).toList();
    }

    /** Those that hold the rows of one slot of a service, under a release that lacks it. */
    public List<Table> tablesOf(String service, String slot, Placement release) {
        List<Table> namesakes = tablesNamed(service + "." + StoredType.nameIn(slot));
        if (namesakes.isEmpty()) {
            return namesakes;
        }
        Stream<String> running = release.shards()
                .filter(shard -> shard.service().name().equals(service))
                .map(Shard::name);
        Stream<String> removed =
                services().stream().filter(each -> each.name().equals(service)).flatMap(each -> each.shards().stream());
        List<Long> prefixes = Stream.concat(running, removed)
                .map(shard -> Shard.prefixOf(shard, release.homes().generationOf(service), slot))
                .toList();
        return namesakes.stream()
                .filter(table -> prefixes.contains(table.prefix()))
                .toList();
    }

    public Leftovers without(Table emptied) {
        return new Leftovers(
                tables.stream().filter(table -> !table.equals(emptied)).toList(), services);
    }

    private boolean picks(String name, Table table) {
        return name.equals(table.toString()) || (name.equals(table.service()) && isService(name));
    }

    private boolean isService(String name) {
        return services.stream().anyMatch(service -> service.name().equals(name));
    }

    private static Stream<Table> tablesOf(Placement release) {
        return release.shards()
                .flatMap(shard -> shard.service().tables().stream()
                        .map(table -> new Table(
                                shard.service().name(),
                                table.name(),
                                shard.prefixOf(table),
                                table.hiddenBy() != null)));
    }

    private static Set<Long> prefixesOf(Placement release) {
        return tablesOf(release).map(Table::prefix).collect(Collectors.toSet());
    }

    private static byte[] key() {
        return PlatformRow.LEFTOVERS.key().toBytes();
    }
}
