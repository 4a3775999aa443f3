package dev.stillframe.core.reads.chain;

import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.reads.prefetch.Guesser;
import dev.stillframe.core.reads.prefetch.Habit;
import dev.stillframe.core.reads.prefetch.Lesson;
import dev.stillframe.core.reads.prefetch.Plan;
import org.jspecify.annotations.Nullable;

/**
 * Seeks one thread's rows ahead of its calls. Most of a call's time would go in waiting for memory, or for the network,
 * one row after another. No answer depends on this.
 */
final class Prefetcher {
    /** How many calls' rows are sought at once: about as many as stay in the processor's nearer caches. */
    static final int STRIDE = 16;

    /** Fewer misses than this do not repay the guessing. */
    private static final int LEAST_ROWS = 3;

    private final Guesser guesser = new Guesser();

    /** Whether a plan for its caller, or a lesson of that, covers a call that was asked for by itself. */
    static boolean inherit(Call call, Call caller) {
        call.foreseen = caller.foreseen;
        Lesson lesson = caller.notes().lesson;
        if (lesson != null) {
            call.editNotes().lesson = lesson;
        }
        return caller.foreseen || lesson != null;
    }

    /** Seeks the rows of up to {@link #STRIDE} calls of one method, or returns false if they are too few. */
    boolean seek(Plan plan, Invocation[] calls, Guesser.Rows rows) {
        boolean repays = repays(plan, calls.length);
        if (repays) {
            guesser.warm(plan, calls, rows);
        }
        return repays;
    }

    static boolean repays(Plan plan, int calls) {
        return calls * plan.rows() >= LEAST_ROWS;
    }

    /**
     * Seeks the rows of a call and of some later siblings, and returns the first that it has left. During an upgrade, one
     * method's calls may be of two releases.
     */
    @Nullable
    Call seek(Plan plan, Call first, Guesser.Rows rows) {
        int count = 0;
        Call end = first;
        for (;
                end != null
                        && count < STRIDE
                        && end.method == first.method
                        && end.shard.placement() == first.shard.placement();
                end = end.nextSibling) {
            count++;
        }
        if (repays(plan, count)) {
            Invocation[] stride = new Invocation[count];
            int next = 0;
            for (Call call = first; call != null && call != end; call = call.nextSibling) {
                call.foreseen = true;
                stride[next++] = call.invocation();
            }
            guesser.warm(plan, stride, rows);
        }
        return end;
    }

    /** Has a call that is about to begin watched, if its method's habit is being learnt. */
    static void watch(Habit habit, Call call) {
        Lesson lesson = habit.watch(call.invocation());
        if (lesson != null) {
            call.editNotes().lesson = lesson;
            call.editNotes().teaches = true;
        }
    }

    /** For a call that has begun and must wait. */
    void sendAhead(Plan plan, Call call, Guesser.Rows rows) {
        if (plan.rows() > 1) {
            guesser.sendAhead(plan, call.invocation(), rows);
        }
    }
}
