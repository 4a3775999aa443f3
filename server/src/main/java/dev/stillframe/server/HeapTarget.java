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
     * Recent snapshots outlive young collections, and each collection marks them all again. This much room for garbage makes
     * those about as far apart as a snapshot lasts.
     */
    private static final int ROOM_PER_SNAPSHOT_BYTE = 10;

    /**
     * How much of that room is added each second. The threads that run updates pay for the first touch of each page, and that
     * would double a hot leader's work for as long as all of its garbage went to new ones.
     */
    private static final long ROOM_STEP_BYTES = 128 << 20;

    private static final long LEAST_BYTES = 128 << 20;

    /** The heap is looked at once a second, and may grow meanwhile. */
    private static final long GROWTH_BYTES = 256 << 20;

    private final int lanes;
    private final long mostBytes = Runtime.getRuntime().maxMemory();

    /** Empty under another collector, and for a heap that is too small to have much to spare. */
    private final List<GarbageCollectorMXBean> majorCycles;

    private long cycles = -1;
    private long liveBytes;
    private long roomBytes;
    private volatile long targetBytes = mostBytes;

    HeapTarget(int lanes) {
        this.lanes = lanes;
        this.majorCycles = 2 * suitedBytes(0) >= mostBytes
                ? List.of()
                : ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .filter(collector -> collector.getName().equals("ZGC Major Cycles"))
                        .toList();
    }

    /** Call this about once a second, away from the replica's thread. */
    void adjust(long snapshotBytes) {
        if (majorCycles.isEmpty()) {
            return;
        }
        if (majorCycles.getFirst().getCollectionCount() != cycles) {
            cycles = majorCycles.getFirst().getCollectionCount();
            liveBytes = ProcessUsage.liveHeapBytes();
        }
        long wantedBytes = ROOM_PER_SNAPSHOT_BYTE * snapshotBytes / GROWTH_BYTES * GROWTH_BYTES;
        roomBytes = Math.min(wantedBytes, roomBytes + ROOM_STEP_BYTES);
        long suited = Math.min(mostBytes, suitedBytes(liveBytes) + roomBytes);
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

    private long suitedBytes(long liveBytes) {
        return LEAST_BYTES + lanes * BYTES_PER_LANE + liveBytes / 2 * 3;
    }
}
