package dev.stillframe.core.base.thread;

import dev.stillframe.core.base.wire.MalformedException;
import java.util.ConcurrentModificationException;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Set;

/**
 * The thread cannot go on with its job, through no fault of any service. Service code that is on the stack is halted and never sees
 * it, and nothing makes a call's outcome of it.
 */
public abstract class PlatformError extends Error {
    private static final String CORE = "dev.stillframe.core.";

    /** These packages are given only bytes that have been checked, so no mistake of a service reaches them. */
    private static final List<String> STORAGE = List.of(CORE + "group.state.", CORE + "reads.store.");

    /** What bugs throw. A subclass may be a service's, whose code must not run here. */
    private static final Set<Class<?>> FAULTS = Set.of(
            IllegalStateException.class,
            NullPointerException.class,
            IndexOutOfBoundsException.class,
            ArrayIndexOutOfBoundsException.class,
            NegativeArraySizeException.class,
            ClassCastException.class,
            ArithmeticException.class,
            NoSuchElementException.class,
            ConcurrentModificationException.class,
            MalformedException.class);

    protected PlatformError(String message, boolean traced) {
        super(message, null, false, traced);
    }

    /** For whoever catches all that service code may throw. Returns that, and throws what is the platform's own, a broken invariant too. */
    public static Throwable ruledOut(Throwable thrown) {
        if (thrown instanceof PlatformError error) {
            throw error;
        }
        if (thrown instanceof RuntimeException bug && isBug(bug)) {
            throw bug;
        }
        return thrown;
    }

    /**
     * The core asserts with {@link IllegalStateException}, which only its stand-ins for the JDK's classes throw for a service's own
     * mistake. The other faults are bugs where they arise in {@link #STORAGE}.
     */
    private static boolean isBug(RuntimeException thrown) {
        if (!FAULTS.contains(thrown.getClass())) {
            return false;
        }
        boolean asserted = thrown instanceof IllegalStateException;
        for (StackTraceElement frame : thrown.getStackTrace()) {
            String name = frame.getClassName();
            if (!Objects.equals(
                    frame.getClassLoaderName(),
                    PlatformError.class.getClassLoader().getName())) {
                // The JDK works for whoever has called it.
                if (frame.getModuleName() == null) {
                    return false;
                }
                asserted = false;
            } else if (asserted) {
                return name.startsWith(CORE) && !name.startsWith(CORE + "sandbox.guest.");
            } else if (!name.startsWith(CORE + "base.wire.")) {
                return STORAGE.stream().anyMatch(name::startsWith);
            }
        }
        return false;
    }
}
