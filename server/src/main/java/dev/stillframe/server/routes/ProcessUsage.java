package dev.stillframe.server.routes;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
                bytesIn(data),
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

    /** A file that is deleted meanwhile counts for nothing. */
    private static long bytesIn(Path folder) throws IOException {
        var sizes = new SimpleFileVisitor<Path>() {
            long bytes;

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes found) {
                bytes += found.size();
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException e) {
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult postVisitDirectory(Path listed, @Nullable IOException e) {
                return FileVisitResult.CONTINUE;
            }
        };
        Files.walkFileTree(folder, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, sizes);
        return sizes.bytes;
    }

    private static long bytesOf(String field, List<String> status) {
        return status.stream()
                .filter(line -> line.startsWith(field))
                .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("[^0-9]", "")))
                .sum();
    }
}
