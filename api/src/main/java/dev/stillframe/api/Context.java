package dev.stillframe.api;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What reads and updates can both do: look at their own service's tables, and call reads of any service. */
public sealed interface Context permits Read, Update {
    <K, V> Optional<V> get(Table<K, V> table, K key);

    /** The first {@code limit} rows from {@code from} up to but excluding {@code to}. A null bound is open. */
    <K, V> List<Row<K, V>> scan(Table<K, V> table, @Nullable K from, @Nullable K to, int limit);

    /** The last {@code limit} rows of the same range as {@link #scan}, highest key first. */
    <K, V> List<Row<K, V>> scanBackward(Table<K, V> table, @Nullable K from, @Nullable K to, int limit);

    /** The first {@code limit} rows whose key, a record, has these leading components. */
    <K, V> List<Row<K, V>> scanPrefix(Table<K, V> table, int limit, Object... components);

    /** The first {@code limit} rows of a range of one of this service's indexes, from all of its shards. */
    <K, V> IndexPage<K, V> scan(IndexRange<K, V> range, int limit);

    /** Starts a call and carries on. Calls started before the first wait run side by side. */
    <A, R> Pending<R> ask(ReadMethod<A, R> method, A argument);

    /** Starts a call on one shard, for a method with no {@link ShardKey}. */
    <A, R> Pending<R> askShard(int shard, ReadMethod<A, R> method, A argument);

    /** Starts one call for each argument. The answers are in the same order. */
    <A, R> Pending<List<R>> askEach(ReadMethod<A, R> method, List<? extends A> arguments);

    /** Starts the same call on every shard. The answers are in the order of the shards. */
    <A, R> Pending<List<R>> askAll(ReadMethod<A, R> method, A argument);

    /** Makes a call and waits for it. */
    <A, R> R call(ReadMethod<A, R> method, A argument);

    /** The time of a read's frame, or one between an update's arrival and commit, by a majority of its group's wall clocks. */
    Instant now();

    Caller caller();

    /** The number of the shard that is running, from 0. */
    int shard();

    /** How many shards a service has in this cluster. */
    int shards(Class<?> service);

    /** The shard of a service that a {@link ShardKey} picks. */
    int shardOf(Class<?> service, Object key);

    /** Writes a line to the node's log, once the method has finished. */
    void log(String line);
}
