package dev.stillframe.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Collectors;

/** What {@code top} prints for people. */
final class TopText {
    private static final int MOST_METHODS_OF_A_TRACE = 8;
    private static final int MOST_CHARS = 300;

    private TopText() {}

    static String ofMethods(List<? extends JsonNode> methods) {
        if (methods.isEmpty()) {
            return "No calls were counted.\n";
        }
        String line = "%-"
                + widthOf(methods.stream()
                        .map(method -> method.path("name").asText())
                        .toList()) + "s %10s %6s %12s %10s  %s";
        var text = new StringBuilder(line.formatted("METHOD", "TIME", "SHARE", "CALLS", "MEAN", "FAILURES") + "\n");
        for (JsonNode method : methods) {
            String failures = method.path("failures")
                    .propertyStream()
                    .map(failed -> failed.getValue() + " " + failed.getKey())
                    .collect(Collectors.joining(", "));
            text.append(line.formatted(
                                    method.path("name").asText(),
                                    time(method.path("total_us")),
                                    Math.round(100 * method.path("share").asDouble()) + "%",
                                    method.path("calls"),
                                    time(method.path("mean_us")),
                                    failures)
                            .stripTrailing())
                    .append('\n');
        }
        return text.toString();
    }

    static String ofCalls(List<? extends JsonNode> calls) {
        return calls.isEmpty()
                ? "No such call has taken 10 ms, or gone over its budget, in the last 10 minutes.\n"
                : calls.stream().map(TopText::ofCall).collect(Collectors.joining("\n"));
    }

    private static String ofCall(JsonNode call) {
        var text = new StringBuilder("%s took %s at %s, %d s ago, for %s\n  argument: %s\n"
                .formatted(
                        call.path("name").asText(),
                        time(call.path("took_us")),
                        call.path("node").asText(),
                        call.path("age_ms").asLong() / 1000,
                        oneLine(call.path("caller")),
                        oneLine(call.path("argument"))));
        if (call.has("code")) {
            text.append("  ")
                    .append(call.path("code").asText())
                    .append(": ")
                    .append(oneLine(call.path("message")))
                    .append('\n');
        }
        JsonNode trace = call.path("trace");
        return text.append("  ")
                .append(accountOf(call, trace))
                .append('\n')
                .append(ofSums(trace.path("methods")))
                .toString();
    }

    private static String accountOf(JsonNode call, JsonNode trace) {
        boolean update = call.path("kind").asText().equals("update");
        if (trace.isMissingNode()) {
            return "no trace: "
                    + call.path("why_untraced")
                            .asText(
                                    update
                                            ? "most such updates were quick at their leader, and slow to reach it or to be committed"
                                            : "its argument is too long to keep");
        }
        if (update) {
            return "at its leader %s: queued for %s, then %s until its block, with %s steps, %s runs and %s rounds of calls%s"
                    .formatted(
                            trace.path("replica").asText(),
                            time(trace.path("queued_us")),
                            time(trace.path("waited_us")),
                            trace.path("steps"),
                            trace.path("runs"),
                            trace.path("rounds"),
                            trace.path("conflicted").asBoolean() ? ", since other updates changed what it read" : "");
        }
        return (call.path("traced_later").asBoolean() ? "run again with a trace" : "its own trace")
                + (trace.has("end_us") ? ", which took " + time(trace.path("end_us")) : "") + ":";
    }

    private static String ofSums(JsonNode methods) {
        List<JsonNode> shown =
                methods.valueStream().limit(MOST_METHODS_OF_A_TRACE).toList();
        int width = widthOf(shown.stream().map(TopText::nameOf).toList());
        var text = new StringBuilder();
        for (JsonNode sum : shown) {
            text.append(("    %-" + width + "s %7s calls %10s steps")
                            .formatted(nameOf(sum), sum.path("calls"), sum.path("steps")))
                    .append(
                            sum.has("rows")
                                    ? " %8s rows %10s".formatted(sum.path("rows"), time(sum.path("self_us")))
                                    : "")
                    .append(sum.path("unfinished").asLong() > 0 ? "  (" + sum.path("unfinished") + " unfinished)" : "")
                    .append('\n');
        }
        return text.toString();
    }

    private static String nameOf(JsonNode sum) {
        return sum.path("service").asText() + "." + sum.path("method").asText();
    }

    private static int widthOf(List<String> names) {
        return Math.max(
                "METHOD".length(), names.stream().mapToInt(String::length).max().orElse(0));
    }

    /** A client's text must not pass for lines of this report. */
    private static String oneLine(JsonNode text) {
        String line = text.asText().replaceAll("\\s*\\R\\s*", " ");
        return line.length() <= MOST_CHARS ? line : line.substring(0, MOST_CHARS) + "...";
    }

    private static String time(JsonNode micros) {
        double value = micros.asDouble();
        return value >= 1e6 ? "%.1f s".formatted(value / 1e6) : "%.2f ms".formatted(value / 1e3);
    }
}
