package dev.stillframe.server.lane;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.MethodSums;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's slowest recent calls, and its latest that went over their budget. It keeps a few of each method, so that one cannot hide the
 * others, and a bounded part of each call. Any thread may use it.
 */
public final class SlowCalls {
    public static final int MOST_CALLS = 24;

    static final int MOST_OF_A_METHOD = 3;
    static final long LEAST_NANOS = 10_000_000;
    static final long KEPT_NANOS = 600_000_000_000L;
    static final int MOST_TEXT_BYTES = 2_048;

    private static final Comparator<Kept> SLOWEST_FIRST =
            Comparator.comparingLong((Kept call) -> call.tookNanos).reversed();
    private static final Comparator<Kept> LATEST_FIRST =
            Comparator.comparingLong((Kept call) -> call.id).reversed();

    private static final class Kept {
        final long id;
        final MethodTally method;
        final long tookNanos;
        final long endedNanos;
        final boolean update;
        final String service;
        final String caller;
        final String argument;
        final @Nullable String code;
        final @Nullable String message;

        /** The same read with a trace, unless too much of it would have to be kept. */
        final @Nullable Request again;

        @Nullable
        String trace;

        boolean tracedLater;

        Kept(long id, MethodTally method, Request request, Response response, long tookNanos, long endedNanos) {
            byte[] given = request.argument();
            this.id = id;
            this.method = method;
            this.tookNanos = tookNanos;
            this.endedNanos = endedNanos;
            this.update = request.update();
            this.service = request.service();
            this.caller = clip(request.owner());
            this.argument = clip(new String(given, 0, Math.min(given.length, MOST_TEXT_BYTES), UTF_8))
                    + (given.length > MOST_TEXT_BYTES ? "..." : "");
            this.code = response instanceof Failure failure ? failure.label() : null;
            this.message = response instanceof Failure failure ? clip(failure.message()) : null;
            this.trace = summaryOf(response);
            this.again = update || Math.max(given.length, request.caller().length()) > MOST_TEXT_BYTES
                    ? null
                    : new Request(
                            false,
                            service,
                            request.method(),
                            given,
                            null,
                            request.deadlineMs(),
                            Consistency.FRAME,
                            null,
                            false,
                            true,
                            request.caller(),
                            request.admin());
        }
    }

    private final List<Kept> slowest = new ArrayList<>();
    private final List<Kept> overBudget = new ArrayList<>();
    private long offered;

    synchronized void offer(MethodTally method, Request request, Response response, long tookNanos, long nowNanos) {
        forget(nowNanos);
        boolean over = response instanceof Failure failure && failure.code() == Code.OVER_BUDGET;
        if (!over && tookNanos < LEAST_NANOS) {
            return;
        }
        List<Kept> kept = over ? overBudget : slowest;
        kept.add(new Kept(++offered, method, request, response, tookNanos, nowNanos));
        kept.sort(over ? LATEST_FIRST : SLOWEST_FIRST);
        kept.stream()
                .filter(call -> call.method.equals(method))
                .skip(MOST_OF_A_METHOD)
                .findFirst()
                .ifPresent(kept::remove);
        if (kept.size() > MOST_CALLS) {
            kept.removeLast();
        }
    }

    /** What runs a kept read again, with a trace. Null if it is gone, or cannot be. */
    public synchronized @Nullable Request again(long id) {
        Kept call = find(id);
        return call == null ? null : call.again;
    }

    /** Keeps the trace of {@link #again}. */
    public synchronized void traced(long id, Response response) {
        Kept call = find(id);
        if (call != null && response.trace() != null) {
            call.trace = summaryOf(response);
            call.tracedLater = true;
        }
    }

    synchronized void write(int mostCalls, long nowNanos, JsonGenerator out) throws IOException {
        forget(nowNanos);
        out.writeArrayFieldStart("slow");
        for (Kept call : Stream.concat(
                        slowest.stream().limit(mostCalls), overBudget.stream().limit(mostCalls))
                .toList()) {
            write(call, nowNanos, out);
        }
        out.writeEndArray();
    }

    private static void write(Kept call, long nowNanos, JsonGenerator out) throws IOException {
        out.writeStartObject();
        out.writeNumberField("id", call.id);
        out.writeStringField("name", call.method.toString());
        out.writeStringField("service", call.service);
        out.writeStringField("kind", call.update ? "update" : "read");
        out.writeNumberField("took_us", call.tookNanos / 1000);
        out.writeNumberField("age_ms", (nowNanos - call.endedNanos) / 1_000_000);
        out.writeStringField("caller", call.caller);
        out.writeStringField("argument", call.argument);
        out.writeBooleanField("repeatable", call.again != null);
        if (call.code != null) {
            out.writeStringField("code", call.code);
            out.writeStringField("message", call.message);
        }
        if (call.trace != null) {
            out.writeBooleanField("traced_later", call.tracedLater);
            out.writeFieldName("trace");
            out.writeRawValue(call.trace);
        }
        out.writeEndObject();
    }

    private @Nullable Kept find(long id) {
        return Stream.concat(slowest.stream(), overBudget.stream())
                .filter(call -> call.id == id)
                .findAny()
                .orElse(null);
    }

    private void forget(long nowNanos) {
        slowest.removeIf(call -> nowNanos - call.endedNanos > KEPT_NANOS);
        overBudget.removeIf(call -> nowNanos - call.endedNanos > KEPT_NANOS);
    }

    private static @Nullable String summaryOf(Response response) {
        String trace = response.trace();
        return trace == null ? null : MethodSums.summaryOf(trace);
    }

    private static String clip(String text) {
        return text.length() <= MOST_TEXT_BYTES ? text : text.substring(0, MOST_TEXT_BYTES) + "...";
    }
}
