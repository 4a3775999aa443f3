package dev.stillframe.core.reads.chain;

import dev.stillframe.api.Pending;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.reads.prefetch.Lesson;
import dev.stillframe.core.runtime.call.Failure;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One call in a chain's tree: what lasts from one run of its method to the next. It is the only object that a call needs. */
final class Call implements Pending<Object>, Awaited {
    /** The run of a caller, which decides what its code gets of a callee that has no plain result. */
    interface Asker {
        Object resultOf(Call callee);

        /** Ends the run, for want of callees that begin in a group, or else of a row there. */
        @SuppressWarnings("TypeParameterUnusedInFormals")
        <T> T haltFor(@Nullable Awaited callees, int group);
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
        @Nullable
        Span span;

        /** Set while a plan is learnt from it or from a call above it, and whether it is from this one. */
        @Nullable
        Lesson lesson;

        boolean teaches;

        /** Of a recursive call's encoded argument, or a walk up a tree would encode that again for every call below. */
        int argumentHash;

        /** What a run took that went over the budget, and so was not charged. */
        long refusedSteps;

        /** The most memory that any of its halted runs has kept. */
        long runBytes;

        /** The callees that halted its last run. Null if a row did, which is always there by the next pass. */
        @Nullable
        Awaited awaited;

        /** How many runs in a row have halted for want of something in one group, and that group. */
        private int waits;

        private int waitedGroup;
    }

    /** Never written. */
    private static final Notes NO_NOTES = new Notes();

    final @Nullable Call parent;
    final Shard shard;
    final ServiceMethod method;
    final @Nullable Object argument;

    /** As {@link Invocation#byNumber}. */
    final boolean byNumber;

    /** Has the {@link ServiceMethod#bit} of each method on its path, which spares most calls the search for a cycle. */
    final int methodsOnPath;

    /** Its callees, in the order in which each of its runs asks for them. */
    @Nullable
    Call firstCallee;

    @Nullable
    Call nextSibling;

    /** Whether its rows have been sought ahead. */
    boolean foreseen;

    /** Whether a replica of another group runs it. */
    boolean away;

    /** Whether it has finished, and so has every call below it. */
    boolean settled;

    @Nullable
    Object value;

    // What the run that finished it drew from the budget, so that this can be given back if it is abandoned.
    long steps;
    long bytes;

    /** Null for the first call, whose result no code asks for. */
    private final @Nullable Asker asker;

    private boolean finished;
    private @Nullable Notes notes;

    Call(
            @Nullable Asker asker,
            @Nullable Call parent,
            Shard shard,
            ServiceMethod method,
            @Nullable Object argument,
            boolean byNumber) {
        this.asker = asker;
        this.parent = parent;
        this.shard = shard;
        this.method = method;
        this.argument = argument;
        this.byNumber = byNumber;
        this.methodsOnPath = method.bit() | (parent == null ? 0 : parent.methodsOnPath);
    }

    Invocation invocation() {
        return new Invocation(shard, method, argument, byNumber);
    }

    boolean hasNotes() {
        return notes != null;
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
        return shard.group();
    }

    @Override
    @SuppressWarnings("NullAway") // A service may return null.
    public Object get() {
        return finished && notes == null && method.result().isShareable()
                ? value
                : Objects.requireNonNull(asker).resultOf(this);
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    /** Notes why a run has halted, and returns how many in a row have now waited for that group. */
    int waitFor(@Nullable Awaited callees, int group) {
        Notes own = editNotes();
        own.awaited = callees;
        own.waits = group == own.waitedGroup ? own.waits + 1 : 1;
        own.waitedGroup = group;
        return own.waits;
    }

    void finish(@Nullable Object result) {
        value = result;
        finished = true;
        away = false;
        settled = firstCallee == null;
    }
}
