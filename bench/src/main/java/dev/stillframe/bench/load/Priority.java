package dev.stillframe.bench.load;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.stillframe.cluster.Linux;
import java.lang.foreign.FunctionDescriptor;

/**
 * Puts a lane ahead of a cluster on the same machine. With only a fair share of busy cores, a lane would send late and
 * time its own wait for the scheduler. Java's thread priorities do nothing on Linux, so this asks the kernel.
 */
final class Priority {
    private static final int PRIO_PROCESS = 0;
    private static final int CALLING_THREAD = 0;
    private static final int NICE = -15;

    private Priority() {}

    /** POSIX's {@code setpriority}. */
    public interface SetPriority {
        int call(int which, int who, int nice);
    }

    /** Has no effect for a user who lacks the right, nor on systems where it would apply to the whole process. */
    static void raiseForThisThread() {
        if (Linux.isHere()) {
            Linux.link("setpriority", SetPriority.class, FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT))
                    .call(PRIO_PROCESS, CALLING_THREAD, NICE);
        }
    }
}
