package dev.stillframe.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.management.OperatingSystemMXBean;
import dev.stillframe.cluster.Linux;
import dev.stillframe.server.lane.ThreadClock;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has Linux map the node's memory with huge pages, which ZGC can only do on a host that is set up for it. A process that is
 * killed keeps its sockets open until its memory is unmapped, and with small pages clients and peers would go on sending
 * to it for 70 ms for each gigabyte.
 */
final class HugePages {
    private static final Logger LOG = LoggerFactory.getLogger(HugePages.class);
    private static final Path SMAPS = Path.of("/proc/self/smaps");
    private static final int MADV_COLLAPSE = 25;
    private static final long PAGE_BYTES = 2 << 20;

    /** Each call interrupts every core, even if all its pages are huge already. */
    private static final long STEP_BYTES = 8 * PAGE_BYTES;

    /** A node with less heap is unmapped soon enough, and is spared the work. */
    private static final long LEAST_HEAP_BYTES = 128 << 20;

    private static final long PERIOD_NANOS = 10_000_000_000L;
    /** Of all that the node has used. A node that does little gains little from huge pages, and may wait for them. */
    private static final int MOST_CPU_PERCENT = 2;

    private static final int FIRST_PERIODS = 6;
    private static final int MOST_PERIODS = 64;

    /** A mapping that is anonymous or the heap's, and its figures in kilobytes. */
    private static final Pattern ENTRY = Pattern.compile(
            "^(?<start>\\p{XDigit}++)-(?<end>\\p{XDigit}++) rw\\S++ \\S++ \\S++ \\d++ *+(?:/memfd:java_heap[^\\n]*+)?\\n"
                    + ".*?^Rss: *(?<resident>\\d+).*?^AnonHugePages: *(?<huge>\\d+).*?^ShmemPmdMapped: *(?<shared>\\d+)",
            Pattern.MULTILINE | Pattern.DOTALL);

    /** POSIX's {@code madvise}. */
    public interface Advise {
        int call(long address, long bytes, int advice);
    }

    /** Addresses from {@code start} up to {@code end}. */
    record Mapping(long start, long end) {}

    private HugePages() {}

    static void start() {
        if (Linux.isHere()) {
            Thread.ofPlatform().name("huge-pages").daemon().start(HugePages::follow);
        }
    }

    /** The writable memory, in a process's {@code smaps}, that is mostly resident and has small pages to spare. */
    static List<Mapping> worthCollapsing(String smaps) {
        List<Mapping> found = new ArrayList<>();
        for (Matcher entry = ENTRY.matcher(smaps); entry.find(); ) {
            var mapping = new Mapping(
                    Math.ceilDiv(Long.parseLong(entry.group("start"), 16), PAGE_BYTES) * PAGE_BYTES,
                    Long.parseLong(entry.group("end"), 16) / PAGE_BYTES * PAGE_BYTES);
            long kilobytes = (mapping.end() - mapping.start()) >> 10;
            long huge = Long.parseLong(entry.group("huge")) + Long.parseLong(entry.group("shared"));
            if (huge < kilobytes && 3 * Long.parseLong(entry.group("resident")) >= 2 * kilobytes) {
                found.add(mapping);
            }
        }
        return found;
    }

    /** Looks whenever the heap has grown by a quarter past its largest, and otherwise less and less often. */
    private static void follow() {
        Advise advise = null;
        long largestBytes = 0;
        int pause = 1;
        for (int waited = 1; ; waited++) {
            LockSupport.parkNanos(PERIOD_NANOS);
            long heapBytes = Runtime.getRuntime().totalMemory();
            boolean grown = heapBytes > largestBytes + largestBytes / 4;
            if (heapBytes >= LEAST_HEAP_BYTES && (grown || waited >= pause)) {
                pause = grown ? FIRST_PERIODS : Math.min(2 * pause, MOST_PERIODS);
                largestBytes = grown ? heapBytes : Math.min(largestBytes, 2 * heapBytes);
                waited = 0;
                advise = advise == null ? link() : advise;
                for (Mapping mapping : worthCollapsing(smaps())) {
                    collapse(mapping, advise);
                }
            }
        }
    }

    /**
     * The kernel copies each page, and the node may have to wait for one, so this rests for as long as it works. The advice
     * changes no contents, so it does no harm if it fails, as before Linux 6.1, or if the mapping has changed meanwhile.
     */
    private static void collapse(Mapping mapping, Advise advise) {
        for (long at = mapping.start(); at < mapping.end(); at += STEP_BYTES) {
            while (hasSpentItsShare()) {
                LockSupport.parkNanos(PERIOD_NANOS / 5);
            }
            long began = System.nanoTime();
            advise.call(at, Math.min(STEP_BYTES, mapping.end() - at), MADV_COLLAPSE);
            LockSupport.parkNanos(System.nanoTime() - began);
        }
    }

    private static boolean hasSpentItsShare() {
        long processNanos = ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime();
        return 100 * ThreadClock.cpuNanos(Thread.currentThread()) > MOST_CPU_PERCENT * processNanos;
    }

    private static String smaps() {
        try {
            return Files.readString(SMAPS, StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            LOG.warn("cannot read {}", SMAPS, e);
            return "";
        }
    }

    private static Advise link() {
        return Linux.link("madvise", Advise.class, FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    }
}
