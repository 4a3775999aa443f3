package dev.stillframe.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.stillframe.server.routes.ProcessUsage;
import java.lang.management.ManagementFactory;

/**
 * Keeps the heap in proportion to what is live in it. ZGC would fill all that it may have before it collects, and a
 * node must be allowed enough for the largest state that its machine could hold. The target is soft: under pressure the
 * heap passes it, up to its limit.
 */
final class HeapTarget implements Runnable {
    /** For the garbage of calls, which dies young. */
    private static final long BYTES_PER_LANE = 192 << 20;

    private static final long LEAST_BYTES = 128 << 20;

    private final int lanes;
    private final long mostBytes = Runtime.getRuntime().maxMemory();
    private long targetBytes = mostBytes;

    HeapTarget(int lanes) {
        this.lanes = lanes;
    }

    static long suitedBytes(long liveBytes, int lanes) {
        return LEAST_BYTES + lanes * BYTES_PER_LANE + liveBytes / 2 * 3;
    }

    /** Call this about once a second, away from the replica's thread. */
    @Override
    public void run() {
        if (suitedBytes(0, lanes) >= mostBytes / 2) {
            return;
        }
        long suited = Math.min(mostBytes, suitedBytes(ProcessUsage.liveHeapBytes(), lanes));
        if (suited != targetBytes) {
            targetBytes = suited;
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .setVMOption("SoftMaxHeapSize", Long.toString(suited));
        }
    }
}
