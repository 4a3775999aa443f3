package dev.stillframe.core.reads.chain;

import dev.stillframe.core.app.ServiceMethod;
import org.jspecify.annotations.Nullable;

/**
 * A compiled read's first call of a method, and what it cost, for the sake of {@link Repeats}.
 *
 * @param callee null if it used more than its argument and its own rows, so that nothing repeats it
 * @param number its place among the read's calls, from 1
 */
record FirstCall(
        @Nullable Callee callee,
        @Nullable Object argument,
        boolean byNumber,
        @Nullable Object result,
        long steps,
        long bytes,
        long number) {
    static final int SLOTS = Integer.SIZE;
    static final FirstCall UNREPEATABLE = new FirstCall(null, null, false, null, 0, 0, 0);

    static int slotOf(ServiceMethod method) {
        return method.number() % SLOTS;
    }

    boolean isRepeatedBy(Callee other, @Nullable Object otherArgument, boolean otherByNumber) {
        return callee == other && Repeats.areSame(argument, otherArgument) && byNumber == otherByNumber;
    }
}
