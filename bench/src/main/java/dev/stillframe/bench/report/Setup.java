package dev.stillframe.bench.report;

import dev.stillframe.bench.workload.Workload;
import dev.stillframe.core.base.cluster.Topology;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * What all the generators of one run have in common.
 *
 * @param workload as it was played, after the scale and the overrides
 * @param overrides the options that changed what the file says
 * @param groups 0 for a system that is not a Stillframe cluster
 * @param sharedNodes 0 if each replica is a node
 */
public record Setup(
        String file,
        Workload workload,
        Map<String, Long> overrides,
        double rate,
        double scale,
        long dataSeed,
        String consistency,
        int groups,
        int replicas,
        int sharedNodes,
        List<String> readers,
        boolean anyNode,
        int spread,
        boolean tls,
        int generators,
        String start) {
    /** The names and groups of the nodes. */
    Topology topology() {
        return new Topology(groups, replicas).onSharedNodes(sharedNodes).withReadersApart((int)
                readers.stream().filter(id -> id.startsWith("reader-")).count());
    }

    /** When the warm-up ended, by the wall clock. */
    long originMs() {
        return Instant.parse(start).toEpochMilli() + workload.warmupS() * 1000L;
    }
}
