package dev.stillframe.client;

import org.jspecify.annotations.Nullable;

/**
 * A row of a followed table, as it now is. It may repeat what the copy has.
 *
 * @param shard tells rows apart only in a table that each shard keeps for itself
 * @param value null if the row was deleted
 */
public record Change<K, V>(String shard, K key, @Nullable V value, boolean deleted) {}
