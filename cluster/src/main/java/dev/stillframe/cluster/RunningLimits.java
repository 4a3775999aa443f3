package dev.stillframe.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toCollection;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;

/** The limits that nodes run under. Each read them from its own cluster file as it started, so a command's copy proves nothing. */
public final class RunningLimits {
    /** The field of a node's status that has each limit which is not at its default. */
    public static final String FIELD = "limits";

    private RunningLimits() {}

    /**
     * For a cluster that is to hold these nodes' data. Where they differ, as in a rolling restart, a row may need the highest figure.
     * A share of the heap takes the lowest, so that the shares still fit together.
     *
     * @param ifUntold for the nodes of an earlier release, which do not say, and whose state {@code upgrade --check} copies
     */
    static Limits covering(List<NodeStatus> nodes, Limits ifUntold) {
        if (told(nodes).isEmpty()) {
            return ifUntold;
        }
        return covering(limit -> told(nodes).stream().mapToLong(node -> of(node, limit)));
    }

    /** The same for the limits that they had at several times. */
    static Limits coveringAll(List<Limits> some) {
        return covering(limit -> some.stream().mapToLong(each -> each.get(limit)));
    }

    private static Limits covering(Function<Limit, LongStream> found) {
        Limits limits = Limits.DEFAULTS;
        for (Limit limit : Limit.values()) {
            LongSummaryStatistics figures = found.apply(limit).summaryStatistics();
            limits = limits.with(limit, limit.key().endsWith("_percent") ? figures.getMin() : figures.getMax());
        }
        return limits;
    }

    /** A line for each figure that some nodes have, and this copy of the cluster file has not. */
    public static List<String> differences(ClusterConfig config, List<NodeStatus> nodes) {
        List<String> lines = new ArrayList<>();
        for (Limit limit : Limit.values()) {
            told(nodes).stream()
                    .filter(node -> of(node, limit) != config.limits().get(limit))
                    .collect(groupingBy(
                            node -> of(node, limit),
                            TreeMap::new,
                            mapping(node -> config.holderOf(node.member()).id(), toCollection(LinkedHashSet::new))))
                    .forEach((figure, ids) -> lines.add("This copy of " + ClusterFile.NAME + " has "
                            + config.limits().describe(limit) + ", but it is " + figure + " on "
                            + String.join(", ", ids)
                            + ". Make every copy agree, and restart each node whose file has changed."));
        }
        return lines;
    }

    /** New and moved nodes get this copy's limits. One that no node runs under may be from an old copy. */
    static void requireInUse(ClusterConfig config, List<NodeStatus> nodes) {
        for (Limit limit : Limit.values()) {
            long own = config.limits().get(limit);
            if (!told(nodes).isEmpty() && told(nodes).stream().noneMatch(node -> of(node, limit) == own)) {
                throw new ClusterException("nothing was changed: nodes would get this " + ClusterFile.NAME + "'s "
                        + config.limits().describe(limit) + ", but the cluster runs with "
                        + of(told(nodes).getFirst(), limit)
                        + ". Correct this copy, or first restart a node with it");
            }
        }
    }

    /** Why this copy must not be given to every host: it has a figure that fewer nodes have than another. */
    static Optional<String> whyUnlikeMost(ClusterConfig config, List<NodeStatus> nodes) {
        var lines = new ArrayList<String>();
        for (Limit limit : Limit.values()) {
            Map<Long, Long> counts =
                    told(nodes).stream().collect(groupingBy(node -> of(node, limit), TreeMap::new, counting()));
            long own = counts.getOrDefault(config.limits().get(limit), 0L);
            counts.entrySet().stream()
                    .max(Map.Entry.comparingByValue())
                    .filter(most -> most.getValue() > own)
                    .ifPresent(most -> lines.add(limit.key() + " = " + most.getKey()));
        }
        return lines.isEmpty()
                ? Optional.empty()
                : Optional.of("this " + ClusterFile.NAME + " is to be copied to every host, and has other limits than"
                        + " most nodes. Set " + String.join(", ", lines)
                        + " in it. If it is right, copy it to the hosts"
                        + " and restart their nodes");
    }

    /** The value of {@link #FIELD}. */
    public static Map<String, Long> figuresOf(Limits limits) {
        var figures = new LinkedHashMap<String, Long>();
        for (Limit limit : Limit.values()) {
            if (limits.get(limit) != limit.defaultValue()) {
                figures.put(limit.key(), limits.get(limit));
            }
        }
        return figures;
    }

    private static List<NodeStatus> told(List<NodeStatus> nodes) {
        return nodes.stream().filter(node -> node.json().has(FIELD)).toList();
    }

    private static long of(NodeStatus node, Limit limit) {
        return node.json().path(FIELD).path(limit.key()).asLong(limit.defaultValue());
    }
}
