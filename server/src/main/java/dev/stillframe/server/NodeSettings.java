package dev.stillframe.server;

import com.sun.management.OperatingSystemMXBean;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.cluster.StoreSize;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.Settings;
import java.lang.management.ManagementFactory;

/** Works out a node's settings from its folder, its command line and its machine. */
final class NodeSettings {
    private NodeSettings() {}

    static Settings of(NodeFolder folder, ClusterConfig config, NodeOptions options) {
        long heapBytes = Runtime.getRuntime().maxMemory();
        // In a container, this is the container's limit.
        long machineBytes = ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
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
     * Whether the store may also use what the node's heap does not. Its size then includes the whole heap's, and the node
     * must keep it smaller than that.
     */
    static boolean storeBorrows(ClusterConfig config, Member self, NodeOptions options) {
        return options.storeBytes() == 0 && config.topology().isReader(self.node());
    }
}
