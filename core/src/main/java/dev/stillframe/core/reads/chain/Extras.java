package dev.stillframe.core.reads.chain;

import dev.stillframe.core.runtime.call.Failure;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How a chain runs, beyond its {@link Terms}.
 *
 * @param tracing whether calls note when they start and end
 * @param proving whether it lists what it read, so that a proof can cover that
 * @param gate what each call waits for before it runs
 * @param moved whether the first call has moved here, and so has passed the gate already
 * @param mostEffort about how many steps it may take in all, beyond which it is too long for its thread
 * @param mostRowBytes how much it may read, beyond which it is too long as well
 */
public record Extras(
        boolean tracing, boolean proving, @Nullable Gate gate, boolean moved, long mostEffort, long mostRowBytes) {
    public static final long ANY_EFFORT = Long.MAX_VALUE / 2;
    public static final long ANY_ROWS = Long.MAX_VALUE;
    public static final Extras NONE = new Extras(false, false, null, false, ANY_EFFORT, ANY_ROWS);

    /** A wait in a call's group. */
    @FunctionalInterface
    public interface Gate {
        void pass(int group, Runnable passed, Consumer<Failure> refused);
    }
}
