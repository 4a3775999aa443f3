package dev.stillframe.bench.run;

import dev.stillframe.bench.load.Share;
import dev.stillframe.bench.market.Layout;
import dev.stillframe.bench.market.Service;
import dev.stillframe.bench.market.Shard;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.core.base.cluster.Topology;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What a generator asks of which nodes.
 *
 * @param spared services whose first shard's group takes no requests, as behind a balancer that leaves it out
 * @param logsAfter whether the logs are copied after the load, and not during it
 * @param anyNode whether all nodes take requests alike, and not the readers first
 */
public record Footprint(Set<Service> spared, boolean logsAfter, boolean anyNode) {
    public static final Footprint USUAL = new Footprint(Set.of(), false, false);

    private static final int MOST_NODES_FOR_ALL = 128;

    /** Shares overlap, so that the load of a dead node spreads widely. */
    private static final int GENERATORS_PER_NODE = 4;

    /** On a large cluster each node but the readers hears from a few generators only, which keeps connections few and warm. */
    List<Integer> nodes(Topology topology, Layout layout, Share generator) {
        Set<Integer> sparedGroups = spared.stream()
                .map(service -> layout.groupOf(new Shard(service, 0)))
                .collect(Collectors.toSet());
        List<Integer> all = topology.processes().stream()
                .filter(node -> Collections.disjoint(sparedGroups, topology.groupsOn(node)))
                .toList();
        if (all.isEmpty()) {
            throw new ClusterException("every node holds a group that is spared, so none is left to take requests");
        }
        if (all.size() <= Math.max(MOST_NODES_FOR_ALL, generator.of())) {
            return all;
        }
        return IntStream.range(0, all.size())
                .filter(place -> (!anyNode && topology.isReader(all.get(place)))
                        || Math.floorMod(place - generator.index(), generator.of()) < GENERATORS_PER_NODE)
                .mapToObj(all::get)
                .toList();
    }
}
