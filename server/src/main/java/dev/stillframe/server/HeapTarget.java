package dev.stillframe.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.stillframe.server.routes.ProcessUsage;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;

/**
 * Keeps the heap in proportion to what is live in it. ZGC would fill all that it may have before it collects, and a
 * node must be allowed enough for the largest state that its machine could hold. The target is soft: under pressure the
 * heap passes it, up to its limit.
 */
final class HeapTarget {
    /** For the garbage of calls, which dies young. */
    private static final long BYTES_PER_LANE = 128 << 20;

    /**
     * Recent snapshots outlive young collections, and each collection marks them all again. But a leader lets go of most of
     * those that it counts within a quarter of a second, so this much room for garbage keeps collections further apart.
     */
    private static final int ROOM_PER_SNAPSHOT_BYTE = 2;

    /**
     * How far the target may rise for each collection. The threads that run updates pay for the first touch of each page, and on a
     * virtual machine that can hold them to a third of a hot leader's pace. A rise of a gigabyte would stall its groups for seconds.
     */
    private static final long STEP_BYTES = 32 << 20;

    /** The same for each second, if that is more. A node that seldom collects allocates slowly, and can afford it. */
    private static final long CALM_STEP_BYTES = 16 << 20;

    /** ZGC collects when this part of the target is still free, so it never touches that. */
    private static final int UNUSED_PART = 20;

    private static final long LEAST_BYTES = 128 << 20;

    /** The heap is looked at once a second, and may grow meanwhile. */
    private static final long GROWTH_BYTES = 256 << 20;

    private final int lanes;
    private final long mostBytes = Runtime.getRuntime().maxMemory();

    /** Empty under another collector, and for a heap that is too small to have much to spare. */
    private final List<GarbageCollectorMXBean> majorCycles;

    private final List<GarbageCollectorMXBean> minorCycles = collectorsNamed("ZGC Minor Cycles");

    private long cycles = -1;
    private long collections;
    private long liveBytes;
    private long reachedBytes;
    private volatile long targetBytes = mostBytes;

    HeapTarget(int lanes) {
        this.lanes = lanes;
        this.majorCycles = 2 * leastBytes(0) >= mostBytes ? List.of() : collectorsNamed("ZGC Major Cycles");
    }

    /** Call this about once a second, away from the replica's thread. */
    void adjust(long snapshotBytes) {
        if (majorCycles.isEmpty()) {
            return;
        }
        if (majorCycles.getFirst().getCollectionCount() != cycles) {
            cycles = majorCycles.getFirst().getCollectionCount();
            liveBytes = ProcessUsage.bytesLeftIn("ZGC Old Generation");
        }
        long collected = cycles + minorCycles.getFirst().getCollectionCount();
        long touchedBytes = Runtime.getRuntime().totalMemory();
        long suited = Math.min(mostBytes, next(liveBytes, snapshotBytes, touchedBytes, collected - collections));
        collections = collected;
        if (suited != targetBytes) {
            targetBytes = suited;
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .setVMOption("SoftMaxHeapSize", Long.toString(targetBytes));
        }
    }

    /** The part of its limit that the heap will not need soon, in steps so large that it seldom changes. */
    long spareBytes() {
        long spare = mostBytes - Math.max(targetBytes, Runtime.getRuntime().totalMemory()) - GROWTH_BYTES;
        return Math.max(0, spare / GROWTH_BYTES * GROWTH_BYTES);
    }

    /**
     * The target a second later, after so many more collections. What is live gets its room at once. Garbage gets the pages that the
     * heap has already, and more step by step, but never much more than it has touched. Its room is in proportion to what is live,
     * since a whole collection's cost is.
     */
    long next(long liveBytes, long snapshotBytes, long touchedBytes, long newCollections) {
        long wantedBytes = leastBytes(liveBytes)
                + Math.min(liveBytes / 2, Math.max(2 * GROWTH_BYTES, liveBytes / 3))
                + ROOM_PER_SNAPSHOT_BYTE * snapshotBytes / GROWTH_BYTES * GROWTH_BYTES;
        long allowedBytes = Math.clamp(
                reachedBytes + Math.max(newCollections * STEP_BYTES, CALM_STEP_BYTES),
                touchedBytes,
                touchedBytes + touchedBytes / UNUSED_PART + GROWTH_BYTES);
        reachedBytes = Math.clamp(allowedBytes, leastBytes(liveBytes), wantedBytes);
        return reachedBytes;
    }

    private long leastBytes(long liveBytes) {
        return LEAST_BYTES + lanes * BYTES_PER_LANE + liveBytes;
    }

    private static List<GarbageCollectorMXBean> collectorsNamed(String name) {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> collector.getName().equals(name))
                .toList();
    }
}
