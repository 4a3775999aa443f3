package dev.stillframe.core.reads.chain;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes a finished chain's tree of calls as JSON, with times counted from its start. */
record Trace(Settings settings, Heights heights, Call root, JsonGenerator out) {
    void write(@Nullable String traceparent) throws IOException {
        write(root, traceparent);
    }

    private void write(Call call, @Nullable String traceparent) throws IOException {
        Span span = Objects.requireNonNull(call.notes().span);
        long origin = Objects.requireNonNull(root.notes().span).startedAt;
        boolean moved = call.notes().concluded != null;
        boolean fetched = span.servedBy != Topology.NO_NODE;
        out.writeStartObject();
        if (traceparent != null) {
            out.writeStringField("traceparent", traceparent);
        }
        out.writeStringField("service", call.shard.name());
        out.writeStringField("method", call.method.name());
        out.writeStringField("group", Topology.groupName(call.group()));
        out.writeNumberField("height", heights.of(call.group()));
        if (!moved) {
            out.writeStringField("replica", settings.topology().nodeName(fetched ? span.servedBy : settings.self()));
        }
        out.writeNumberField("rows", span.rows);
        out.writeBooleanField("reused", !fetched && span.rows > 0);
        out.writeBooleanField("moved", moved);
        out.writeNumberField("start_us", span.startedAt - origin);
        out.writeNumberField("end_us", span.endedAt - origin);
        Failure failure = call.notes().failure;
        if (failure != null) {
            out.writeStringField("error", failure.code().label());
        }
        out.writeArrayFieldStart("calls");
        for (Call callee = call.firstCallee; callee != null; callee = callee.nextSibling) {
            write(callee, null);
        }
        out.writeEndArray();
        out.writeEndObject();
    }
}
