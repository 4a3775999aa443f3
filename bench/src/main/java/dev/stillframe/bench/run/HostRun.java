package dev.stillframe.bench.run;

import dev.stillframe.bench.fault.Schedule;
import dev.stillframe.bench.fault.Strike;
import dev.stillframe.bench.fault.Striker;
import dev.stillframe.bench.market.Layout;
import dev.stillframe.bench.workload.Workload;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.cluster.Member;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/**
 * Runs one host's nodes, and strikes them on a workload's schedule. It takes no commands: every host works out the same
 * victims from the start time and the nodes' status, and sees to those that are its own.
 *
 * @param heapMb each node's, or 0 to go by the workload's data
 */
public record HostRun(ClusterFolder folder, String host, int spread, int heapMb, PrintWriter progress) {

    /** Serves until it is interrupted, or until a node exits by itself. */
    public void run(Workload workload, Instant start, Path record) {
        Set<Integer> nodes = folder.config().processes().stream()
                .filter(member -> member.host().equals(host))
                .map(Member::node)
                .collect(Collectors.toSet());
        if (nodes.isEmpty()) {
            throw new ClusterException("the cluster file has no node on '" + host + "'. Its first host is "
                    + folder.config().member(0).host());
        }
        if (start.plusSeconds(workload.warmupS()).isBefore(Instant.now())) {
            throw new ClusterException("the run was to start at " + start + ", which has passed");
        }
        var topology = folder.config().topology();
        int heap = heapMb > 0 || nodes.size() == 1 ? heapMb : LocalRun.heapMb(workload, 0, topology, spread);
        try (var cluster = new LocalCluster(folder, new LocalCluster.Options(heap, true))) {
            nodes.forEach(cluster::start);
            progress.printf("started %d nodes; the run starts at %s%n", nodes.size(), start);
            var striker = new Striker(cluster.admin(), folder.config(), cluster, nodes);
            Instant origin = start.plusSeconds(workload.warmupS());
            Strike.write(
                    record,
                    Schedule.play(workload, origin, new Layout(topology.foundingGroups(), spread), striker, progress));
            progress.println("the faults are over, and recorded in " + record + "; serving until interrupted");
            while (!Thread.currentThread().isInterrupted()) {
                cluster.requireNoUnplannedExit();
                LockSupport.parkNanos(1_000_000_000L);
            }
        }
    }
}
