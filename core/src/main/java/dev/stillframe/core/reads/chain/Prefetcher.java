package dev.stillframe.core.reads.chain;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.reads.prefetch.Guesser;
import dev.stillframe.core.reads.prefetch.Habit;
import dev.stillframe.core.reads.prefetch.Lesson;
import dev.stillframe.core.reads.prefetch.Plan;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Begins one thread's calls, with their rows sought ahead. Most of a call's time would go in waiting for memory, or for
 * the network, one row after another. No answer depends on this: to take it out, call {@link Call#begin} in its place.
 */
final class Prefetcher {
    /** How many calls' rows are sought at once: about as many as stay in the processor's nearer caches. */
    private static final int STRIDE = 16;

    /** Fewer misses than this do not repay the guessing. */
    private static final int LEAST_ROWS = 3;

    private static final int MOST_METHODS = 1024;

    private final Map<ServiceMethod, Habit> habits = new HashMap<>();
    private final Guesser guesser = new Guesser();
    private final Invocation[] stride = new Invocation[STRIDE];

    /** What it has learnt would otherwise keep a replaced release in memory. */
    void forget() {
        habits.clear();
    }

    /** Begins a call that was asked for by itself. A plan for its caller, or a lesson of it, covers it too. */
    void begin(Call call) {
        Call caller = call.parent;
        Lesson lesson = caller == null ? null : caller.notes().lesson;
        if (lesson != null) {
            call.editNotes().lesson = lesson;
        }
        if (caller != null && (caller.foreseen || lesson != null)) {
            call.foreseen = caller.foreseen;
            call.begin();
        } else {
            beginAll(call);
        }
    }

    /** Begins a call and all of its later siblings. */
    void beginAll(Call first) {
        if (habits.size() == MOST_METHODS) {
            forget();
        }
        for (Call next = first; next != null && first.chain.isRunning(); ) {
            next = beginStride(next);
        }
    }

    /** Returns the first call that it has left. During an upgrade, one method's calls may be of two releases. */
    private @Nullable Call beginStride(Call first) {
        ServiceMethod method = first.invocation.method();
        Habit habit = habits.computeIfAbsent(method, _ -> new Habit());
        Plan plan = habit.plan();
        Lookups lookups = first.chain.lookups;
        int count = 0;
        Call end = first;
        for (; end != null && count < STRIDE && end.invocation.method() == method; end = end.nextSibling) {
            stride[count++] = end.invocation;
        }
        boolean foreseen = count * plan.rows() >= LEAST_ROWS;
        if (foreseen) {
            lookups.countPrefetched(guesser.warm(plan, stride, count, lookups));
        }
        Arrays.fill(stride, 0, count, null);
        for (Call call = first; call != null && call != end; call = call.nextSibling) {
            call.foreseen = foreseen;
            Lesson lesson = habit.watch(call.invocation);
            if (lesson != null) {
                call.editNotes().lesson = lesson;
                call.editNotes().teaches = true;
            }
            call.begin();
            if (!call.isFinished() && plan.rows() > 1 && first.chain.isRunning()) {
                guesser.sendAhead(plan, call.invocation, lookups);
            }
        }
        return end;
    }
}
