package dev.stillframe.core.reads.chain;

import dev.stillframe.core.group.catalog.Invocation;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Spares a chain the calls that it has just made. Each item of a list tends to ask the same small thing, such as who the
 * user is. At one frame that has one answer, and a repeat is charged what the first call was, so nobody can tell.
 */
final class Repeats {
    private static final int SLOTS = 32;

    /** Of each method, the last call that returned having used nothing but its argument and its own rows. */
    private final @Nullable Call[] last = new Call[SLOTS];

    void remember(Call call) {
        last[slotOf(call.invocation)] = call;
    }

    /** An earlier call that this one would repeat, if one is known. */
    @Nullable
    Call earlier(Invocation call) {
        Call known = last[slotOf(call)];
        return known != null
                        && known.invocation.method() == call.method()
                        && known.invocation.shard() == call.shard()
                        && areSame(known.invocation.argument(), call.argument())
                ? known
                : null;
    }

    void clear() {
        Arrays.fill(last, null);
    }

    /** A record's {@code equals} is service code, so only numbers are compared by value. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean areSame(@Nullable Object one, @Nullable Object other) {
        return one == other || ((one instanceof Integer || one instanceof Long) && one.equals(other));
    }

    private static int slotOf(Invocation call) {
        return (call.method().name().hashCode() + call.shard().service().firstSlot()) & (SLOTS - 1);
    }
}
