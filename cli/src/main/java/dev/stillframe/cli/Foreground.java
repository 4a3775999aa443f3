package dev.stillframe.cli;

import com.sun.management.OperatingSystemMXBean;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.StaleFile;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;

/** A local cluster that lives as long as the command that started it. */
final class Foreground {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private Foreground() {}

    static int heapShareMegabytes(ClusterFolder folder) {
        long memory = ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
        return Math.clamp((memory >> 20) / 2 / folder.config().members().size(), 192, 4_096);
    }

    /** On Ctrl-C or SIGTERM the nodes are gone before the command is, so that it can be run again at once. */
    static LocalCluster start(ClusterFolder folder, LocalCluster.Options options, Runnable afterwards) {
        var cluster = new LocalCluster(folder, options);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            cluster.close();
            afterwards.run();
        }));
        return Progress.during("starting " + folder.config().processes().size() + " nodes", cluster::startAll);
    }

    /**
     * Starts the nodes that commands add. Reports those that exit, and leaves them down: killing one is a way to try the
     * cluster out.
     */
    static void watch(LocalCluster cluster) throws InterruptedException {
        var reported = new HashSet<Integer>();
        while (!reported.containsAll(cluster.folder().config().topology().processes())) {
            Thread.sleep(POLL_INTERVAL);
            if (!reported.isEmpty()
                    && !cluster.folder().config().topology().spares().isEmpty()) {
                // The next start must not need a node whose place a spare has taken.
                var _ = StaleFile.mend(cluster.folder());
            }
            follow(cluster).forEach(added -> reported.remove(added.node()));
            for (Member member : cluster.folder().config().processes()) {
                if (cluster.exitedUnplanned(member.node()) && reported.add(member.node())) {
                    System.err.printf(
                            "%s has exited; see %s. To bring it back: stillframe node %s%n",
                            member.id(),
                            cluster.logFile(member.node()),
                            cluster.folder().node(member.node()).path());
                }
            }
        }
        throw new ClusterException("every node has exited");
    }

    private static List<Member> follow(LocalCluster cluster) {
        try {
            return cluster.follow();
        } catch (ClusterException _) {
            return List.of(); // Someone is editing the file, and the nodes' logs say what is wrong with it.
        }
    }
}
