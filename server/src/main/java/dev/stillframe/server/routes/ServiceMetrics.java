package dev.stillframe.server.routes;

import dev.stillframe.core.replica.ShardFigures;
import dev.stillframe.server.lane.CallStats;
import dev.stillframe.server.lane.MethodTally;
import dev.stillframe.server.lane.NodeMetric;
import java.util.function.Predicate;

/** The metrics that say which service is hot, large or failing. No other metric names a service. */
final class ServiceMetrics {
    private ServiceMetrics() {}

    /** Only those of the services and shards whose names are {@code shown}. */
    static void add(MetricFamilies metrics, Reading reading, Predicate<String> shown) {
        reading.status().serviceCalls().forEach((service, count) -> {
            if (shown.test(service)) {
                metrics.with("service", service).add(NodeMetric.SERVICE_CALLS, (double) count);
            }
        });
        for (ShardFigures shard : reading.shards()) {
            if (shown.test(shard.shard())) {
                MetricFamilies own = metrics.with("service", shard.service()).with("shard", shard.shard());
                own.add(NodeMetric.SERVICE_UPDATES, (double) shard.updates());
                own.add(NodeMetric.SERVICE_ROWS, (double) shard.rows());
                own.add(NodeMetric.SERVICE_BYTES, (double) shard.bytes());
            }
        }
    }

    static void addMethods(MetricFamilies metrics, CallStats.Totals calls, Predicate<String> shown) {
        for (MethodTally tally : calls.methods().tallies()) {
            if (shown.test(tally.service())) {
                MetricFamilies own = metrics.with("service", tally.service()).with("method", tally.method());
                own.add(NodeMetric.METHOD_CALLS, (double) tally.calls());
                own.add(NodeMetric.METHOD_SECONDS, tally.nanos() / 1e9);
                tally.failures()
                        .forEach((code, count) ->
                                own.with("code", code.label()).add(NodeMetric.METHOD_FAILURES, (double) count));
            }
        }
    }

    static void addErrors(MetricFamilies metrics, CallStats.Totals calls, Predicate<String> shown) {
        calls.errors().forEach((error, count) -> {
            if (shown.test(error.service())) {
                metrics.with("service", error.service())
                        .with("code", error.code().label())
                        .add(NodeMetric.SERVICE_ERRORS, (double) count);
            }
        });
    }
}
