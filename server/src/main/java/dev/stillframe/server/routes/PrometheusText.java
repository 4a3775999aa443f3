package dev.stillframe.server.routes;

import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.replica.Status;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.server.http.Reply;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.InfoSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot.InfoDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.PrometheusNaming;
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
        gauge(
                "stillframe_reader",
                "1 if the node is a reader",
                reading.membership().reader() ? 1 : 0);
        gauge("stillframe_epoch", "counts the changes of nodes that it knows of", (double)
                reading.membership().topology().epoch());
        gauge(
                "stillframe_cluster_version",
                "the version that the cluster has recorded",
                reading.membership().version());
        metrics.add(InfoSnapshot.builder()
                .name("stillframe_build")
                .help("the release that the node runs")
                .dataPoint(InfoDataPointSnapshot.builder()
                        .labels(Labels.of("version", Version.release()))
                        .build())
                .build());
        gauge(
                "stillframe_groups",
                "the groups that the cluster has",
                reading.membership().topology().groupCount());
    }

    private void add(Reading reading, Predicate<String> shown) {
        ServiceMetrics.add(metrics, reading, shown);
        Status status = reading.status();
        gauge("stillframe_ready", "1 if the node can serve calls by itself", status.ready() ? 1 : 0);
        gauge(
                "stillframe_leader",
                "1 if the node leads its group",
                status.role().equals("leader") ? 1 : 0);

        gauge("stillframe_term", "the Raft term", (double) status.term());
        gauge("stillframe_height", "the newest certified height", (double) status.height());
        gauge("stillframe_lag_seconds", "how far that height is behind the cluster clock", status.lagMs() / 1e3);
        gauge(
                "stillframe_warnings",
                "warnings in the node's status",
                status.warnings().size());
        status.gauges().forEach((name, value) -> gauge("stillframe_" + name, name.replace('_', ' '), (double) value));
        reading.counters()
                .forEach((it, count) -> metrics.counter("stillframe_" + it.label(), it.meaning(), (double) count));
        counts("stillframe_failures", "calls that failed", "code", reading.failures(), Code::label);
        counts(
                "stillframe_overloads",
                "calls that were refused as overloaded",
                "reason",
                reading.overloads(),
                Overload::label);
    }

    private void add(ProcessUsage usage) {
        metrics.counter("process_cpu_seconds", "CPU time of the process", usage.cpuMicros() / 1e6);
        metrics.counter("jvm_gc_pause_seconds", "pauses of the garbage collector", usage.gcPauseMs() / 1e3);
        gauge("process_resident_memory_peak_bytes", "the most memory held so far", (double) usage.rssPeakBytes());
        gauge("process_resident_memory_bytes", "the memory held now", (double) usage.rssBytes());
        gauge("process_open_fds", "open file descriptors", (double) usage.openDescriptors());
        gauge("jvm_heap_used_bytes", "heap in use, garbage included", (double) usage.heapUsedBytes());
    }

    private void gauge(String name, String help, double value) {
        metrics.gauge(PrometheusNaming.sanitizeMetricName(name), help, value);
    }

    private <K> void counts(String name, String help, String label, Map<K, Long> counts, Function<K, String> labelOf) {
        counts.forEach((key, count) -> metrics.with(label, labelOf.apply(key)).counter(name, help, (double) count));
    }
}
