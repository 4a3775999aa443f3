package dev.stillframe.cli;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.cluster.Changes;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.KeyCheck;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.NodeStatus;
import dev.stillframe.cluster.Preparation;
import dev.stillframe.cluster.VersionRise;
import dev.stillframe.core.base.cluster.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** Every node's status, put together for a program or for a person. */
record StatusReport(ClusterConfig config, List<NodeStatus> nodes) {
    static final String UNFINISHED = "unfinished";

    private static final String ROW = "%-10s %-11s %6s %10s %8s  %-6s %-8s %s";

    ObjectNode json() {
        ObjectNode report = JsonNodeFactory.instance.objectNode();
        report.put("epoch", config.topology().epoch())
                .put("cluster_version", config.changes().version());
        var list = report.putArray("nodes");
        for (NodeStatus node : nodes) {
            Member member = node.member();
            ObjectNode entry = list.addObject()
                    .put("id", member.id())
                    .put("group", groupOf(node) == Topology.NO_GROUP ? null : Topology.groupName(groupOf(node)))
                    .put("node", config.holderOf(member).id())
                    .put("url", config.url(member).toString())
                    .put("reader", config.topology().isReader(member.node()))
                    .putNull("version");
            if (member.site() != null) {
                entry.put("site", member.site());
            }
            node.json().forEachEntry(entry::set);
            entry.remove("services");
        }
        withOtherKeys().forEach(report.putArray("nodes_with_other_keys")::add);
        var unfinished = report.putArray(UNFINISHED);
        if (!config.changes().unfinished().isEmpty()) {
            unfinished.add(Changes.adviceToRepeat(config.changes().unfinished()));
        }
        services().forEach(report.putObject("services")::put);
        applications().forEach(report.putObject("applications")::put);
        return report;
    }

    String text() {
        var lines = new ArrayList<String>();
        lines.add(ROW.formatted("NODE", "ROLE", "TERM", "HEIGHT", "LAG", "READER", "VERSION", "URL"));
        nodes.forEach(node -> lines.add(row(node)));
        lines.add("");
        applications().forEach((name, version) -> lines.add("application " + name + ", version " + version));
        Map<String, String> services = services();
        for (int group : config.topology().groupNumbers()) {
            String name = Topology.groupName(group);
            List<NodeStatus> replicas = nodesOf(group);
            lines.add(name + ": " + verdict(replicas));
            replicas.stream()
                    .flatMap(replica -> replica.lastLoss().stream())
                    .max(Comparator.naturalOrder())
                    .ifPresent(time -> lines.add("  last loss: " + time + ". Updates from before then may be missing"));
            String placed = services.keySet().stream()
                    .filter(service -> name.equals(services.get(service)))
                    .collect(joining(", "));
            if (!placed.isEmpty()) {
                lines.add("  services: " + placed);
            }
            replicas.stream()
                    .filter(NodeStatus::isLeader)
                    .limit(1)
                    .flatMap(leader -> RoomReport.linesOf(leader.json()))
                    .forEach(lines::add);
            lines.addAll(remarksOn(replicas.stream()
                    .filter(replica -> !isOnSilentNode(replica))
                    .toList()));
        }
        List<NodeStatus> shared = nodesThat(
                node -> config.topology().isShared(node) && !config.topology().isSpare(node));
        if (!shared.isEmpty()) {
            lines.add("shared nodes: "
                    + shared.stream().filter(NodeStatus::isReady).count() + " of " + shared.size() + " ready");
            lines.addAll(remarksOn(shared));
        }
        List<NodeStatus> spares = nodesThat(config.topology()::isSpare);
        if (!spares.isEmpty()) {
            lines.add("spares: " + spares.stream().filter(NodeStatus::isReady).count() + " of " + spares.size()
                    + " ready");
            lines.addAll(remarksOn(spares));
        }
        List<NodeStatus> readers = nodes.stream().filter(this::isReader).toList();
        if (!readers.isEmpty()) {
            long ready = readers.stream().filter(NodeStatus::isReady).count();
            lines.add("readers: " + ready + " of " + readers.size() + " ready"
                    + (ready == 0 && readers.stream().noneMatch(NodeStatus::isUnknown)
                            ? ", so the other nodes serve reads themselves"
                            : ""));
            lines.addAll(remarksOn(nodesThat(config.topology()::isNonVoting)));
        }
        lines.addAll(advice());
        return String.join("\n", lines);
    }

    private List<String> advice() {
        var lines = new ArrayList<String>();
        Topology topology = config.topology();
        lines.addAll(VersionRise.adviceOn(nodesThat(node -> !topology.isHeld(node))));
        for (String application : applications().keySet()) {
            Map<String, List<String>> groupsByVersion = nodes.stream()
                    .filter(NodeStatus::isLeader)
                    .collect(groupingBy(
                            node -> node.json()
                                    .path("applications")
                                    .path(application)
                                    .asText("none"),
                            TreeMap::new,
                            mapping(node -> Topology.groupName(groupOf(node)), toList())));
            if (groupsByVersion.size() > 1) {
                lines.add("The groups run different versions of " + application + ": " + groupsByVersion
                        + ". If no deployment is under way, deploy it again.");
            }
        }
        if (nodes.stream().anyMatch(NodeStatus::leadsStopped)) {
            lines.add("`stillframe backup --final` has stopped this cluster. If it has not finished, run it again. Then"
                    + " go on with `stillframe restore`.");
        }
        if (!withOtherKeys().isEmpty()) {
            lines.add(
                    "These nodes use other keys than this folder has: " + String.join(", ", withOtherKeys())
                            + ". For client keys, run `stillframe key check`. For the others, copy their folders to their hosts.");
        }
        if (nodes.stream().anyMatch(node -> node.epoch() > topology.epoch())) {
            lines.add(
                    "This cluster.toml is out of date: the cluster has changed since. `stillframe config --save` updates it.");
        }
        if (!config.changes().unfinished().isEmpty()) {
            lines.add(Changes.adviceToRepeat(config.changes().unfinished()));
        }
        return lines;
    }

    private List<String> withOtherKeys() {
        return nodes.stream()
                .filter(node -> node.json().path(KeyCheck.DIFFER).asBoolean())
                .map(node -> node.member().id())
                .toList();
    }

    private List<NodeStatus> nodesOf(int group) {
        return nodesThat(node -> config.topology().groupOf(node) == group);
    }

    private List<NodeStatus> nodesThat(IntPredicate test) {
        return nodes.stream().filter(node -> test.test(node.member().node())).toList();
    }

    /** The reason is then given once, for the node. */
    private boolean isOnSilentNode(NodeStatus replica) {
        int holder = config.topology().holderOf(replica.member().node());
        return isHeld(replica) && nodesThat(node -> node == holder).stream().anyMatch(NodeStatus::isDown);
    }

    private boolean isHeld(NodeStatus node) {
        return config.topology().isHeld(node.member().node());
    }

    private int groupOf(NodeStatus node) {
        return config.topology().groupOf(node.member().node());
    }

    private boolean isReader(NodeStatus node) {
        return config.topology().isReader(node.member().node());
    }

    private static List<String> remarksOn(List<NodeStatus> some) {
        return some.stream()
                .flatMap(node -> remarksOn(node).stream()
                        .map(remark -> "  " + node.member().id() + ": " + remark))
                .toList();
    }

    private static List<String> remarksOn(NodeStatus node) {
        return node.isReady() || !node.warnings().isEmpty()
                ? node.warnings()
                : List.of("not ready yet: it is loading the applications, or catching up with the cluster");
    }

    private String row(NodeStatus node) {
        boolean up = !node.isDown() && !node.isUnknown();
        boolean votes = up && groupOf(node) != Topology.NO_GROUP;
        return ROW.formatted(
                node.member().id(),
                node.role(),
                votes ? node.term() : "-",
                votes ? node.height() : "-",
                up ? node.json().path("lag_ms").asLong() + " ms" : "-",
                isReader(node) ? "yes" : "",
                node.json().path("version").asText("-"),
                isHeld(node) ? "on " + config.holderOf(node.member()).id() : config.url(node.member()));
    }

    private String verdict(List<NodeStatus> replicas) {
        long up = replicas.stream().filter(replica -> !replica.isDown()).count();
        long ready = replicas.stream().filter(NodeStatus::isReady).count();
        String counts = up + " of " + replicas.size() + " replicas answer, " + ready + " ready";
        if (up < config.topology().majority()) {
            return "STUCK: " + counts + ", and it needs " + config.topology().majority() + ". Start the others";
        }
        long unknown = replicas.stream().filter(NodeStatus::isUnknown).count();
        if (unknown > 0) {
            return "unknown: " + counts + ", and " + unknown + " will not tell this folder's key";
        }
        if (replicas.stream().allMatch(replica -> replica.isDown() || Preparation.isWaiting(replica))) {
            return "waiting for `stillframe upgrade`: " + counts;
        }
        if (replicas.stream().allMatch(NodeStatus::isEmpty)) {
            return "STUCK: every replica's disk is empty. If this is the group's first start, run `stillframe bootstrap`. If not, mount its disks, or `stillframe restore`";
        }
        if (replicas.stream().anyMatch(NodeStatus::awaitsConsent)) {
            return (replicas.stream().anyMatch(NodeStatus::isLeader)
                            ? "STUCK: it has lost updates, and waits for your consent; "
                            : "STUCK: no leader until its latest disks return, or you consent to a loss; ")
                    + counts;
        }
        if (replicas.stream().anyMatch(NodeStatus::awaitsWitnesses)) {
            return "STUCK: no leader until other groups confirm that its disks are not old copies; " + counts;
        }
        if (replicas.stream().noneMatch(NodeStatus::isLeader)) {
            return "STUCK: no leader; " + counts;
        }
        if (replicas.stream().anyMatch(NodeStatus::cannotCommit)) {
            return "STUCK: its leader cannot commit; " + counts;
        }
        if (replicas.stream().anyMatch(NodeStatus::leadsQuarantined)) {
            return "STUCK: it has yet to rejoin the other groups; " + counts;
        }
        if (replicas.stream().anyMatch(NodeStatus::leadsStopped)) {
            return "STOPPED for good: " + counts;
        }
        if (replicas.stream().anyMatch(NodeStatus::refusesForRoom)) {
            return "degraded: it refuses updates for want of room; " + counts;
        }
        if (replicas.stream().anyMatch(NodeStatus::hasTroubledMessages)) {
            return "degraded: messages wait or have failed; " + counts;
        }
        if (!withOtherKeys().isEmpty()) {
            return "degraded: not every node has taken the keys; " + counts; // Any node takes calls for any group.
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
