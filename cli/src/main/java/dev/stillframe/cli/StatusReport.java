package dev.stillframe.cli;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.NodeStatus;
import dev.stillframe.core.cluster.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Every node's status, put together for a program or for a person. */
record StatusReport(ClusterConfig config, List<NodeStatus> nodes) {
    private static final String ROW = "%-9s %-11s %6s %10s %8s  %s";

    ObjectNode json() {
        ObjectNode report = JsonNodeFactory.instance.objectNode();
        var list = report.putArray("nodes");
        for (NodeStatus node : nodes) {
            Member member = node.member();
            ObjectNode entry = list.addObject()
                    .put("id", member.id())
                    .put("group", Topology.groupName(config.topology().groupOf(member.node())))
                    .put("url", config.url(member).toString());
            if (member.site() != null) {
                entry.put("site", member.site());
            }
            node.json().forEachEntry(entry::set);
            entry.remove("services");
        }
        services().forEach(report.putObject("services")::put);
        applications().forEach(report.putObject("applications")::put);
        return report;
    }

    String text() {
        var lines = new ArrayList<String>();
        lines.add(ROW.formatted("NODE", "ROLE", "TERM", "HEIGHT", "LAG", "URL"));
        nodes.forEach(node -> lines.add(row(node)));
        lines.add("");
        applications().forEach((name, version) -> lines.add("application " + name + ", version " + version));
        Map<String, String> services = services();
        for (int group = 0; group < config.topology().groups(); group++) {
            String name = Topology.groupName(group);
            List<NodeStatus> replicas = config.membersOf(group).stream()
                    .map(member -> nodes.get(member.node()))
                    .toList();
            lines.add(name + ": " + verdict(replicas));
            String placed = services.keySet().stream()
                    .filter(service -> name.equals(services.get(service)))
                    .collect(joining(", "));
            if (!placed.isEmpty()) {
                lines.add("  services: " + placed);
            }
            for (NodeStatus replica : replicas) {
                remarksOn(replica)
                        .forEach(warning -> lines.add("  " + replica.member().id() + ": " + warning));
            }
        }
        return String.join("\n", lines);
    }

    private static List<String> remarksOn(NodeStatus node) {
        return node.isReady() || !node.warnings().isEmpty()
                ? node.warnings()
                : List.of("not ready yet: it is loading the applications, or catching up with the cluster");
    }

    private String row(NodeStatus node) {
        boolean up = !node.isDown();
        return ROW.formatted(
                node.member().id(),
                node.role(),
                up ? node.term() : "-",
                up ? node.height() : "-",
                up ? node.json().path("lag_ms").asLong() + " ms" : "-",
                config.url(node.member()));
    }

    private String verdict(List<NodeStatus> replicas) {
        long up = replicas.stream().filter(replica -> !replica.isDown()).count();
        long ready = replicas.stream().filter(NodeStatus::isReady).count();
        String counts = up + " of " + replicas.size() + " replicas answer, " + ready + " ready";
        if (up < config.topology().majority()) {
            return "STUCK: " + counts + ", and it needs " + config.topology().majority() + ". Start the others";
        }
        if (replicas.stream().noneMatch(NodeStatus::isLeader)) {
            return "STUCK: no leader; " + counts;
        }
        if (replicas.stream().anyMatch(NodeStatus::hasTroubledMessages)) {
            return "degraded: messages wait or have failed; " + counts;
        }
        return (ready == replicas.size() ? "healthy: " : "degraded: ") + counts;
    }

    private Map<String, String> services() {
        return merged("services", group -> Topology.groupName(group.asInt()));
    }

    private Map<String, String> applications() {
        return merged("applications", JsonNode::asText);
    }

    /** A follower may trail, so a leader's word stands. */
    private Map<String, String> merged(String field, Function<JsonNode, String> text) {
        var merged = new TreeMap<String, String>();
        for (NodeStatus node : nodes) {
            node.json().path(field).forEachEntry((key, value) -> {
                if (node.isLeader() || !merged.containsKey(key)) {
                    merged.put(key, text.apply(value));
                }
            });
        }
        return merged;
    }
}
