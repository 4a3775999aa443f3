package dev.stillframe.server.routes;

import dev.stillframe.core.replica.ShardFigures;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** The metrics that say which service is hot, large or failing. No other metric names a service. */
final class ServiceMetrics {
    private ServiceMetrics() {}

    /** Only those of the services and shards whose names are {@code shown}. */
    static List<MetricSnapshot> of(Reading reading, Predicate<String> shown) {
        List<ShardFigures> shards = reading.shards().stream()
                .filter(shard -> shown.test(shard.shard()))
                .toList();
        var calls = CounterSnapshot.builder().name("stillframe_service_calls").help("calls run here");
        reading.status().serviceCalls().forEach((service, count) -> {
            if (shown.test(service)) {
                calls.dataPoint(count(Labels.of("service", service), count));
            }
        });
        var updates = CounterSnapshot.builder()
                .name("stillframe_service_updates")
                .help("calls and messages that this node logged, as the shard's leader");
        shards.forEach(shard -> updates.dataPoint(count(labelsOf(shard), shard.updates())));
        var errors = CounterSnapshot.builder()
                .name("stillframe_service_errors")
                .help("clients' calls to this node that failed");
        reading.calls().errors().forEach((error, count) -> {
            if (shown.test(error.service())) {
                errors.dataPoint(count(
                        Labels.of(
                                "service", error.service(), "code", error.code().label()),
                        count));
            }
        });
        return List.of(
                calls.build(),
                updates.build(),
                errors.build(),
                size("stillframe_service_rows", "about how many rows a shard has", shards, ShardFigures::rows),
                size("stillframe_service_bytes", "about the heap that they take", shards, ShardFigures::bytes));
    }

    private static MetricSnapshot size(
            String name, String help, List<ShardFigures> shards, ToLongFunction<ShardFigures> size) {
        var family = GaugeSnapshot.builder().name(name).help(help);
        shards.forEach(shard -> family.dataPoint(GaugeDataPointSnapshot.builder()
                .labels(labelsOf(shard))
                .value((double) size.applyAsLong(shard))
                .build()));
        return family.build();
    }

    private static CounterDataPointSnapshot count(Labels labels, long count) {
        return CounterDataPointSnapshot.builder()
                .labels(labels)
                .value((double) count)
                .build();
    }

    private static Labels labelsOf(ShardFigures shard) {
        return Labels.of("service", shard.service(), "shard", shard.shard());
    }
}
