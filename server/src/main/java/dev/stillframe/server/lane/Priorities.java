package dev.stillframe.server.lane;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.stillframe.cluster.Linux;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/**
 * Lowers the priority of the threads that no call waits for. Java's thread priorities do nothing on Linux, so this asks the kernel, from
 * a thread of its own. Any thread may call it.
 */
public final class Priorities {
    public static final Priorities OF_PROCESS = new Priorities(_ -> true);

    /** Each such thread then gets a tenth of what a lane does, on a core that both want. */
    static final int LOW = 10;

    private static final int USUAL = 0;
    private static final int PRIO_PROCESS = 0;
    private static final int THIS_THREAD = 0;
    private static final String OWN_THREAD = "priorities";

    /** The quick compiler is not among them, since code that has been discarded is interpreted until that has run. */
    private static final List<String> YIELDING = List.of("C2 Compiler", RealJit.REHEARSAL_LANE);

    /** Peers and operators wait for these even while the process stands back. */
    private static final Set<String> AWAITED = Set.of("node", "log", "reports", OWN_THREAD);

    /** A process that is starting begins new threads all the time. */
    private static final long REVIEW_NANOS = 100_000_000;

    /** POSIX's {@code setpriority}. */
    public interface SetPriority {
        int call(int which, int who, int nice);
    }

    /** POSIX's {@code getpriority}. */
    public interface GetPriority {
        int call(int which, int who);
    }

    private record Wish(boolean compilersYield, boolean bulkYields, boolean standsBack) {
        int niceOf(String thread, int present, boolean reversible) {
            if ((compilersYield && YIELDING.stream().anyMatch(thread::startsWith))
                    || (bulkYields && thread.startsWith("bulk"))) {
                return Math.max(present, LOW);
            }
            if (!reversible || (present != USUAL && present != LOW)) {
                return present;
            }
            return standsBack && !AWAITED.contains(thread) ? LOW : USUAL;
        }
    }

    private final Predicate<String> governed;
    private volatile Wish wish = new Wish(false, false, false);
    private boolean working;

    /** It touches only the threads that have such names. */
    Priorities(Predicate<String> governed) {
        this.governed = governed;
    }

    /** See {@link dev.stillframe.core.runtime.host.Jit#yieldToClients}. It lasts, since only a privileged process could take it back. */
    void yieldToClients(boolean bulkToo) {
        if (!wish.compilersYield()) {
            synchronized (this) {
                change(new Wish(true, bulkToo, wish.standsBack()));
            }
        }
    }

    /**
     * Lowers nearly all threads alike, or raises them again, so it slows nothing on a machine that the process has to itself. It does
     * nothing unless the process may raise them again, or if the operator has chosen its priority.
     */
    public synchronized void standBack(boolean back) {
        change(new Wish(wish.compilersYield(), wish.bulkYields(), back));
    }

    private void change(Wish next) {
        wish = next;
        if (!working && Linux.isHere()) {
            working = true;
            Thread.ofPlatform().name(OWN_THREAD).daemon().start(this::work);
        }
    }

    private void work() {
        SetPriority set = Linux.link(
                "setpriority", SetPriority.class, FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
        GetPriority get =
                Linux.link("getpriority", GetPriority.class, FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
        boolean reversible = get.call(PRIO_PROCESS, THIS_THREAD) == USUAL
                && set.call(PRIO_PROCESS, THIS_THREAD, USUAL + 1) == 0
                && set.call(PRIO_PROCESS, THIS_THREAD, USUAL) == 0;
        while (true) {
            Wish granted = wish;
            // A thread may have begun another meanwhile, which has its former priority.
            boolean changed = false;
            for (var thread : threads().entrySet()) {
                int nice = get.call(PRIO_PROCESS, thread.getKey());
                int wanted = granted.niceOf(thread.getValue(), nice, reversible);
                changed |= wanted != nice && set.call(PRIO_PROCESS, thread.getKey(), wanted) == 0;
            }
            if (granted.standsBack() && reversible) {
                LockSupport.parkNanos(REVIEW_NANOS);
            } else if (!changed && retire(granted)) {
                return;
            }
        }
    }

    private synchronized boolean retire(Wish granted) {
        working = !wish.equals(granted);
        return !working;
    }

    /** Their names, by the kernel's numbers. */
    private Map<Integer, String> threads() {
        Map<Integer, String> names = new HashMap<>();
        for (File thread : Objects.requireNonNullElse(new File("/proc/self/task").listFiles(), new File[0])) {
            try {
                names.put(
                        Integer.parseInt(thread.getName()),
                        Files.readString(thread.toPath().resolve("comm")).strip());
            } catch (IOException _) {
                // That thread has ended.
            }
        }
        names.values().removeIf(governed.negate());
        return names;
    }
}
