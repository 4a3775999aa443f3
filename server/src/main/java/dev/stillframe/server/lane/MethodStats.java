package dev.stillframe.server.lane;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The calls, failures and time of each exposed method that clients have called at this node. Any thread may record and read. */
public final class MethodStats {
    /** Names that deployments have removed stay until the node stops. */
    private static final int MOST_METHODS = 4_096;

    private final Map<String, Map<String, MethodTally>> byService = new ConcurrentHashMap<>();
    private final AtomicInteger methods = new AtomicInteger();
    private final SlowCalls slow = new SlowCalls();
    private final long startedNanos = System.nanoTime();

    /** Tells one life of a node from the next, whose counts begin again. */
    private final long startedMs = System.currentTimeMillis();

    public void note(Request request, Response response, Catalog catalog, long arrivedNanos, long nowNanos) {
        String service = catalog.serviceNameOf(request.service());
        Map<String, MethodTally> ofService = byService.get(service);
        MethodTally tally = ofService == null ? null : ofService.get(request.method());
        tally = tally != null ? tally : add(service, request.method(), catalog);
        if (tally != null && !request.settles()) {
            Code code = response instanceof Failure failure ? failure.code() : null;
            if (tally.count(code, nowNanos - arrivedNanos, nowNanos)) {
                slow.offer(tally, request, response, nowNanos - arrivedNanos, nowNanos);
            }
        }
    }

    /** Only for a method that is deployed, so that clients cannot make up names. */
    private @Nullable MethodTally add(String service, String name, Catalog catalog) {
        List<Shard> shards = catalog.service(service);
        ServiceMethod method =
                shards == null ? null : shards.getFirst().service().method(name);
        if (method == null || !method.exposed() || methods.get() >= MOST_METHODS) {
            return null;
        }
        return byService
                .computeIfAbsent(service, _ -> new ConcurrentHashMap<>())
                .computeIfAbsent(name, _ -> {
                    methods.incrementAndGet();
                    return new MethodTally(service, name, startedNanos);
                });
    }

    public List<MethodTally> tallies() {
        return byService.values().stream()
                .flatMap(ofService -> ofService.values().stream())
                .toList();
    }

    public SlowCalls slow() {
        return slow;
    }

    /** All the tallies, and at most so many calls of each kind that {@link SlowCalls} keeps. It is for admins only. */
    public byte[] report(int mostCalls) {
        long nowNanos = System.nanoTime();
        return Json.object(out -> {
            out.writeNumberField("started_ms", startedMs);
            out.writeArrayFieldStart("methods");
            for (MethodTally tally : tallies()) {
                write(tally, out);
            }
            out.writeEndArray();
            slow.write(mostCalls, nowNanos, out);
        });
    }

    private static void write(MethodTally tally, JsonGenerator out) throws IOException {
        out.writeStartObject();
        out.writeStringField("name", tally.toString());
        out.writeNumberField("calls", tally.calls());
        out.writeNumberField("total_us", tally.nanos() / 1000);
        out.writeObjectFieldStart("failures");
        for (Map.Entry<Code, Long> failed : tally.failures().entrySet()) {
            out.writeNumberField(failed.getKey().label(), failed.getValue());
        }
        out.writeEndObject();
        out.writeEndObject();
    }
}
