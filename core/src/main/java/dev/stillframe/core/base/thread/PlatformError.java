package dev.stillframe.core.base.thread;

import java.util.Objects;

/**
 * The thread cannot go on with its job, through no fault of any service. Service code that is on the stack is halted and never sees
 * it, and nothing makes a call's outcome of it.
 */
public abstract class PlatformError extends Error {
    private static final StackTraceElement[] NO_FRAMES = {};

    protected PlatformError(String message, boolean traced) {
        super(message, null, false, traced);
    }

    /** For whoever catches all that service code may throw. Returns that, and throws what is the platform's own, a broken invariant too. */
    public static Throwable ruledOut(Throwable thrown) {
        if (thrown instanceof PlatformError error) {
            throw error;
        }
        if (thrown instanceof IllegalStateException broken && isInvariant(broken)) {
            throw broken;
        }
        return thrown;
    }

    /** The core asserts with this exception. Only its stand-ins for the JDK's classes throw it for a service's own mistake. */
    private static boolean isInvariant(IllegalStateException thrown) {
        // A subclass may be a service's, whose code must not run here.
        StackTraceElement[] stack =
                thrown.getClass() == IllegalStateException.class ? thrown.getStackTrace() : NO_FRAMES;
        return stack.length > 0
                && Objects.equals(
                        stack[0].getClassLoaderName(),
                        PlatformError.class.getClassLoader().getName())
                && stack[0].getClassName().startsWith("dev.stillframe.core.")
                && !stack[0].getClassName().startsWith("dev.stillframe.core.sandbox.guest.");
    }
}
