package dev.stillframe.core.reads.chain;

import dev.stillframe.api.Caller;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import java.util.ArrayDeque;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What follows from the calls that led to a call, in its own chain and in that chain's {@link Trail}. */
final class Paths {
    private Paths() {}

    /** Whether a call's method is already on its path, with an equal argument if it is recursive. */
    static boolean closesCycle(Call call) {
        Invocation invocation = call.invocation;
        for (Call above = call.parent; above != null; above = above.parent) {
            if (above.invocation.method() == invocation.method()
                    && above.invocation.shard().index() == invocation.shard().index()
                    && (!invocation.method().recursive() || hopOf(above).equals(hopOf(call)))) {
                return true;
            }
        }
        Trail trail = call.chain.terms.trail();
        return !trail.hops().isEmpty() && (isUpdating(call) || trail.hops().contains(hopOf(call)));
    }

    /** Refuses a call that closes a cycle, and names the annotation that would allow it, if one would. */
    static Failure cycle(Call call) {
        String advice = "";
        if (isUpdating(call)) {
            advice = " (an update that reads its own shard must be marked @ReadsOwnService)";
        } else if (!call.invocation.method().recursive()) {
            advice = " (a read that walks a tree can be marked @Recursive)";
        }
        return new Failure(Code.CYCLE, "the calls form a cycle: " + describe(call) + advice);
    }

    static String describe(Call call) {
        String here =
                call.invocation.shard().name() + "." + call.invocation.method().name();
        if (call.parent != null) {
            return describe(call.parent) + " > " + here;
        }
        return call.chain.terms.trail().hops().stream().map(hop -> hop + " > ").collect(Collectors.joining()) + here;
    }

    static Caller callerOf(Call call) {
        return call.parent == null
                ? call.chain.terms.trail().caller()
                : call.parent.invocation.shard().asCaller();
    }

    /** All that came before a call. */
    static Trail trailOf(Call call) {
        Trail before = call.chain.terms.trail();
        ArrayDeque<Question> hops = new ArrayDeque<>();
        for (Call above = call.parent; above != null; above = above.parent) {
            hops.addFirst(hopOf(above));
        }
        return new Trail(
                callerOf(call),
                Stream.concat(before.hops().stream(), hops.stream()).toList(),
                before.updating());
    }

    private static boolean isUpdating(Call call) {
        return call.invocation.shard().name().equals(call.chain.terms.trail().updating());
    }

    private static Question hopOf(Call call) {
        Invocation invocation = call.invocation;
        return invocation.method().recursive()
                ? Question.of(invocation, call.chain.chains.limits)
                : new Question(invocation.shard().name(), invocation.method().name(), new byte[0]);
    }
}
