package dev.stillframe.core.reads.chain;

import org.jspecify.annotations.Nullable;

/**
 * Spares a chain the calls that it has just made. Each item of a list tends to ask the same small thing, such as who the
 * user is. At one frame that has one answer, and a repeat is charged what the first call was, so nobody can tell.
 */
final class Repeats {
    private static final Call[] NONE = {};

    /** Of each method, the last call that returned having used nothing but its argument and its own rows. */
    private @Nullable Call[] last = NONE;

    void remember(Call call) {
        if (last.length == 0) {
            last = new Call[Integer.SIZE];
        }
        last[slotOf(call)] = call;
    }

    /** An earlier call that this one would repeat, if one is known. */
    @Nullable
    Call earlier(Call call) {
        Call known = last.length == 0 ? null : last[slotOf(call)];
        return known != null
                        && areSame(known.argument, call.argument)
                        && known.method == call.method
                        && known.shard == call.shard
                        && known.byNumber == call.byNumber
                ? known
                : null;
    }

    void clear() {
        last = NONE;
    }

    /** A record's {@code equals} is service code, so only numbers are compared by value. */
    @SuppressWarnings("ReferenceEquality")
    static boolean areSame(@Nullable Object one, @Nullable Object other) {
        return one == other
                || (one instanceof Integer small && small.equals(other))
                || (one instanceof Long large && large.equals(other));
    }

    private static int slotOf(Call call) {
        return Integer.numberOfTrailingZeros(call.method.bit());
    }
}
