package dev.stillframe.cluster;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The faults that one node suffers on purpose. It takes them only if it was started with {@code --allow-faults}.
 *
 * @param delayMs how long to hold back batches from each of these peers
 * @param drop the peers whose batches are lost, both ways
 * @param wallClockMs how far its wall clock is ahead, or behind if this is negative
 */
public record Faults(Map<String, Integer> delayMs, List<String> drop, DiskFaults disk, long wallClockMs) {
    public static final Faults NONE = new Faults(Map.of(), List.of(), DiskFaults.NONE, 0);

    private static final int MAX_DELAY_MS = 600_000;
    private static final long MAX_CLOCK_ERROR_MS = 86_400_000;

    /**
     * What is wrong with the disk.
     *
     * @param full whether writes fail
     */
    public record DiskFaults(int slowSyncMs, boolean full, boolean failSync) {
        public static final DiskFaults NONE = new DiskFaults(0, false, false);
    }

    public static Faults delay(Map<String, Integer> delayMs) {
        return new Faults(delayMs, List.of(), DiskFaults.NONE, 0);
    }

    public static Faults dropping(List<String> peers) {
        return new Faults(Map.of(), peers, DiskFaults.NONE, 0);
    }

    public static Faults of(DiskFaults disk) {
        return new Faults(Map.of(), List.of(), disk, 0);
    }

    public static Faults ofWallClock(long errorMs) {
        return new Faults(Map.of(), List.of(), DiskFaults.NONE, errorMs);
    }

    public static Faults parse(byte[] json) throws IOException {
        try (JsonParser parser = new JsonFactory().createParser(json)) {
            Fields body = Fields.read(parser);
            Fields delays = body.table("delay_ms");
            var delayMs = new LinkedHashMap<String, Integer>();
            delays.keys().forEach(peer -> delayMs.put(peer, (int) delays.number(peer, 0, MAX_DELAY_MS)));
            Fields disk = body.table("disk");
            int slowSyncMs = disk.has("slow_sync_ms") ? (int) disk.number("slow_sync_ms", 0, MAX_DELAY_MS) : 0;
            var faults = new Faults(
                    delayMs,
                    body.texts("drop"),
                    new DiskFaults(slowSyncMs, disk.flag("full"), disk.flag("fail_sync")),
                    body.has("wall_clock_ms")
                            ? body.number("wall_clock_ms", -MAX_CLOCK_ERROR_MS, MAX_CLOCK_ERROR_MS)
                            : 0);
            disk.done();
            body.done();
            return faults;
        }
    }
}
