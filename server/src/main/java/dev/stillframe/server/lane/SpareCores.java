package dev.stillframe.server.lane;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Tells whether a third of the cores that this process may use have lately been idle. For one thread. */
final class SpareCores implements BooleanSupplier {
    private static final double SPARE = 1.0 / 3;

    /** Linux counts idle time in hundredths of a second. */
    private static final long TICK_NANOS = 10_000_000;

    private static final long SPAN_NANOS = 10 * TICK_NANOS;
    private static final String ALLOWED = "Cpus_allowed_list:";
    private static final int IDLE_FIELD = 4;
    private static final int IO_WAIT_FIELD = 5;

    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final BitSet allowed = allowedIn(linesOf("/proc/self/status"));
    private long sinceNanos = System.nanoTime();
    private long usedNanos = system.getProcessCpuTime();
    private long idleNanos = idleNanosIn(linesOf("/proc/stat"), allowed);
    private boolean spare;

    /** A container's quota may be less than the idle cores, and other programs may use what the quota leaves. */
    @Override
    public boolean getAsBoolean() {
        long spanNanos = System.nanoTime() - sinceNanos;
        if (spanNanos >= SPAN_NANOS) {
            long used = system.getProcessCpuTime();
            long idle = idleNanosIn(linesOf("/proc/stat"), allowed);
            long allNanos = spanNanos * Runtime.getRuntime().availableProcessors();
            long leftNanos = Math.min(allNanos - (used - usedNanos), idle == 0 ? allNanos : idle - idleNanos);
            spare = leftNanos >= SPARE * allNanos;
            sinceNanos += spanNanos;
            usedNanos = used;
            idleNanos = idle;
        }
        return spare;
    }

    static BitSet allowedIn(List<String> status) {
        var cores = new BitSet();
        for (String line : status) {
            if (line.startsWith(ALLOWED)) {
                for (String range : line.substring(ALLOWED.length()).strip().split(",", -1)) {
                    String[] ends = range.split("-", -1);
                    cores.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
                }
            }
        }
        return cores;
    }

    /** Zero where the system does not say. */
    static long idleNanosIn(List<String> stat, BitSet cores) {
        long ticks = 0;
        for (String line : stat) {
            String[] fields = line.startsWith("cpu") && !line.startsWith("cpu ") ? line.split(" ", -1) : null;
            if (fields != null && cores.get(Integer.parseInt(fields[0].substring("cpu".length())))) {
                ticks += Long.parseLong(fields[IDLE_FIELD]) + Long.parseLong(fields[IO_WAIT_FIELD]);
            }
        }
        return ticks * TICK_NANOS;
    }

    private static List<String> linesOf(String file) {
        try {
            return Files.readAllLines(Path.of(file));
        } catch (IOException _) {
            return List.of();
        }
    }
}
