package dev.stillframe.server;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.stillframe.core.cluster.Settings;
import dev.stillframe.server.http.HttpListener;
import java.lang.management.ManagementFactory;

/** How a node divides what its machine, or its container, gives it. */
final class Machine {
    private Machine() {}

    /** A reader that also votes leaves a core for that, if it has more than one. */
    static int lanes(Settings settings) {
        int cores = Runtime.getRuntime().availableProcessors();
        int suited = !settings.isReader() ? 1 : settings.hasGroup() ? cores - 1 : cores;
        return Math.max(1, Integer.getInteger("stillframe.lanes", suited));
    }

    /** At most half of what is left, so that files and links never go without. */
    static long descriptorsForClients() {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long free = system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount();
        return Math.max(1, free / 2 - HttpListener.MOST_EXTRA_CONNECTIONS);
    }
}
