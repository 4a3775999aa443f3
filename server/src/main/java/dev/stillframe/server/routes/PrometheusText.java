package dev.stillframe.server.routes;

import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.replica.Status;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.server.http.Reply;
import dev.stillframe.server.lane.NodeMetric;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.InfoSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot.InfoDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/** The body of {@code /metrics}. */
final class PrometheusText {
    private final MetricFamilies metrics;

    private PrometheusText(MetricFamilies metrics) {
        this.metrics = metrics;
    }

    /**
     * @param replicas those that the node holds, whose metrics get a label with their name
     * @param shown picks the services and shards that it may name
     */
    static Reply render(Reading reading, List<Reading> replicas, Predicate<String> shown, ProcessUsage usage)
            throws IOException {
        var text = new PrometheusText(new MetricFamilies());
        text.addNode(reading);
        text.add(reading, shown);
        text.add(usage);
        ServiceMetrics.addMethods(text.metrics, reading.calls(), shown);
        ServiceMetrics.addErrors(text.metrics, reading.calls(), shown);
        reading.calls().times().forEach(times -> text.metrics.add(times.collect()));
        for (Reading replica : replicas) {
            new PrometheusText(text.metrics.with("replica", replica.id())).add(replica, shown);
        }
        var writer = PrometheusTextFormatWriter.create();
        var bytes = new ByteArrayOutputStream();
        writer.write(bytes, text.metrics.build());
        return new Reply(200, writer.getContentType(), bytes.toByteArray());
    }

    private void addNode(Reading reading) {
        metrics.add(NodeMetric.READER, reading.membership().reader() ? 1 : 0);
        metrics.add(NodeMetric.EPOCH, (double) reading.membership().topology().epoch());
        metrics.add(NodeMetric.CLUSTER_VERSION, reading.membership().version());
        metrics.add(InfoSnapshot.builder()
                .name(NodeMetric.BUILD.family())
                .help(NodeMetric.BUILD.meaning())
                .dataPoint(InfoDataPointSnapshot.builder()
                        .labels(Labels.of("version", Version.release()))
                        .build())
                .build());
        metrics.add(NodeMetric.GROUPS, reading.membership().topology().groupCount());
    }

    private void add(Reading reading, Predicate<String> shown) {
        ServiceMetrics.add(metrics, reading, shown);
        Status status = reading.status();
        metrics.add(NodeMetric.READY, status.ready() ? 1 : 0);
        metrics.add(NodeMetric.LEADER, status.role().equals("leader") ? 1 : 0);

        metrics.add(NodeMetric.TERM, (double) status.term());
        metrics.add(NodeMetric.HEIGHT, (double) status.height());
        metrics.add(NodeMetric.LAG_SECONDS, status.lagMs() / 1e3);
        metrics.add(NodeMetric.WARNINGS, status.warnings().size());
        status.gauges().forEach((name, value) -> metrics.add(Gauge.labelled(name), (double) value));
        reading.counters().forEach((it, count) -> metrics.add(it, (double) count));
        counts(NodeMetric.FAILURES, "code", reading.failures(), Code::label);
        counts(NodeMetric.OVERLOADS, "reason", reading.overloads(), Overload::label);
    }

    private void add(ProcessUsage usage) {
        metrics.counter("process_cpu_seconds", "CPU time of the process", usage.cpuMicros() / 1e6);
        metrics.counter("jvm_gc_pause_seconds", "pauses of the garbage collector", usage.gcPauseMs() / 1e3);
        metrics.gauge(
                "process_resident_memory_peak_bytes", "the most memory held so far", (double) usage.rssPeakBytes());
        metrics.gauge("process_resident_memory_bytes", "the memory held now", (double) usage.rssBytes());
        metrics.gauge("process_open_fds", "open file descriptors", (double) usage.openDescriptors());
        metrics.gauge("jvm_heap_used_bytes", "heap in use, garbage included", (double) usage.heapUsedBytes());
    }

    private <K> void counts(NodeMetric metric, String label, Map<K, Long> counts, Function<K, String> labelOf) {
        counts.forEach((key, count) -> metrics.with(label, labelOf.apply(key)).add(metric, (double) count));
    }
}
