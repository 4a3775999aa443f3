package dev.stillframe.core.base.thread;

/**
 * The thread cannot go on with its job, through no fault of any service. Service code that is on the stack is halted and never sees
 * it, and nothing makes a call's outcome of it.
 */
public abstract class PlatformError extends Error {
    protected PlatformError(String message, boolean traced) {
        super(message, null, false, traced);
    }

    /** For whoever catches all that service code may throw. Returns that, and throws what is the platform's own. */
    public static Throwable ruledOut(Throwable thrown) {
        if (thrown instanceof PlatformError error) {
            throw error;
        }
        return thrown;
    }
}
