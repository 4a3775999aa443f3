package dev.stillframe.api;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An ordered map in a service's state. Declare it in a {@code static final} field of the service. In a sharded service,
 * say whose its rows are with {@link #shardedByKey}, {@link #shardedBy} or {@link #perShard}. Otherwise the jar is not
 * deployed.
 */
public final class Table<K, V> {
    private final String name;
    private final Class<K> keyType;
    private final Class<V> valueType;
    private final @Nullable String shardKey;
    private final boolean perShard;

    private final @Nullable Expiry expiry;
    private final long limitBytes;
    private final boolean keyWidened;
    private final boolean valueWidened;

    /** Rows are deleted once {@code lifetime} has passed since the time in their value's {@code field}. */
    public record Expiry(String field, Duration lifetime) {}

    private Table(
            String name,
            Class<K> keyType,
            Class<V> valueType,
            @Nullable String shardKey,
            boolean perShard,
            @Nullable Expiry expiry,
            long limitBytes,
            boolean keyWidened,
            boolean valueWidened) {
        this.name = name;
        this.keyType = keyType;
        this.valueType = valueType;
        this.shardKey = shardKey;
        this.perShard = perShard;
        this.expiry = expiry;
        this.limitBytes = limitBytes;
        this.keyWidened = keyWidened;
        this.valueWidened = valueWidened;
    }

    /** Keys are ordered naturally, and a record's component by component. */
    public static <K, V> Table<K, V> of(String name, Class<K> keyType, Class<V> valueType) {
        return new Table<>(name, keyType, valueType, null, false, null, Long.MAX_VALUE, false, false);
    }

    /**
     * The table, with each row's key as its {@link ShardKey}. An update with a shard key may then put only that key's row,
     * and one with none only the rows of its shard. A call that its shard key has routed fails if it looks for another shard's row.
     */
    public Table<K, V> shardedByKey() {
        return declaring("", false);
    }

    /** Like {@link #shardedByKey}, where the shard key is one field of a key that is a record. */
    public Table<K, V> shardedBy(String keyField) {
        if (keyField.isEmpty()) {
            throw new IllegalArgumentException("table " + name + ": shardedBy needs the name of a field of its key");
        }
        return declaring(keyField, false);
    }

    /**
     * The table, as one that each shard keeps for itself, such as a counter or an index of its other rows. A row stays where it is put,
     * and any call there may read or write it. The service cannot be resharded while it has rows.
     */
    public Table<K, V> perShard() {
        return declaring(null, true);
    }

    private Table<K, V> declaring(@Nullable String newShardKey, boolean newPerShard) {
        if (shardKey != null || perShard) {
            throw new IllegalArgumentException("table " + name + " says twice whose its rows are");
        }
        return new Table<>(
                name, keyType, valueType, newShardKey, newPerShard, expiry, limitBytes, keyWidened, valueWidened);
    }

    /**
     * The table, with each row deleted once {@code lifetime} has passed since the {@link java.time.Instant} in a field of its
     * value. A row whose field is null stays. The delete is never early, and may be late by a twentieth of the lifetime, so
     * code that must not use an expired row compares the time itself.
     */
    public Table<K, V> expiring(String valueField, Duration lifetime) {
        if (expiry != null || lifetime.isNegative()) {
            throw new IllegalArgumentException("table " + name + " needs one expiry, with a lifetime of zero or more");
        }
        return new Table<>(
                name,
                keyType,
                valueType,
                shardKey,
                perShard,
                new Expiry(valueField, lifetime),
                limitBytes,
                keyWidened,
                valueWidened);
    }

    /**
     * The table, with a limit on about what its rows take in each shard. An update that would pass the limit is refused as
     * {@code overloaded}. No row is ever evicted.
     */
    public Table<K, V> limitedTo(long bytes) {
        if (limitBytes != Long.MAX_VALUE || bytes <= 0) {
            throw new IllegalArgumentException("table " + name + " needs one limit, of a byte or more");
        }
        return new Table<>(name, keyType, valueType, shardKey, perShard, expiry, bytes, keyWidened, valueWidened);
    }

    /**
     * An index of the table, by a function of each row's value. A row for which that gives null is left out. To change what the function
     * gives for stored rows, give the index a new name.
     */
    public <I> Index<I, K, V> index(String indexName, Class<I> indexKeyType, Function<V, @Nullable I> function) {
        return new Index<>(this, indexName, indexKeyType, new OfValue<>(function), false, false);
    }

    /** The same, by a function of each row's key and value. */
    public <I> Index<I, K, V> index(String indexName, Class<I> indexKeyType, BiFunction<K, V, @Nullable I> function) {
        return new Index<>(this, indexName, indexKeyType, function, false, false);
    }

    /** It is a record, so that a deployment can see whether the function holds anything that could change. */
    private record OfValue<K, V, I>(Function<V, @Nullable I> function) implements BiFunction<K, V, @Nullable I> {
        @Override
        public @Nullable I apply(K key, V value) {
            return function.apply(value);
        }
    }

    /** The table, whose key is a {@code Long} that was an {@code Integer}. See {@link WasInt}. */
    public Table<K, V> keyWasInt() {
        return new Table<>(name, keyType, valueType, shardKey, perShard, expiry, limitBytes, true, valueWidened);
    }

    /** The table, whose value is a {@code Long} that was an {@code Integer}. See {@link WasInt}. */
    public Table<K, V> valueWasInt() {
        return new Table<>(name, keyType, valueType, shardKey, perShard, expiry, limitBytes, keyWidened, true);
    }

    public boolean isKeyWidened() {
        return keyWidened;
    }

    public boolean isValueWidened() {
        return valueWidened;
    }

    public Optional<Expiry> expiry() {
        return Optional.ofNullable(expiry);
    }

    /** {@link Long#MAX_VALUE} if it has none. */
    public long limitBytes() {
        return limitBytes;
    }

    /** The field of the key that it is sharded by, which is an empty string for the whole key. */
    public Optional<String> shardKey() {
        return Optional.ofNullable(shardKey);
    }

    public boolean isPerShard() {
        return perShard;
    }

    public String name() {
        return name;
    }

    public Class<K> keyType() {
        return keyType;
    }

    public Class<V> valueType() {
        return valueType;
    }

    @Override
    public String toString() {
        return name;
    }
}
