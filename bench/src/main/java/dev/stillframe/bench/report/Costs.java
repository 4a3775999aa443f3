package dev.stillframe.bench.report;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.stillframe.bench.watch.Usage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the servers spent after the warm-up.
 *
 * @param messagesPerPage batches that nodes sent each other, for whatever reason
 * @param reusedShare the share of the rows that sub-reads asked for which came from a cache or another call
 * @param peakMemoryBytes the sum of each process's peak
 */
public record Costs(
        double messagesPerPage,
        double bytesSentPerPage,
        double reusedShare,
        long peakMemoryBytes,
        Map<String, Long> counters,
        Map<String, Group> groups) {

    /** One group's part. Its peak memory is that of its largest process. */
    public record Group(double cpuCores, double busiestNodeCores, long peakMemoryBytes, Map<String, Long> counters) {}

    static Costs of(Results results, Figures all) {
        int seconds = all.seconds();
        double pages = results.coversRun() ? all.pagesPerS() * seconds : Double.NaN;
        Map<String, Group> groups = new LinkedHashMap<>();
        results.nodes().stream()
                .collect(groupingBy(Usage::group, LinkedHashMap::new, toList()))
                .forEach((name, nodes) -> groups.put(name, group(nodes, seconds)));
        Map<String, Long> counters = counters(results.nodes());
        return new Costs(
                counter(counters, "batches_sent") / pages,
                counter(counters, "bytes_sent") / pages,
                counter(counters, "rows_reused") / counter(counters, "rows_read"),
                results.nodes().stream().mapToLong(Usage::peakMemoryBytes).sum(),
                counters,
                groups);
    }

    private static Group group(List<Usage> nodes, int seconds) {
        return new Group(
                Usage.cpuSeconds(nodes, 0, seconds) / seconds,
                nodes.stream()
                        .mapToDouble(node -> Usage.cpuSeconds(List.of(node), 0, seconds) / seconds)
                        .reduce(0, Math::max),
                nodes.stream().mapToLong(Usage::peakMemoryBytes).reduce(0, Math::max),
                counters(nodes));
    }

    private static Map<String, Long> counters(List<Usage> nodes) {
        Map<String, Long> sums = new TreeMap<>();
        nodes.forEach(node -> node.counters().forEach((name, rise) -> sums.merge(name, rise, Long::sum)));
        return sums;
    }

    private static double counter(Map<String, Long> counters, String name) {
        Long value = counters.get(name);
        return value == null ? Double.NaN : value.doubleValue();
    }
}
