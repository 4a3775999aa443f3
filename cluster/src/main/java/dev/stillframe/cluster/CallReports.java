package dev.stillframe.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.core.runtime.call.Code;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the nodes say of their clients' calls, added up. Each call is counted by the one node that took it. */
public final class CallReports {
    private static final String PATH = "/v1/admin/calls";
    private static final int SIDE_BY_SIDE = 128;

    private record Heard(Member node, @Nullable JsonNode report, String trouble) {}

    private final AdminClient admin;
    private final Map<Member, JsonNode> reports = new LinkedHashMap<>();
    private final List<JsonNode> earlier = new ArrayList<>();
    private final List<String> leftOut = new ArrayList<>();

    private CallReports(AdminClient admin) {
        this.admin = admin;
    }

    public static CallReports of(AdminClient admin, List<Member> nodes) {
        var all = new CallReports(admin);
        nodes.stream().gather(Gatherers.mapConcurrent(SIDE_BY_SIDE, all::ask)).forEach(heard -> {
            if (heard.report() == null) {
                all.leftOut.add(heard.node().id() + ": " + heard.trouble());
            } else {
                all.reports.put(heard.node(), heard.report());
            }
        });
        if (all.reports.isEmpty()) {
            throw new ClusterException("no node answers, such as " + all.leftOut.getFirst());
        }
        return all;
    }

    private Heard ask(Member node) {
        try {
            return new Heard(node, admin.get(node.node(), PATH), "");
        } catch (IOException | ClusterException e) {
            return new Heard(node, null, ClusterException.reason(e));
        }
    }

    /** From now on it counts only the calls since then. */
    public CallReports since(CallReports before) {
        for (Member node : List.copyOf(reports.keySet())) {
            JsonNode then = before.reports.get(node);
            if (then == null) {
                reports.remove(node);
                leftOut.add(node.id() + ": it did not answer at first");
            } else if (then.path("started_ms")
                    .equals(reports.getOrDefault(node, then).path("started_ms"))) {
                earlier.add(then);
            }
        }
        return this;
    }

    /** The nodes whose calls are missing, each with the reason. */
    public List<String> leftOut() {
        return leftOut;
    }

    /** Those with the most time first. */
    public List<ObjectNode> methods(Predicate<String> wanted, int limit) {
        Map<String, ObjectNode> sums = new TreeMap<>();
        reports.values().forEach(report -> add(report, 1, sums));
        earlier.forEach(report -> add(report, -1, sums));
        long allMicros = sums.values().stream()
                .mapToLong(sum -> sum.path("total_us").asLong())
                .sum();
        for (ObjectNode sum : sums.values()) {
            long micros = sum.path("total_us").asLong();
            long timed = sum.path("calls").asLong()
                    - sum.path("failures").path(Code.OVERLOADED.label()).asLong();
            sum.put("mean_us", micros / Math.max(1, timed)).put("share", (double) micros / Math.max(1, allMicros));
            sum.withObjectProperty("failures").removeIf(count -> count.asLong() == 0);
        }
        return sums.values().stream()
                .filter(sum -> sum.path("calls").asLong() > 0
                        && wanted.test(sum.path("name").asText()))
                .sorted(descending("total_us"))
                .limit(limit)
                .toList();
    }

    private static void add(JsonNode report, int sign, Map<String, ObjectNode> sums) {
        for (JsonNode method : report.path("methods")) {
            ObjectNode sum = sums.computeIfAbsent(
                    method.path("name").asText(),
                    name -> JsonNodeFactory.instance.objectNode().put("name", name));
            Stream.of("calls", "total_us")
                    .forEach(field -> add(sum, field, sign * method.path(field).asLong()));
            ObjectNode failures = sum.withObjectProperty("failures");
            method.path("failures").forEachEntry((code, count) -> add(failures, code, sign * count.asLong()));
        }
    }

    private static void add(ObjectNode sum, String field, long more) {
        sum.put(field, sum.path(field).asLong() + more);
    }

    /** So many of the slowest, and of the latest that went over budget. Their nodes trace the reads that have no trace, one at a time. */
    public List<ObjectNode> slowCalls(Predicate<String> wanted, int limit) {
        Map<ObjectNode, Member> takers = new LinkedHashMap<>();
        reports.forEach((node, report) -> report.path("slow").forEach(call -> {
            if (wanted.test(call.path("name").asText())) {
                takers.put(((ObjectNode) call).put("node", node.id()), node);
            }
        }));
        Predicate<ObjectNode> overBudget = call -> call.path("code").asText().equals(Code.OVER_BUDGET.label());
        List<Map.Entry<ObjectNode, Member>> shown = Stream.concat(
                        first(takers, overBudget.negate(), descending("took_us"), limit),
                        first(takers, overBudget, descending("age_ms").reversed(), limit))
                .toList();
        shown.forEach(taken -> trace(taken.getKey(), taken.getValue()));
        return shown.stream().map(Map.Entry::getKey).toList();
    }

    private static Stream<Map.Entry<ObjectNode, Member>> first(
            Map<ObjectNode, Member> takers, Predicate<ObjectNode> which, Comparator<ObjectNode> order, int limit) {
        return takers.entrySet().stream()
                .filter(taken -> which.test(taken.getKey()))
                .sorted(Map.Entry.comparingByKey(order))
                .limit(limit);
    }

    private void trace(ObjectNode call, Member node) {
        if (!call.has("trace") && call.path("repeatable").asBoolean()) {
            try {
                JsonNode trace = admin.post(node.node(), PATH + "/trace?id=" + call.path("id"))
                        .path("trace");
                call.put("traced_later", true).set("trace", trace);
            } catch (IOException | ClusterException e) {
                call.put("why_untraced", ClusterException.reason(e));
            }
        }
    }

    private static Comparator<ObjectNode> descending(String field) {
        return Comparator.comparingLong((ObjectNode item) -> item.path(field).asLong())
                .reversed();
    }
}
