package dev.stillframe.cluster;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.util.function.IntUnaryOperator;

/** Java's thread priorities do nothing on Linux, so this asks the kernel. */
public final class Priority {
    private Priority() {}

    /**
     * Makes the calling thread so much nicer to others. A negative step has no effect for a user who lacks the right. Nor has any on
     * systems where it would apply to the whole process.
     */
    public static void nice(int steps) {
        if (Linux.isHere()) {
            var _ = Linux.link("nice", IntUnaryOperator.class, FunctionDescriptor.of(JAVA_INT, JAVA_INT)).applyAsInt(steps);
        }
    }
}
