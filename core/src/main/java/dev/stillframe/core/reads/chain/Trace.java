package dev.stillframe.core.reads.chain;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.MethodSums;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Writes a chain's calls as JSON, with times counted from its start. A chain that was refused has calls that never ended, or never began.
 * One that was not asked for a trace has noted no times, and gives only its sums.
 */
record Trace(Settings settings, Heights heights, Call root, long nowMicros, JsonGenerator out) {
    /** A larger tree is left out. */
    private static final int MOST_CALLS = 1_000;

    void write(@Nullable String traceparent) throws IOException {
        var sums = new MethodSums();
        boolean timed = root.notes().span != null;
        boolean summed = add(root, sums) > MOST_CALLS || !timed;
        out.writeStartObject();
        if (traceparent != null) {
            out.writeStringField("traceparent", traceparent);
        }
        writeFields(root);
        out.writeBooleanField("summed", summed);
        sums.write(timed, out);
        writeCallees(summed ? null : root.firstCallee);
        out.writeEndObject();
    }

    /** Returns how many calls that was. */
    private int add(Call call, MethodSums sums) {
        MethodSums.Sum sum = sums.of(call.shard.service().name(), call.method.name());
        Span span = call.notes().span;
        int count = 1;
        long ownMicros = microsOf(call);
        for (Call callee = call.firstCallee; callee != null; callee = callee.nextSibling) {
            count += add(callee, sums);
            ownMicros -= microsOf(callee);
        }
        sum.calls++;
        sum.unfinished += call.isFinished() ? 0 : 1;
        sum.steps += call.steps + call.notes().refusedSteps;
        sum.rows += span == null ? 0 : span.rows;
        sum.micros += Math.max(0, ownMicros);
        return count;
    }

    private long microsOf(Call call) {
        Span span = call.notes().span;
        return span == null ? 0 : (call.isFinished() ? span.endedAt : nowMicros) - span.startedAt;
    }

    private void writeCallees(@Nullable Call first) throws IOException {
        out.writeArrayFieldStart("calls");
        for (Call callee = first; callee != null; callee = callee.nextSibling) {
            if (callee.notes().span != null) {
                out.writeStartObject();
                writeFields(callee);
                writeCallees(callee.firstCallee);
                out.writeEndObject();
            }
        }
        out.writeEndArray();
    }

    private void writeFields(Call call) throws IOException {
        out.writeStringField("service", call.shard.name());
        out.writeStringField("method", call.method.name());
        out.writeStringField("group", Topology.groupName(call.group()));
        if (heights.has(call.group())) {
            out.writeNumberField("height", heights.of(call.group()));
        }
        Span span = call.notes().span;
        Span first = root.notes().span;
        if (span != null && first != null) {
            writeSpan(call, span, span.startedAt - first.startedAt);
        }
        Failure failure = call.notes().failure;
        if (failure != null || !call.isFinished()) {
            out.writeStringField(
                    "error", failure == null ? "unfinished" : failure.code().label());
        }
    }

    private void writeSpan(Call call, Span span, long startMicros) throws IOException {
        boolean moved = call.notes().concluded != null || call.away;
        boolean fetched = span.servedBy != Topology.NO_NODE;
        if (!moved) {
            out.writeStringField("replica", settings.topology().nodeName(fetched ? span.servedBy : settings.self()));
        }
        out.writeNumberField("rows", span.rows);
        out.writeBooleanField("reused", !fetched && span.rows > 0);
        out.writeBooleanField("moved", moved);
        out.writeNumberField("start_us", startMicros);
        out.writeNumberField("end_us", startMicros + microsOf(call));
    }
}
