package dev.stillframe.server;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.Member;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.server.http.HttpListener;
import java.io.File;
import java.lang.management.ManagementFactory;

/** How a node divides what its machine, or its container, gives it. */
final class Machine {
    private static final long AMPLE_DESCRIPTORS = 4096;

    private Machine() {}

    /** A reader takes the cores that it is given, up to its share of its host's. If it also votes, it leaves one for that. */
    static int lanes(ClusterConfig config, Member self) {
        Topology topology = config.topology();
        int suited = 1;
        if (topology.isReader(self.node())) {
            long readersHere = config.members().stream()
                    .filter(member -> topology.isReader(member.node()) && self.sharesHostWith(member))
                    .count();
            int given = Runtime.getRuntime().availableProcessors();
            int cores = (int) Math.min(given, Math.ceilDiv(Math.max(given, hostCores()), readersHere));
            suited = topology.isVoter(self.node()) ? cores - 1 : cores;
        }
        // stillframe.lanes fixes the most lanes, which can leave cores to other programs or measure one lane alone.
        // It is unset because a node gathers its clients on as few lanes as their load needs, which saves as much
        // CPU. Set it if the cores that the JVM sees are not the node's to use. See "Few lanes, and fewer wake-ups"
        // in journal/lanes.md.
        String fixed = System.getProperty("stillframe.lanes");
        if (fixed != null && !fixed.matches("[1-9][0-9]{0,3}")) {
            throw new ClusterException("stillframe.lanes must be a whole number from 1 to 9999, not '" + fixed + "'");
        }
        return fixed == null ? Math.max(1, suited) : Integer.parseInt(fixed);
    }

    static long processCpuNanos() {
        return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime();
    }

    /** Zero where the system does not say. */
    private static int hostCores() {
        String[] cores = new File("/sys/devices/system/cpu").list((_, name) -> name.matches("cpu\\d+"));
        return cores == null ? 0 : cores.length;
    }

    /** Files and links must never go without. They keep half of a small allowance, and a quarter of a large one. */
    static long descriptorsForClients() {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long free = system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount();
        long kept = Math.max(free / 4, Math.min(free / 2, AMPLE_DESCRIPTORS));
        return Math.max(1, free - kept - HttpListener.MOST_EXTRA_CONNECTIONS);
    }
}
