package dev.stillframe.server.routes;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.cluster.RunningLimits;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.replica.ShardFigures;
import dev.stillframe.core.replica.Status;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.server.http.Reply;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The body of {@code /v1/admin/status}. */
final class StatusJson {
    private static final JsonFactory JSON = new JsonFactory();

    private StatusJson() {}

    /** {@code usage} is null for a held replica, so that sums count its node's only once. */
    static Reply render(Reading reading, Limits limits, @Nullable ProcessUsage usage) throws IOException {
        Status status = reading.status();
        var bytes = new ByteArrayOutputStream();
        try (JsonGenerator out = JSON.createGenerator(bytes)) {
            out.writeStartObject();
            out.writeStringField("id", reading.id());
            out.writeStringField("role", status.role());
            out.writeBooleanField("reader", reading.membership().reader());
            out.writeStringField("version", Version.release());
            out.writeNumberField("newest_cluster_version", Version.NEWEST);
            out.writeNumberField("cluster_version", reading.membership().version());
            out.writeNumberField("epoch", reading.membership().topology().epoch());
            out.writeNumberField("settled_epoch", reading.membership().settledEpoch());
            out.writeBooleanField("empty", reading.membership().empty());
            out.writeNumberField("term", status.term());
            out.writeNumberField("leader", status.leader());
            out.writeNumberField("height", status.height());
            out.writeStringField("stamp", Long.toString(status.stamp()));
            out.writeStringField("digest", status.digest());
            out.writeStringField("clock", Long.toString(status.clock()));
            out.writeNumberField("lag_ms", status.lagMs());
            out.writeBooleanField("ready", status.ready());
            write(out, "services", status.services(), Function.identity());
            write(out, "service_calls", status.serviceCalls(), Function.identity());
            write(out, "shard_calls", reading.shardCalls(), Function.identity());
            out.writeObjectFieldStart("shards");
            for (ShardFigures shard : reading.shards()) {
                out.writeObjectFieldStart(shard.shard());
                out.writeNumberField("updates", shard.updates());
                out.writeNumberField("rows", shard.rows());
                out.writeNumberField("bytes", shard.bytes());
                write(out, "table_rows", shard.tableRows(), Function.identity());
                write(out, "table_bytes", shard.tableBytes(), Function.identity());
                out.writeEndObject();
            }
            out.writeEndObject();
            write(out, "applications", status.applications(), Function.identity());
            write(out, RunningLimits.FIELD, RunningLimits.figuresOf(limits), Function.identity());
            write(out, "gauges", status.gauges(), Function.identity());
            write(out, "counters", reading.counters(), Counter::label);
            write(out, "failures", reading.failures(), Code::label);
            write(out, "overloads", reading.overloads(), Overload::label);
            out.writeFieldName("warnings");
            out.writeArray(
                    status.warnings().toArray(String[]::new),
                    0,
                    status.warnings().size());
            if (usage != null) {
                write(out, usage);
            }
            out.writeEndObject();
        }
        return Reply.json(bytes.toByteArray());
    }

    private static void write(JsonGenerator out, ProcessUsage usage) throws IOException {
        out.writeNumberField("cpu_us", usage.cpuMicros());
        out.writeNumberField("rss_bytes", usage.rssBytes());
        out.writeNumberField("rss_peak_bytes", usage.rssPeakBytes());
        out.writeNumberField("heap_used_bytes", usage.heapUsedBytes());
        out.writeNumberField("heap_live_bytes", usage.heapLiveBytes());
        out.writeNumberField("disk_bytes", usage.diskBytes());
        out.writeNumberField("open_descriptors", usage.openDescriptors());
        out.writeNumberField("gc_pause_ms", usage.gcPauseMs());
    }

    private static <K> void write(JsonGenerator out, String name, Map<K, ?> values, Function<K, String> label)
            throws IOException {
        out.writeObjectFieldStart(name);
        for (Map.Entry<K, ?> entry : values.entrySet()) {
            out.writeObjectField(label.apply(entry.getKey()), entry.getValue());
        }
        out.writeEndObject();
    }
}
