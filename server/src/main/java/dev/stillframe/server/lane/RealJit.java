package dev.stillframe.server.lane;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.stillframe.cluster.Linux;
import dev.stillframe.core.runtime.host.Jit;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** This process's compilers. */
public final class RealJit implements Jit {
    public static final Jit INSTANCE = new RealJit();

    static final String REHEARSAL_LANE = "rehearsal-lane";

    /** The quick compiler is not among them, since code that has been discarded is interpreted until that has run. */
    private static final List<String> YIELDING = List.of("C2 Compiler", REHEARSAL_LANE);

    private static final double RESTING_CORES = 0.25;

    /** A compilation is counted when it ends, and one that yields to clients can take a second. */
    private static final long REST_NANOS = 1_500_000_000;

    private static final int PRIO_PROCESS = 0;

    /** Each such thread then gets a tenth of what a lane does, on a core that both want. */
    private static final int NICE = 10;

    private final AtomicBoolean yields = new AtomicBoolean();

    private RealJit() {}

    /** POSIX's {@code setpriority}. */
    public interface SetPriority {
        int call(int which, int who, int nice);
    }

    @Override
    public BooleanSupplier watch() {
        Compilers compilers = Compilers.ofThisProcess();
        return new BooleanSupplier() {
            private long busyNanos = System.nanoTime();
            private int busySpans;

            @Override
            public boolean getAsBoolean() {
                long nowNanos = System.nanoTime();
                boolean rested = compilers.haveRested(RESTING_CORES, nowNanos);
                busyNanos = compilers.busySpans() > busySpans ? nowNanos : busyNanos;
                busySpans = compilers.busySpans();
                return rested && nowNanos - busyNanos >= REST_NANOS;
            }
        };
    }

    /** Only a privileged process could take it back. Java's thread priorities do nothing on Linux, so this asks the kernel. */
    @Override
    public void yieldToClients(boolean bulkToo) {
        if (!yields.get() && !yields.getAndSet(true) && Linux.isHere()) {
            Thread.ofPlatform().name("priorities").daemon().start(() -> lowerPriorities(bulkToo));
        }
    }

    private static void lowerPriorities(boolean bulkToo) {
        SetPriority setPriority = Linux.link(
                "setpriority", SetPriority.class, FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
        for (File thread : Objects.requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0])) {
            try {
                String name = Files.readString(thread.toPath().resolve("comm"));
                if (YIELDING.stream().anyMatch(name::startsWith) || (bulkToo && name.startsWith("bulk"))) {
                    setPriority.call(PRIO_PROCESS, Integer.parseInt(thread.getName()), NICE);
                }
            } catch (IOException _) {
                // That thread has ended.
            }
        }
    }
}
