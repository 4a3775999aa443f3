package dev.stillframe.bench.run;

import dev.stillframe.bench.fault.Striker;
import dev.stillframe.bench.report.Hardware;
import dev.stillframe.bench.report.Results;
import dev.stillframe.bench.workload.Phase;
import dev.stillframe.bench.workload.Workload;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.core.base.cluster.Topology;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;

/**
 * The benchmark on a cluster of its own, on this machine and in a temporary folder.
 *
 * @param options the nodes'. A heap of 0 goes by the workload
 * @param keep whether to leave the folder, with the nodes' logs
 */
public record LocalRun(
        ClusterPlan plan,
        int spread,
        LocalCluster.Options options,
        boolean keep,
        Footprint footprint,
        PrintWriter progress) {
    private static final int IDLE_HEAP_MB = 256;

    /** A product's rows in all services, with the room that the limits keep free beside the state. */
    private static final double HEAP_BYTES_PER_PRODUCT = 1_100;

    /** Idempotency keys get a tenth of the heap, and the busiest group takes about a third of the updates. */
    private static final double HEAP_BYTES_PER_UPDATE = 400;

    private static final int KEY_SECONDS = 600;

    /** Room for a connection for each page of the last quarter of a second. */
    private static final double READER_HEAP_MB_PER_PAGE = 1.0 / 32;
    /** Room for all that a generator opens. */
    private static final long MOST_READER_HEAP_MB = 1_100;

    public Results run(Job job) {
        return run(job, Companion.NONE);
    }

    public Results run(Job job, Companion companion) {
        Path path = temporaryFolder();
        Topology topology = plan.topology();
        ClusterFolder folder = plan.withFirstPort(FreePorts.find(plan.ports())).create(path);
        int heap = options.heapMegabytes() > 0
                ? options.heapMegabytes()
                : heapMb(job.workload(), job.rate(), topology, spread);
        var own = new LocalCluster.Options(
                heap,
                !job.workload().faults().isEmpty(),
                options.jvmFlags(),
                options.storeMegabytes(),
                options.linkDelayMicros());
        int readerHeap = options.heapMegabytes() > 0 ? heap : Math.max(heap, readerHeapMb(job, topology));
        var cluster = new LocalCluster(folder, own, companion.readerOptions(own.withHeapMegabytes(readerHeap)));
        Thread onInterrupt = new Thread(() -> dismantle(cluster));
        Runtime.getRuntime().addShutdownHook(onInterrupt);
        try {
            progress.printf(
                    "starting %d groups of %d and %d readers, with %,d MB of heap each, as %d nodes in %s%n",
                    topology.groupCount(),
                    topology.replicas(),
                    folder.config().topology().readers().size(),
                    heap,
                    folder.config().processes().size(),
                    path);
            cluster.startAll();
            return new ClusterRun(folder, cluster.admin(), OptionalInt.of(spread), false, footprint, progress)
                    .run(job, Striker.ofAll(cluster.admin(), folder.config(), cluster), companion)
                    .withProblems(cluster.unplannedExits());
        } catch (RuntimeException e) {
            cluster.unplannedExits().forEach(progress::println);
            throw e;
        } finally {
            dismantle(cluster);
        }
    }

    static int heapMb(Workload workload, double rate, Topology topology, int spread) {
        double state =
                workload.data().products() * HEAP_BYTES_PER_PRODUCT / Math.min(topology.groupCount(), 12 * spread);
        double updatesPerS =
                rate * workload.phases().stream().mapToDouble(Phase::updates).reduce(0, Math::max);
        double keys =
                updatesPerS * Math.min(KEY_SECONDS, workload.warmupS() + workload.seconds()) * HEAP_BYTES_PER_UPDATE;
        return IDLE_HEAP_MB + (int) (Math.max(state, keys) / (1 << 20));
    }

    /** A node's heap bounds its connections. A reader sizes its store as if every node had its heap, so that must stay small beside the machine. */
    private static int readerHeapMb(Job job, Topology topology) {
        double pagesPerS = job.rate()
                * job.workload().phases().stream().mapToDouble(Phase::pages).reduce(0, Math::max);
        long machineMb = Hardware.here().memoryBytes() >> 20;
        return (int) Math.min(
                Math.min(MOST_READER_HEAP_MB, (long) (pagesPerS * READER_HEAP_MB_PER_PAGE)),
                machineMb / 8 / topology.processes().size());
    }

    private static Path temporaryFolder() {
        try {
            return Files.createTempDirectory("stillframe-bench-");
        } catch (IOException e) {
            throw ClusterException.of("cannot make a temporary folder", e);
        }
    }

    private synchronized void dismantle(LocalCluster cluster) {
        cluster.close();
        if (!keep && Files.exists(cluster.folder().path())) {
            cluster.folder().delete();
        }
    }
}
