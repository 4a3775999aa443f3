package dev.stillframe.server.lane;

import dev.stillframe.core.runtime.call.Code;
import io.prometheus.metrics.core.metrics.Histogram;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** What a node's lanes have seen of its clients' calls. Any thread may record and read. */
public final class CallStats {
    /** To collect a histogram waits for any lane that is recording, so the replica's thread must leave that to another. */
    public record Totals(int lanes, List<Histogram> times, Map<ServiceError, Long> errors, MethodStats methods) {}

    /** One way in which calls of one service fail. */
    public record ServiceError(String service, Code code) {}

    private final Histogram reads = histogram(NodeMetric.READ_SECONDS);
    private final Histogram updates = histogram(NodeMetric.UPDATE_SECONDS);
    private final Map<ServiceError, LongAdder> errors = new ConcurrentHashMap<>();

    private final MethodStats methods = new MethodStats();

    /** Nobody reads these. They are kept so that a rehearsal runs the code which clients' calls will. */
    private final MethodStats rehearsed = new MethodStats();

    public MethodStats methods() {
        return methods;
    }

    public MethodStats rehearsed() {
        return rehearsed;
    }

    public void answered(boolean update, long nanos) {
        (update ? updates : reads).observe(nanos / 1e9);
    }

    /** Only for a service that is deployed, so that clients cannot make up names. */
    public void failed(String service, Code code) {
        errors.computeIfAbsent(new ServiceError(service, code), _ -> new LongAdder())
                .increment();
    }

    Totals totals(int lanes) {
        var counts = new HashMap<ServiceError, Long>();
        errors.forEach((error, count) -> counts.put(error, count.sum()));
        return new Totals(lanes, List.of(reads, updates), counts, methods);
    }

    private static Histogram histogram(NodeMetric metric) {
        return Histogram.builder()
                .name(metric.family())
                .help(metric.meaning())
                .classicOnly()
                .classicUpperBounds(1e-4, 2.5e-4, 5e-4, 0.001, 0.0025, 0.005, 0.01, 0.03, 0.05, 0.1, 0.3, 1, 5)
                .withoutExemplars()
                .build();
    }
}
