package dev.stillframe.core.app;

import dev.stillframe.api.Index;
import dev.stillframe.api.Table;
import dev.stillframe.core.codec.UnsupportedTypeException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A class marked {@code @Service}: what all of its shards have in common. */
public final class ServiceType {
    private static final int USES_SHOWN = 5;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private final Program program;
    private final String name;
    private final int shards;
    private final int firstSlot;

    /** The calls that may depend on the numbers of its shards, unless it says that none does. */
    private final List<String> boundBy;

    private final boolean lendsRows;
    private final long salt;
    private final Map<String, ServiceMethod> methodsByName = new HashMap<>();
    private List<ServiceMethod> methods = List.of();
    private List<TableType> tables = List.of();
    private List<TableType> declaredTables = List.of();
    private List<IndexType> indexes = List.of();
    private TableType[] searched = {};

    ServiceType(Program program, String name, int shards, int firstSlot, List<String> boundBy, boolean lendsRows) {
        this.lendsRows = lendsRows;
        this.program = program;
        this.name = name;
        this.shards = shards;
        this.firstSlot = firstSlot;
        this.boundBy = boundBy;
        // Without it, equal keys of services with equal shard counts would always land on the same numbers.
        this.salt = name.hashCode() * GOLDEN_RATIO;
    }

    /** Members point back at their service, so they arrive after it. */
    void define(List<ServiceMethod> methods, List<TableType> declared, List<IndexType> indexes) {
        this.methods = List.copyOf(methods);
        this.declaredTables = List.copyOf(declared);
        this.indexes = List.copyOf(indexes);
        this.tables = Stream.concat(
                        declared.stream(), indexes.stream().flatMap(index -> Stream.of(index.entries(), index.fills())))
                .toList();
        this.searched = tables.toArray(TableType[]::new);
        methods.forEach(method -> methodsByName.put(method.name(), method));
        declared.stream()
                .flatMap(table -> Stream.ofNullable(table.gapRead()))
                .forEach(method -> methodsByName.put(method.name(), method));
        indexes.forEach(index -> index.methods().forEach(method -> methodsByName.put(method.name(), method)));
    }

    /** Its tables' {@link RowMethods}, whose reads are numbered after all that the application calls. */
    void addRowMethods(IntSupplier reads) throws UnsupportedTypeException {
        for (TableType table : declaredTables) {
            RowMethods.of(table, reads).forEach(method -> methodsByName.put(method.name(), method));
        }
    }

    public String name() {
        return name;
    }

    /** The declared count, times the spread if the service is sharded. It has that many until it is resharded. */
    public int shards() {
        return shards;
    }

    public boolean isSharded() {
        return shards > 1;
    }

    /** Why its number of shards must stay as it is declared, and what to do about that. Null if it may change. */
    public @Nullable String whyNotResharded() {
        return boundBy.isEmpty()
                ? null
                : "this code may depend on their numbers: "
                        + String.join(", ", boundBy.subList(0, Math.min(boundBy.size(), USES_SHOWN)))
                        + ". If it is right with any number of " + name + "'s shards, say so with"
                        + " @Service(reshardable = true). Otherwise find shards by @ShardKey or askAll";
    }

    /** Whether an update may put the id of a timer that it sets in a row that is not its own shard key's. */
    public boolean mayMisplaceTimerIds(boolean hasShardKey) {
        return program.apiCalls().usesTimerIds()
                && isSharded()
                && !(hasShardKey && declaredTables.stream().allMatch(table -> table.owner() != null));
    }

    /** Whether another group may borrow its rows to change them. Only then must reads look for such loans. */
    public boolean lendsRows() {
        return lendsRows;
    }

    /** How many shards the services before it have. */
    public int firstSlot() {
        return firstSlot;
    }

    public Program program() {
        return program;
    }

    public @Nullable ServiceMethod method(String name) {
        return methodsByName.get(name);
    }

    /** Those that it declares, in the order of their names. */
    public List<ServiceMethod> methods() {
        return methods;
    }

    /** How many reads it has, with the hidden ones of its indexes. */
    public int readCount() {
        return (int) methodsByName.values().stream()
                .filter(method -> method.kind() == ServiceMethod.Kind.READ)
                .count();
    }

    public List<IndexType> indexes() {
        return indexes;
    }

    /** Null if the index is not in one of its static final fields. */
    @SuppressWarnings("ReferenceEquality")
    public @Nullable IndexType index(Index<?, ?, ?> index) {
        for (IndexType own : indexes) {
            if (own.declared == index) {
                return own;
            }
        }
        return null;
    }

    /** In the order of their names. */
    public List<TableType> declaredTables() {
        return declaredTables;
    }

    /** All that hold a shard's rows: the declared ones, and then the hidden ones of its indexes. */
    public List<TableType> tables() {
        return tables;
    }

    /** Null if the table is not in one of its static final fields. A service has so few that a search beats a hash. */
    @SuppressWarnings("ReferenceEquality")
    public @Nullable TableType table(Table<?, ?> table) {
        for (TableType own : searched) {
            if (own.declared == table) {
                return own;
            }
        }
        return null;
    }

    /** The table that is another version's {@code table} in this one, if this one has it. */
    @Nullable
    TableType counterpartOf(TableType table) {
        return tables.stream()
                .filter(own -> own.name().equals(table.name()))
                .findAny()
                .orElse(null);
    }

    /** Its table that finds the rows of another version's, if it has one. */
    public @Nullable TableType rowsOf(TableType table) {
        TableType own = counterpartOf(table);
        return own != null && own.identity().equals(table.identity()) ? own : null;
    }

    /** Its tables that another version of it lacks. */
    List<TableType> tablesMissingFrom(ServiceType other) {
        return declaredTables.stream()
                .filter(table -> other.counterpartOf(table) == null)
                .toList();
    }

    /** @throws IllegalArgumentException if the key's type cannot be a key */
    public long shardHash(Object key) {
        try {
            Class<?> type = key instanceof Enum<?> constant ? constant.getDeclaringClass() : key.getClass();
            return program.codecs().keyOf(type).shardHash(key);
        } catch (UnsupportedTypeException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    /** Which of so many shards a key's hash picks. With a multiple of that many, it picks one of the same remainder. */
    public int shardOf(long shardHash, int count) {
        long hash = shardHash + salt;
        hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
        // This is Math.floorMod, without its jump on the sign, which no processor can foresee.
        int rest = (int) ((hash ^ (hash >>> 31)) % count);
        return rest + (count & (rest >> 31));
    }

    @Override
    public String toString() {
        return name;
    }
}
