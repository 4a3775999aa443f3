package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Topology;
import java.util.List;

/** How large a node's store of rows may grow, unless the operator says. The store lies outside the heap. */
public final class StoreSize {
    /** What a JVM takes beside its heap: code, stacks, the collector's tables and the sockets' buffers. */
    private static final long JVM_BYTES = 160 << 20;

    /** The kernel needs the rest, not least to cache the log's writes. */
    private static final int USABLE_PERCENT = 88;

    private static final long LEAST_BYTES = 16 << 20;

    private StoreSize() {}

    /**
     * The readers on a host share the memory that its nodes' heaps leave. Other nodes serve reads only while no reader
     * does, and get little. Nodes on one host are taken to have one size of heap.
     */
    public static long usualBytes(ClusterConfig config, Member self, long heapBytes, long machineBytes) {
        Topology topology = config.topology();
        List<Member> here =
                config.processes().stream().filter(self::sharesHostWith).toList();
        long spare = machineBytes / 100 * USABLE_PERCENT - here.size() * (heapBytes + JVM_BYTES);
        long readers = here.stream().filter(member -> serves(topology, member)).count();
        long others = here.size() - readers;
        long small = Math.min(heapBytes / 4, spare / (readers == 0 ? 1 : 8) / Math.max(1, others));
        return Math.max(LEAST_BYTES, serves(topology, self) ? (spare - others * small) / readers : small);
    }

    /** The memory that a node with this heap needs, with the smallest store. */
    public static long leastMachineBytes(long heapBytes) {
        return heapBytes + JVM_BYTES + LEAST_BYTES;
    }

    private static boolean serves(Topology topology, Member member) {
        return topology.readers().isEmpty() || topology.isReader(member.node());
    }
}
