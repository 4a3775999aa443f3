package dev.stillframe.api;

import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A table's rows, of all shards, in the order of another key. Make it with {@link Table#index}, and declare it in a {@code static final}
 * field of the table's service. Each update that changes a row changes the index too. Read it with {@link Context#scan(IndexRange, int)}.
 *
 * @param <I> its own key
 * @param <K> the table's key
 * @param <V> the table's value
 */
public final class Index<I, K, V> {
    private final Table<K, V> table;
    private final String name;
    private final Class<I> keyType;
    private final BiFunction<K, V, @Nullable I> function;
    private final boolean unique;
    private final boolean local;

    Index(
            Table<K, V> table,
            String name,
            Class<I> keyType,
            BiFunction<K, V, @Nullable I> function,
            boolean unique,
            boolean local) {
        this.table = table;
        this.name = name;
        this.keyType = keyType;
        this.function = function;
        this.unique = unique;
        this.local = local;
    }

    /**
     * The index, with at most one row for each key in all shards. A {@code put} of a second throws {@link Rejected}. In a sharded
     * service, an update that gives a row a new key must be {@link Atomic}, unless the index is {@link #local}.
     */
    public Index<I, K, V> unique() {
        return new Index<>(table, name, keyType, function, true, local);
    }

    /**
     * The index, whose every key begins with the shard key of its row: it is that shard key, or a record with that as its first component.
     * A {@code put} that would break this throws. A scan within one shard key then needs only that key's shard, and so does a
     * {@link #unique} key. If the table is {@link Table#perShard}, any key will do, and each shard has an index of its own rows.
     */
    public Index<I, K, V> local() {
        return new Index<>(table, name, keyType, function, unique, true);
    }

    /** The rows with this key. */
    public IndexRange<K, V> at(I key) {
        return new IndexRange<>(this, new IndexRange.At(key));
    }

    /** The rows from {@code from} up to but excluding {@code to}. A null bound is open. */
    public IndexRange<K, V> between(@Nullable I from, @Nullable I to) {
        return new IndexRange<>(this, new IndexRange.Between(from, to));
    }

    /** The rows whose key, a record, has these leading components. */
    public IndexRange<K, V> withPrefix(Object... components) {
        return new IndexRange<>(this, new IndexRange.Prefix(List.of(components)));
    }

    public IndexRange<K, V> all() {
        return between(null, null);
    }

    public Table<K, V> table() {
        return table;
    }

    public String name() {
        return name;
    }

    public Class<I> keyType() {
        return keyType;
    }

    public BiFunction<K, V, @Nullable I> function() {
        return function;
    }

    public boolean isUnique() {
        return unique;
    }

    public boolean isLocal() {
        return local;
    }

    @Override
    public String toString() {
        return table + "#" + name;
    }
}
