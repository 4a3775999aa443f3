package dev.stillframe.bench.report;

import dev.stillframe.bench.watch.Resource;
import dev.stillframe.bench.watch.Usage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * What the nodes held as the run went on.
 *
 * @param neverStruck for the nodes that no fault struck, whose processes lived throughout
 */
public record Resources(int periodS, Map<String, Trend> neverStruck, Map<String, Held> nodes) {
    private static final int QUARTERS = 4;

    /** One node's most in each period. */
    public record Held(long strikes, Map<String, long[]> most) {}

    /**
     * One resource.
     *
     * @param quarters the mean over the nodes of each one's most in each quarter of the run
     * @param steepest the node that rose most from the third quarter to the last, when every window has long been full
     */
    public record Trend(int nodes, List<Long> quarters, String steepest, List<Long> steepestQuarters) {}

    static Resources of(Results results) {
        Map<String, Held> nodes = new TreeMap<>();
        List<Usage> unstruck = new ArrayList<>();
        for (Usage node : results.nodes()) {
            long strikes = results.strikes().stream()
                    .filter(strike -> !strike.spared() && strike.node().equals(node.process()))
                    .count();
            Map<String, long[]> most = new TreeMap<>();
            node.held().forEach((resource, amounts) -> most.put(resource.label(), amounts));
            nodes.put(node.id(), new Held(strikes, most));
            if (strikes == 0 && !most.isEmpty()) {
                unstruck.add(node);
            }
        }
        Map<String, Trend> trends = new TreeMap<>();
        for (Resource resource : Resource.values()) {
            List<Usage> holders = unstruck.stream()
                    .filter(node -> node.held().containsKey(resource))
                    .toList();
            if (!holders.isEmpty()) {
                trends.put(resource.label(), trend(holders, resource));
            }
        }
        return new Resources(Usage.periodS(results.setup().workload().seconds()), trends, nodes);
    }

    private static Trend trend(List<Usage> nodes, Resource resource) {
        Usage steepest = Collections.max(
                nodes,
                Comparator.comparingLong(
                        node -> most(node, resource, QUARTERS - 1) - most(node, resource, QUARTERS - 2)));
        return new Trend(nodes.size(), quarters(nodes, resource), steepest.id(), quarters(List.of(steepest), resource));
    }

    private static List<Long> quarters(List<Usage> nodes, Resource resource) {
        return IntStream.range(0, QUARTERS)
                .mapToObj(quarter -> nodes.stream()
                                .mapToLong(node -> most(node, resource, quarter))
                                .sum()
                        / nodes.size())
                .toList();
    }

    private static long most(Usage node, Resource resource, int quarter) {
        long[] periods = node.held().getOrDefault(resource, new long[0]);
        return Arrays.stream(periods, quarter * periods.length / QUARTERS, (quarter + 1) * periods.length / QUARTERS)
                .reduce(0, Math::max);
    }
}
