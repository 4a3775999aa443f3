package dev.stillframe.server.routes;

import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.server.lane.NodeMetric;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gathers the values of each metric into one family, however many replicas of a node give one. */
record MetricFamilies(
        Map<String, GaugeSnapshot.Builder> gauges,
        Map<String, CounterSnapshot.Builder> counters,
        List<MetricSnapshot> others,
        Labels labels) {
    MetricFamilies() {
        this(new HashMap<>(), new HashMap<>(), new ArrayList<>(), Labels.EMPTY);
    }

    /** Adds to the same families, with one more label. */
    MetricFamilies with(String label, String value) {
        return new MetricFamilies(gauges, counters, others, labels.add(label, value));
    }

    void add(Gauge gauge, double value) {
        gauge(gauge.family(), gauge.meaning(), value);
    }

    void add(Counter counter, double value) {
        counter(counter.family(), counter.meaning(), value);
    }

    void add(NodeMetric metric, double value) {
        switch (metric.type()) {
            case GAUGE -> gauge(metric.family(), metric.meaning(), value);
            case COUNTER -> counter(metric.family(), metric.meaning(), value);
            case HISTOGRAM, INFO -> throw new IllegalArgumentException(metric + " is not one number");
        }
    }

    void gauge(String name, String help, double value) {
        gauges.computeIfAbsent(name, _ -> GaugeSnapshot.builder().name(name).help(help))
                .dataPoint(GaugeDataPointSnapshot.builder()
                        .labels(labels)
                        .value(value)
                        .build());
    }

    void counter(String name, String help, double value) {
        counters.computeIfAbsent(name, _ -> CounterSnapshot.builder().name(name).help(help))
                .dataPoint(CounterDataPointSnapshot.builder()
                        .labels(labels)
                        .value(value)
                        .build());
    }

    void add(MetricSnapshot whole) {
        others.add(whole);
    }

    MetricSnapshots build() {
        var all = new ArrayList<>(others);
        gauges.values().forEach(family -> all.add(family.build()));
        counters.values().forEach(family -> all.add(family.build()));
        return new MetricSnapshots(all);
    }
}
