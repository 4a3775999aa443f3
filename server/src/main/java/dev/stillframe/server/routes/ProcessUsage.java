package dev.stillframe.server.routes;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the whole process has used since its start.
 *
 * @param rssPeakBytes 0 on a system without /proc
 * @param heapLiveBytes in use when the last collection of the whole heap ended, or 0 before the first, and under another collector than ZGC
 * @param diskBytes the files in the node's data folder
 * @param gcPauseMs the sum of the collector's pauses
 */
public record ProcessUsage(
        long cpuMicros,
        long rssBytes,
        long rssPeakBytes,
        long heapUsedBytes,
        long heapLiveBytes,
        long diskBytes,
        long openDescriptors,
        long gcPauseMs) {
    static ProcessUsage measure(Path data) throws IOException {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long gcPauseMs = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> !collector.getName().endsWith("Cycles")) // Those are concurrent work, not pauses.
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
        Path file = Path.of("/proc/self/status");
        List<String> status = Files.exists(file) ? Files.readAllLines(file) : List.of();
        return new ProcessUsage(
                system.getProcessCpuTime() / 1000,
                bytesOf("VmRSS:", status),
                bytesOf("VmHWM:", status),
                Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory(),
                liveHeapBytes(),
                bytesIn(data.toFile()),
                system.getOpenFileDescriptorCount(),
                gcPauseMs);
    }

    /** A minor collection leaves the old generation's garbage, so only ZGC's major ones count. */
    public static long liveHeapBytes() {
        return bytesLeftIn("ZGC");
    }

    /** What the last major collection left in the pools whose names begin so. The young one has what was allocated meanwhile. */
    public static long bytesLeftIn(String pools) {
        return ManagementFactory.getPlatformMXBeans(com.sun.management.GarbageCollectorMXBean.class).stream()
                .filter(collector -> collector.getName().equals("ZGC Major Cycles"))
                .flatMap(collector -> Stream.ofNullable(collector.getLastGcInfo()))
                .flatMap(last -> last.getMemoryUsageAfterGc().entrySet().stream())
                .filter(pool -> pool.getKey().startsWith(pools))
                .mapToLong(pool -> pool.getValue().getUsed())
                .sum();
    }

    /** A file that is deleted meanwhile has the length 0. */
    private static long bytesIn(File file) {
        File[] inside = file.listFiles();
        return inside == null
                ? file.length()
                : Stream.of(inside).mapToLong(ProcessUsage::bytesIn).sum();
    }

    private static long bytesOf(String field, List<String> status) {
        return status.stream()
                .filter(line -> line.startsWith(field))
                .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("[^0-9]", "")))
                .sum();
    }
}
