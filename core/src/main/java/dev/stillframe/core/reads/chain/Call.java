package dev.stillframe.core.reads.chain;

import dev.stillframe.api.Pending;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.reads.prefetch.Lesson;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One call in a chain's tree: what lasts from one of its {@linkplain ReadRun runs} to the next. */
final class Call implements Pending<Object>, Awaited {
    private enum State {
        /** It runs in the next pass in which what it awaits has finished. */
        OPEN,
        /** A replica of another group runs it. */
        AWAY,
        FINISHED,
        /** It has finished, and so has every call below it. */
        SETTLED,
        /** It is no longer part of the chain. */
        ABANDONED
    }

    /** What few calls need. It is apart because a page makes a hundred calls, and their size is much of their cost. */
    static final class Notes {
        @Nullable
        Failure failure;

        /** How the caller's release reads the result, if that is not this call's release. */
        @Nullable
        Codec callersCodec;

        /** How it ended where it went, if it has moved and that has come back. */
        @Nullable
        Conclusion concluded;

        /** Set in a chain that is traced. */
        Trace.@Nullable Span span;

        /** Set while the {@link Prefetcher} learns from it or from a call above it, and whether it is from this one. */
        @Nullable
        Lesson lesson;

        boolean teaches;

        /** The most memory that any of its halted runs has kept. */
        long runBytes;

        /** The callees that halted its last run. Null if a row did, which is always there by the next pass. */
        private @Nullable Awaited awaited;

        /** How many runs in a row have halted for want of something in one group, and that group. */
        private int waits;

        private int waitedGroup;
    }

    /** Never written. */
    private static final Notes NO_NOTES = new Notes();

    final Chain chain;
    final @Nullable Call parent;
    final Invocation invocation;
    final int depth;

    /** Its callees, in the order in which each of its runs asks for them. */
    @Nullable
    Call firstCallee;

    @Nullable
    Call nextSibling;

    /** The run that is under way, on whose behalf a callee's result is taken. */
    @Nullable
    ReadRun run;

    /** Whether the {@link Prefetcher} has sought its rows already. */
    boolean foreseen;

    @Nullable
    Object value;

    // What the run that finished it drew from the budget, so that this can be given back if it is abandoned.
    long steps;
    long bytes;

    private State state = State.OPEN;

    private @Nullable Notes notes;

    Call(Chain chain, @Nullable Call parent, Invocation invocation) {
        this.chain = chain;
        this.parent = parent;
        this.invocation = invocation;
        this.depth = 1 + (parent == null ? chain.terms.trail().hops().size() : parent.depth);
    }

    /** For reading only. */
    Notes notes() {
        return notes == null ? NO_NOTES : notes;
    }

    Notes editNotes() {
        if (notes == null) {
            notes = new Notes();
        }
        return notes;
    }

    int group() {
        return invocation.shard().group();
    }

    @Override
    public Object get() {
        return callersRun().resultOf(this);
    }

    ReadRun callersRun() {
        return Objects.requireNonNull(Objects.requireNonNull(parent).run);
    }

    @Override
    public boolean isFinished() {
        return state == State.FINISHED || state == State.SETTLED;
    }

    boolean isAway() {
        return state == State.AWAY;
    }

    /** Makes its first run, unless it must first pass a gate. */
    void begin() {
        invocation.shard().countCall();
        Extras extras = chain.extras;
        if (extras.tracing()) {
            editNotes().span = new Trace.Span(chain.chains.clock.getAsLong());
        }
        if (extras.gate() != null && !hasMovedHere()) {
            chain.await();
            extras.gate().pass(group(), chain::arrived, chain::abort);
            return;
        }
        // A call that is traced or learnt from has notes, and must be seen to read its rows.
        Call earlier = notes == null ? chain.repeats.earlier(invocation) : null;
        if (earlier == null && chain.isRunning()) {
            new ReadRun(this).run();
        } else if (earlier != null && chain.charge(this, 0, earlier.steps, earlier.bytes)) {
            finish(earlier.value, null);
        }
    }

    /** Its part of a later pass. Callees go first, so that a caller finds their answers complete. */
    void resume() {
        Conclusion concluded = notes().concluded;
        Awaited awaited = notes().awaited;
        boolean calleesSettled = true;
        for (Call callee = firstCallee; callee != null; callee = callee.nextSibling) {
            if (callee.state != State.SETTLED) {
                callee.resume();
                calleesSettled &= callee.state == State.SETTLED;
            }
        }
        if (state == State.FINISHED && calleesSettled) {
            state = State.SETTLED;
        } else if (state == State.AWAY && concluded != null && chain.isRunning()) {
            Moves.adopt(this, concluded);
        } else if (state == State.OPEN && chain.isRunning() && (awaited == null || awaited.isFinished())) {
            new ReadRun(this).run();
        }
    }

    /** Notes why a run has halted, and returns how many in a row have now waited for that group. */
    int waitFor(@Nullable Awaited callees, int group) {
        Notes own = editNotes();
        own.awaited = callees;
        own.waits = group == own.waitedGroup ? own.waits + 1 : 1;
        own.waitedGroup = group;
        return own.waits;
    }

    /** Whether it is the first call of a chain that runs here because it waited too often elsewhere. */
    boolean hasMovedHere() {
        return parent == null && chain.extras.moved();
    }

    /** Drops its callees, which the replica that it goes to will call again. */
    void leave() {
        abandonCallees();
        state = State.AWAY;
    }

    void finish(@Nullable Object result, @Nullable Failure thrown) {
        value = result;
        if (thrown != null) {
            editNotes().failure = thrown;
        }
        state = firstCallee == null ? State.SETTLED : State.FINISHED;
        if (notes != null && notes.span != null) {
            notes.span.endedAt = chain.chains.clock.getAsLong();
        }
        if (notes != null && notes.teaches && notes.lesson != null && thrown == null) {
            notes.lesson.end();
        }
        chain.finished();
    }

    /** The result of a finished call, as its caller's release reads it and out of any other run's reach. */
    @Nullable
    Object valueForCaller() {
        Codec codec = invocation.method().result();
        Codec callersCodec = notes().callersCodec;
        if (callersCodec != null) {
            return callersCodec.fromBytes(invocation
                    .shard()
                    .program()
                    .metered(Budget.of(chain.chains.limits).allowance(), () -> codec.toBytes(value)));
        }
        return codec.isShareable() ? value : codec.isolate(value);
    }

    /** Works with the codec of its result, outside any run. */
    <T extends @Nullable Object> T convertResult(Function<Codec, T> work) throws Refusal {
        Codec codec = invocation.method().result();
        return Arguments.convert(invocation.shard(), chain.chains.limits, Code.SERVICE_ERROR, () -> work.apply(codec));
    }

    /** Takes it and the calls below it out of the chain, as if they had never been made. */
    void abandon() {
        abandonCallees();
        chain.forget(this);
        state = State.ABANDONED;
    }

    private void abandonCallees() {
        for (Call callee = firstCallee; callee != null; callee = callee.nextSibling) {
            callee.abandon();
        }
        firstCallee = null;
    }
}
