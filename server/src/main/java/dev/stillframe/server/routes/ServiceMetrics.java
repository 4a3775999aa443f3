package dev.stillframe.server.routes;

import dev.stillframe.core.replica.ShardFigures;
import dev.stillframe.server.lane.CallStats;
import dev.stillframe.server.lane.MethodTally;
import java.util.function.Predicate;

/** The metrics that say which service is hot, large or failing. No other metric names a service. */
final class ServiceMetrics {
    private ServiceMetrics() {}

    /** Only those of the services and shards whose names are {@code shown}. */
    static void add(MetricFamilies metrics, Reading reading, Predicate<String> shown) {
        reading.status().serviceCalls().forEach((service, count) -> {
            if (shown.test(service)) {
                metrics.with("service", service).counter("stillframe_service_calls", "calls run here", (double) count);
            }
        });
        for (ShardFigures shard : reading.shards()) {
            if (shown.test(shard.shard())) {
                MetricFamilies own = metrics.with("service", shard.service()).with("shard", shard.shard());
                own.counter(
                        "stillframe_service_updates",
                        "calls and messages that this node logged, as the shard's leader",
                        (double) shard.updates());
                own.gauge("stillframe_service_rows", "about how many rows a shard has", (double) shard.rows());
                own.gauge("stillframe_service_bytes", "about the heap that they take", (double) shard.bytes());
            }
        }
    }

    static void addMethods(MetricFamilies metrics, CallStats.Totals calls, Predicate<String> shown) {
        for (MethodTally tally : calls.methods().tallies()) {
            if (shown.test(tally.service())) {
                MetricFamilies own = metrics.with("service", tally.service()).with("method", tally.method());
                own.counter("stillframe_method_calls", "clients' calls to this node", (double) tally.calls());
                own.counter("stillframe_method_seconds", "their time from arrival to reply", tally.nanos() / 1e9);
                tally.failures()
                        .forEach((code, count) -> own.with("code", code.label())
                                .counter("stillframe_method_failures", "those that failed", (double) count));
            }
        }
    }

    static void addErrors(MetricFamilies metrics, CallStats.Totals calls, Predicate<String> shown) {
        calls.errors().forEach((error, count) -> {
            if (shown.test(error.service())) {
                metrics.with("service", error.service())
                        .with("code", error.code().label())
                        .counter(
                                "stillframe_service_errors", "clients' calls to this node that failed", (double) count);
            }
        });
    }
}
