package dev.stillframe.server.lane;

import dev.stillframe.core.runtime.call.Code;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/** What one lane has seen of its clients' calls. The lane's thread records, and any may read. */
public final class CallStats {
    /**
     * The sum over lanes.
     *
     * @param refusals the reads that lanes refused themselves, which no engine has counted
     */
    public record Totals(
            int lanes, Histogram reads, Histogram updates, Map<Code, Long> refusals, Map<ServiceError, Long> errors) {}

    /** One way in which calls of one service fail. */
    public record ServiceError(String service, Code code) {}

    private final Histogram reads = new Histogram();
    private final Histogram updates = new Histogram();
    private final AtomicLongArray refusals = new AtomicLongArray(Code.values().length);
    private final Map<ServiceError, AtomicLong> errors = new ConcurrentHashMap<>();

    public void answered(boolean update, long nanos) {
        (update ? updates : reads).record(nanos / 1000);
    }

    /** Only for a service that is deployed, so that clients cannot make up names. */
    public void failed(String service, Code code) {
        errors.computeIfAbsent(new ServiceError(service, code), _ -> new AtomicLong())
                .incrementAndGet();
    }

    void refused(Code code) {
        refusals.setOpaque(code.ordinal(), refusals.getPlain(code.ordinal()) + 1);
    }

    static Totals sum(List<CallStats> lanes) {
        var totals =
                new Totals(lanes.size(), new Histogram(), new Histogram(), new EnumMap<>(Code.class), new HashMap<>());
        for (CallStats lane : lanes) {
            totals.reads().addAll(lane.reads);
            totals.updates().addAll(lane.updates);
            lane.errors.forEach((error, count) -> totals.errors().merge(error, count.get(), Long::sum));
            for (Code code : Code.values()) {
                totals.refusals().merge(code, lane.refusals.getOpaque(code.ordinal()), Long::sum);
            }
        }
        return totals;
    }
}
