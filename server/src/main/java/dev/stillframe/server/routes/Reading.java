package dev.stillframe.server.routes;

import dev.stillframe.core.replica.MembershipStatus;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.replica.ShardFigures;
import dev.stillframe.core.replica.Status;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.server.lane.CallStats;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A node's numbers at one moment. It shares nothing with the replica, so any thread may read it. */
record Reading(
        String id,
        Status status,
        MembershipStatus membership,
        Map<Counter, Long> counters,
        Map<Code, Long> failures,
        Map<Overload, Long> overloads,
        CallStats.Totals calls,
        List<ShardFigures> shards,
        Map<String, Long> shardCalls) {
    static Reading of(String id, Replica replica, boolean ready, Map<Gauge, Long> hostGauges, CallStats.Totals calls) {
        var counters = new EnumMap<Counter, Long>(Counter.class);
        for (Counter counter : Counter.values()) {
            counters.put(counter, replica.counters().get(counter));
        }
        var failures = new EnumMap<Code, Long>(Code.class);
        for (Code code : Code.values()) {
            failures.put(code, replica.counters().failures(code));
        }
        var overloads = new EnumMap<Overload, Long>(Overload.class);
        for (Overload reason : Overload.values()) {
            overloads.put(reason, replica.counters().overloads(reason));
        }
        Status live = replica.status();
        var gauges = new TreeMap<>(live.gauges());
        gauges.putAll(Gauge.byLabel(hostGauges));
        var copy = new Status(
                live.role(),
                live.term(),
                live.leader(),
                live.height(),
                live.stamp(),
                live.digest(),
                live.clock(),
                live.lagMs(),
                ready,
                new TreeMap<>(live.services()),
                new TreeMap<>(live.serviceCalls()),
                new TreeMap<>(live.applications()),
                gauges,
                List.copyOf(live.warnings()));
        var shardCalls = new TreeMap<String, Long>();
        replica.catalog().shards().stream()
                .filter(shard -> shard.calls() > 0)
                .forEach(shard -> shardCalls.put(shard.name(), shard.calls()));
        return new Reading(
                id,
                copy,
                replica.membership(),
                counters,
                failures,
                overloads,
                calls,
                replica.shardFigures(),
                shardCalls);
    }
}
