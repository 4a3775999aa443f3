package dev.stillframe.api;

import java.time.Instant;
import java.util.Map;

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

    /**
     * Posts JSON to a path of an endpoint that an operator has named, once this update is committed. It is tried until it succeeds
     * or its time is up, always with one idempotency key. {@code callback} then runs once, with the body of the reply or a failure.
     */
    <C> void post(String endpoint, String path, String json, Callback<C, String> callback, C context);

    /** The same with any of GET, POST, PUT, PATCH and DELETE, and with headers such as {@code Content-Type}. */
    <C> void request(
            String endpoint,
            String method,
            String path,
            Map<String, String> headers,
            String body,
            Callback<C, String> callback,
            C context);

    /** Posts JSON to a public URL that a customer has supplied, signed with that customer's secret. The endpoint must be for customers. */
    <C> void webhook(
            String endpoint, String customer, String url, String json, Callback<C, String> callback, C context);

    /** A positive number that no other call returns in this cluster. A shard's ids increase. They are no secret. */
    long newId();
}
