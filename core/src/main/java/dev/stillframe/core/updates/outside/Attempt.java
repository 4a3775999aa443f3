package dev.stillframe.core.updates.outside;

import dev.stillframe.core.runtime.host.OutsideRequest;

/**
 * One try of a call, from the block that stores its beginning to the one that stores its end.
 *
 * @param queue its call's
 * @param number among its call's tries, from 1
 * @param wasInDoubt whether an earlier try may have taken effect
 * @param stamp that of the block which began it
 * @param sendBy on the monotonic clock. Later, it might still be under way when the next begins
 */
record Attempt(
        String shard,
        String queue,
        long id,
        int number,
        boolean wasInDoubt,
        OutsideRequest request,
        long stamp,
        long sendBy) {}
