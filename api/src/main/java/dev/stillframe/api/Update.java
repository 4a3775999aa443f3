package dev.stillframe.api;

import java.time.Instant;

/** The context of an update, whose changes and messages are committed together or not at all. */
public non-sealed interface Update extends Context {
    <K, V> void put(Table<K, V> table, K key, V value);

    <K, V> void delete(Table<K, V> table, K key);

    /**
     * Runs an update of any service as a part of this one, and returns its result. The update that began must be {@link Atomic}. If the
     * method throws, its own changes are undone, and this throws {@link Rejected} or {@link ServiceError}.
     */
    <A, R> R update(UpdateMethod<A, R> method, A argument);

    /** The same, for a method that returns nothing. */
    <A> void update(UpdateAction<A> method, A argument);

    /** Sends a message, which is handled exactly once, and in order for each pair of shards. */
    <A> void send(UpdateAction<A> handler, A argument);

    /** Sends a message, and later runs {@code callback} with {@code context} and the handler's outcome. */
    <A, R, C> void send(UpdateMethod<A, R> handler, A argument, Callback<C, R> callback, C context);

    /** Sends a message to one shard, for a handler with no {@link ShardKey}. */
    <A> void sendToShard(int shard, UpdateAction<A> handler, A argument);

    /**
     * Sends a message when the cluster's clock reaches a time, and returns an id by which to {@link #cancel} it. Its
     * handler runs exactly once, and sees a {@link #now} that is no earlier.
     */
    <A> long sendAt(Instant when, UpdateAction<A> handler, A argument);

    /** Cancels a {@link #sendAt} of this shard. Returns false if that was sent already, cancelled, or never made. */
    boolean cancel(long timer);

    /** A positive number that no other call returns in this cluster. A shard's ids increase. They are no secret. */
    long newId();
}
