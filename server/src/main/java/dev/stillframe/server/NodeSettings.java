package dev.stillframe.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.cluster.StoreSize;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.MemoryLedger;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.sandbox.Balance;
import dev.stillframe.core.sandbox.LargeRuns;
import java.lang.management.ManagementFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Works out a node's settings from its folder, its command line and its machine. */
final class NodeSettings {
    private static final Logger LOG = LoggerFactory.getLogger(NodeSettings.class);

    /** From this size on, the default heap leaves enough for the rest. A heap that does not is the operator's own choice. */
    private static final long LEAST_MACHINE_BYTES = 448 << 20;

    private static final long LEAST_REPLICA_HEAP_BYTES = 96 << 20;

    /** Below this, ZGC takes more for a log's entry than a node counts, so the launcher chooses another collector. */
    private static final long LEAST_ZGC_HEAP_BYTES = 128 << 20;

    /** Even a small budget has room for this on each of a replica's four threads. */
    private static final long SMALL_RUN_BYTES = 2 << 20;

    private NodeSettings() {}

    static Settings of(NodeFolder folder, ClusterConfig config, NodeOptions options) {
        long heapBytes = Runtime.getRuntime().maxMemory();
        // In a container, this is the container's limit.
        long machineBytes = ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
        checkThatItFits(heapBytes, machineBytes);
        if (!config.topology().isNonVoting(folder.member().node())) {
            requireLeastHeap();
        }
        return new Settings(
                config.topology(),
                folder.member().node(),
                config.limits().within(heapBytes),
                folder.clusterSecret(),
                folder.signingKey(),
                Memory.sharedPartOf(heapBytes),
                options.storeBytes() > 0
                        ? options.storeBytes()
                        : StoreSize.usualBytes(config, folder.member(), heapBytes, machineBytes)
                                + (storeBorrows(config, folder.member(), options) ? heapBytes : 0));
    }

    /**
     * One seat's part of a process's memory. A shared node keeps a quarter of its heap for its clients' calls, or half if it is a
     * reader, and its replicas have equal budgets of the rest. Their stores serve only their updates' reads, while no reader does.
     *
     * @param borrowableBytes how much of the whole store's size the heap may take back, which all comes from the node's own store
     */
    static Settings partOf(Settings whole, long borrowableBytes, int seat, Topology topology) {
        if (!topology.isShared(whole.self())
                || (whole.isReader() && topology.heldBy(whole.self()).isEmpty() && seat == whole.self())) {
            return whole;
        }
        int replicas = topology.heldBy(whole.self()).size();
        long ownHeapBytes = whole.heapBytes() / (whole.isReader() ? 2 : 4);
        long replicasStoreBytes = (whole.storeBytes() - borrowableBytes) / (whole.isReader() ? 16 : 2);
        boolean own = seat == whole.self();
        long heapBytes = own ? ownHeapBytes : MemoryLedger.budgetBytes(whole.heapBytes() - ownHeapBytes, replicas);
        return new Settings(
                topology,
                seat,
                // What one call may allocate decides its outcome, so it must not depend on how many neighbours it has.
                whole.limits()
                        .within(heapBytes)
                        .with(Limit.ALLOCATION_BYTES, whole.limits().get(Limit.ALLOCATION_BYTES)),
                whole.foundingSecret(),
                whole.signingKey(),
                heapBytes,
                own ? whole.storeBytes() - replicasStoreBytes : MemoryLedger.budgetBytes(replicasStoreBytes, replicas));
    }

    /**
     * For the threads of a shared node's replicas, each of which may be in a run that allocates all that one call may. Together the
     * large runs get the quarter of the heap that one run gets on a separate node.
     */
    static LargeRuns largeRunsOf(Settings whole) {
        if (!whole.topology().isShared(whole.self())) {
            return LargeRuns.UNBOUNDED;
        }
        long mostBytes = Math.max(whole.limits().get(Limit.ALLOCATION_BYTES), Balance.LEAST_BUILT_BYTES);
        return new LargeRuns(SMALL_RUN_BYTES, Math.clamp(whole.heapBytes() / 4 / mostBytes, 1, Integer.MAX_VALUE));
    }

    /** A replica cannot refuse what its group commits. This goes by the flag, of which some collectors report only a part as usable. */
    private static void requireLeastHeap() {
        var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        long heapBytes = Long.parseLong(jvm.getVMOption("MaxHeapSize").getValue());
        long leastBytes = Boolean.parseBoolean(jvm.getVMOption("UseZGC").getValue())
                ? LEAST_ZGC_HEAP_BYTES
                : LEAST_REPLICA_HEAP_BYTES;
        if (heapBytes < leastBytes) {
            throw new ClusterException(
                    "a node with a replica needs a heap of at least %1$d MiB, and this one has %2$d MiB. Set STILLFRAME_JAVA_OPTS=-Xmx%1$dm, or more"
                            .formatted(leastBytes >> 20, heapBytes >> 20));
        }
    }

    /** Otherwise the kernel would end the node at some later time, under load and with no word of why. */
    private static void checkThatItFits(long heapBytes, long machineBytes) {
        long neededBytes = StoreSize.leastMachineBytes(heapBytes);
        if (neededBytes <= machineBytes) {
            return;
        }
        String problem =
                "with a heap of %d MiB, a node needs %d MiB of memory, and this machine or container has %d MiB"
                        .formatted(heapBytes >> 20, neededBytes >> 20, machineBytes >> 20);
        if (machineBytes < LEAST_MACHINE_BYTES) {
            throw new ClusterException(problem + ". Give it 512 MiB or more");
        }
        LOG.warn("{}. Lower -Xmx, or the kernel may end the node as its heap fills", problem);
    }

    /**
     * Whether the store may also use what the node's heap does not. Its size then includes the whole heap's, and the node
     * must keep it smaller than that.
     */
    static boolean storeBorrows(ClusterConfig config, Member self, NodeOptions options) {
        return options.storeBytes() == 0 && config.topology().isReader(self.node());
    }
}
