package dev.stillframe.core.runtime.call;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The calls of one trace, added up by method. Unlike their tree, this is small however many there were. */
public final class MethodSums {
    private static final int MOST_METHODS = 30;

    /** A trace that has a tree has it last, and this is how it begins. */
    private static final String TREE = ",\"calls\":[";

    private record Name(String service, String method) {}

    /** What the calls of one method came to, without their callees. */
    public static final class Sum {
        public long calls;
        public long unfinished;
        public long steps;
        public long rows;
        public long micros;
    }

    private final Map<Name, Sum> sums = new LinkedHashMap<>();

    /** A trace without its tree. */
    public static String summaryOf(String trace) {
        int tree = trace.indexOf(TREE);
        return tree < 0 ? trace : trace.substring(0, tree) + "}";
    }

    public Sum of(String service, String method) {
        return sums.computeIfAbsent(new Name(service, method), _ -> new Sum());
    }

    /** The field {@code methods}, costliest first. Only calls that were {@code timed} have noted their rows and times. */
    public void write(boolean timed, JsonGenerator out) throws IOException {
        Comparator<Sum> cost = Comparator.<Sum>comparingLong(sum -> sum.micros)
                .thenComparingLong(sum -> sum.steps)
                .thenComparingLong(sum -> sum.calls);
        List<Map.Entry<Name, Sum>> ranked = sums.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(cost.reversed()))
                .limit(MOST_METHODS)
                .toList();
        out.writeArrayFieldStart("methods");
        for (Map.Entry<Name, Sum> each : ranked) {
            Sum sum = each.getValue();
            out.writeStartObject();
            out.writeStringField("service", each.getKey().service());
            out.writeStringField("method", each.getKey().method());
            out.writeNumberField("calls", sum.calls);
            out.writeNumberField("unfinished", sum.unfinished);
            out.writeNumberField("steps", sum.steps);
            if (timed) {
                out.writeNumberField("rows", sum.rows);
                out.writeNumberField("self_us", sum.micros);
            }
            out.writeEndObject();
        }
        out.writeEndArray();
    }
}
