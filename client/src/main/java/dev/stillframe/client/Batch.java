package dev.stillframe.client;

import java.util.List;

/**
 * One step of a {@link Follower}. Apply it, and store its position, in one transaction.
 *
 * @param beginsAgain whether to empty the copy first, as in the very first batch
 * @param changes to apply in this order
 * @param exact whether the copy is then the whole table at the token's frame. It is not while pages are still to come
 * @param more whether the next batch is at hand
 * @param position where a later follower goes on from
 */
public record Batch<K, V>(
        boolean beginsAgain, List<Change<K, V>> changes, boolean exact, boolean more, Token token, String position) {}
