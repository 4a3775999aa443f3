package dev.stillframe.core.replica;

import java.util.List;
import java.util.Map;

/**
 * A replica's view of itself.
 *
 * @param role {@code leader}, {@code follower} or {@code recovering}
 * @param leader the node that it takes for its group's leader, or -1
 * @param height its newest certified height
 * @param stamp that height's stamp
 * @param digest that height's digest, in hex
 * @param clock the cluster clock, in microseconds
 * @param lagMs how far that stamp is behind the clock, or, while there is no stamp, how long the seat has run
 * @param ready whether it can serve calls by itself
 * @param services each deployed shard's group
 * @param serviceCalls how many calls this node has run for each service
 * @param applications each deployed application's version
 * @param gauges sizes of queues, windows and caches
 * @param warnings what an operator should know, such as whom the group is waiting for
 */
public record Status(
        String role,
        long term,
        int leader,
        long height,
        long stamp,
        String digest,
        long clock,
        long lagMs,
        boolean ready,
        Map<String, Integer> services,
        Map<String, Long> serviceCalls,
        Map<String, String> applications,
        Map<String, Long> gauges,
        List<String> warnings) {}
