/**
 * Gives a service a multiple or a divisor of its shards. A key's shard keeps its remainder, so no row leaves its group: each
 * group copies its own to new tables in the background, by the shard key that each table declares.
 *
 * <p>Then all groups stop sending to the service and updating it, until no message is on its way, and the group of its first
 * shard decides. That group's row is the decision, so whoever leads next finishes it or undoes it. A read that meets groups on
 * both sides of the change follows its shard key, and one with no key cannot use that frame.
 */
package dev.stillframe.core.across.reshard;
