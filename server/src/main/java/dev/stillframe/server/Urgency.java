package dev.stillframe.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.stillframe.cluster.Linux;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Has Linux run consensus and the feed before other threads. A block passes through them a dozen times, and on full cores each pass
 * would wait behind lanes and compilers, until frames went stale and leaders were voted out (journal/stalls.md).
 */
final class Urgency {
    private static final Set<String> THREADS = Set.of("node", "log");

    /**
     * Three times a usual thread's share. With more, a node that is cold and busy would starve its own compilers. It needs
     * {@code CAP_SYS_NICE} or {@code RLIMIT_NICE}.
     */
    private static final int NICE = -5;

    /** A node whose heap has never grown so far has little to do, and is spared the memory that linking takes. */
    private static final long LEAST_HEAP_BYTES = 128 << 20;

    private static final int LONGEST_PAUSE_S = 64;

    /** From Linux 6.12 on, a thread with a shorter slice takes a core as soon as it wakes. Any process may ask for that. */
    private static final long SLICE_NANOS = 500_000;

    /** By the processor's kind. Older C libraries have no function for it. */
    private static final Map<String, Long> SCHED_SETATTR = Map.of("amd64", 314L, "aarch64", 274L);

    // From struct sched_attr, whose zeroes ask for the usual policy.
    private static final int BYTES = 48;
    private static final int FLAGS_AT = 8;
    private static final int NICE_AT = 16;
    private static final int SLICE_AT = 24;

    /** The threads that these start do not inherit it. */
    private static final long RESET_ON_FORK = 1;

    // In a thread's stat, counted from the field after its name.
    private static final int NICE_FIELD = 16;
    private static final int POLICY_FIELD = 38;

    /** The C library's {@code syscall}. */
    public interface SystemCall {
        long call(long number, long thread, MemorySegment attributes, long flags);
    }

    private @Nullable SystemCall system;
    private long seconds;

    /** Call this about once a second, away from the replica's thread. It looks ever less often, for threads that have begun since. */
    void renew() {
        if (Runtime.getRuntime().totalMemory() >= LEAST_HEAP_BYTES
                && (Long.bitCount(++seconds) == 1 || seconds % LONGEST_PAUSE_S == 0)) {
            claim();
        }
    }

    /** One that the operator has chosen stays. */
    static boolean hasUsualPriority() {
        String stat = read(new File("/proc/thread-self"), "stat");
        String[] fields = stat.substring(stat.lastIndexOf(')') + 1).strip().split(" ", -1);
        return fields.length > POLICY_FIELD && fields[POLICY_FIELD].equals("0") && fields[NICE_FIELD].equals("0");
    }

    void claim() {
        Long number = SCHED_SETATTR.get(System.getProperty("os.arch"));
        if (number == null || !Linux.isHere() || !hasUsualPriority()) {
            return;
        }
        if (system == null) {
            system = Linux.link(
                    "syscall",
                    SystemCall.class,
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, BYTES);
            attributes.set(JAVA_LONG, FLAGS_AT, RESET_ON_FORK);
            attributes.set(JAVA_LONG, SLICE_AT, SLICE_NANOS);
            for (File thread : Objects.requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0])) {
                if (THREADS.contains(read(thread, "comm").strip())) {
                    attributes.set(JAVA_INT, NICE_AT, NICE);
                    if (system.call(number, Long.parseLong(thread.getName()), attributes, 0) != 0) {
                        attributes.set(JAVA_INT, NICE_AT, 0);
                        system.call(number, Long.parseLong(thread.getName()), attributes, 0);
                    }
                }
            }
        }
    }

    /** Empty if the thread has ended. */
    private static String read(File thread, String file) {
        try {
            return Files.readString(thread.toPath().resolve(file));
        } catch (IOException _) {
            return "";
        }
    }
}
