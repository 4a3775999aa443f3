package dev.stillframe.core.reads.chain;

import dev.stillframe.api.Caller;
import dev.stillframe.core.app.GapRead;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What follows from the calls that led to a call, in its own chain and in that chain's {@link Trail}. */
final class Paths {
    /** So cheap that only large arguments, passed to many calls, come to anything. */
    static final int ENCODED_BYTES_PER_STEP = 64;

    private final Trail trail;
    private final Limits limits;
    private final boolean hasHops;

    Paths(Trail trail, Limits limits) {
        this.trail = trail;
        this.limits = limits;
        this.hasHops = !trail.hops().isEmpty();
    }

    /** Whether a call's method is already on its path, with an equal argument if it is recursive. It follows {@link #stepsOf}. */
    boolean closesCycle(Call call) {
        boolean mayRepeat = call.parent != null && call.parent.methodsOnPath == call.methodsOnPath;
        return (mayRepeat && repeatsCaller(call))
                || (hasHops && (isUpdating(call) || trail.hops().contains(hopOf(call))));
    }

    /** Refuses a call that closes a cycle, and names the annotation that would allow it, if one would. */
    Failure cycle(Call call) {
        String advice = "";
        if (isUpdating(call)) {
            advice = " (an update that reads its own shard must be marked @ReadsOwnService)";
        } else if (!call.method.recursive()) {
            advice = " (a read that walks a tree can be marked @Recursive)";
        }
        return new Failure(Code.CYCLE, "the calls form a cycle: " + describe(call) + advice);
    }

    Failure tooDeep(Call call) {
        return new Failure(
                Code.TOO_DEEP,
                "the path has too many calls (" + limits.describe(Limit.CALL_DEPTH) + "): " + describe(call));
    }

    /** What a call pays for the search for a cycle. That is the same on any path, so a subtree has one price wherever it runs. */
    long stepsOf(Call call) {
        if (!call.method.recursive()) {
            return 0;
        }
        byte[] argument = hopOf(call).argument();
        call.editNotes().argumentHash = Arrays.hashCode(argument);
        return argument.length / ENCODED_BYTES_PER_STEP;
    }

    String describe(Call call) {
        String here = call.shard.name() + "." + call.method.name();
        if (call.parent != null) {
            return describe(call.parent) + " > " + here;
        }
        return trail.hops().stream().map(hop -> hop + " > ").collect(Collectors.joining()) + here;
    }

    Caller callerOf(Call call) {
        return call.parent == null ? trail.caller() : call.parent.shard.asCaller();
    }

    /** All that came before a call. */
    Trail trailOf(Call call) {
        ArrayDeque<Question> hops = new ArrayDeque<>();
        for (Call above = call.parent; above != null; above = above.parent) {
            hops.addFirst(hopOf(above));
        }
        return new Trail(
                callerOf(call),
                Stream.concat(trail.hops().stream(), hops.stream()).toList(),
                trail.updating(),
                trail.forUpdate());
    }

    private boolean repeatsCaller(Call call) {
        for (Call above = call.parent; above != null; above = above.parent) {
            if (above.method == call.method
                    && above.shard.index() == call.shard.index()
                    && (!call.method.recursive()
                            || (above.notes().argumentHash == call.notes().argumentHash
                                    && hopOf(above).equals(hopOf(call))))) {
                return true;
            }
        }
        return false;
    }

    /** The code cannot know in which shard a scan's gap lies. */
    private boolean isUpdating(Call call) {
        return call.shard.name().equals(trail.updating()) && !GapRead.isOne(call.method);
    }

    private Question hopOf(Call call) {
        return call.method.recursive()
                ? Question.of(new Invocation(call.shard, call.method, call.argument), limits)
                : new Question(call.shard.name(), call.method.name(), new byte[0]);
    }
}
