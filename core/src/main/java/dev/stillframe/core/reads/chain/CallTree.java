package dev.stillframe.core.reads.chain;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.JsonOutput;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.group.run.DecodingRoom;
import dev.stillframe.core.group.run.Logged;
import dev.stillframe.core.reads.reuse.Footprint;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One chain's calls: which may be made, and what each is charged. */
final class CallTree {
    /** About what a call's own objects take. */
    static final int CALL_BYTES = 256;

    final ChainHost host;
    final ChainState state;
    final Lookups lookups;
    final TouchedGroups groups;
    final Paths paths;
    final Repeats repeats = new Repeats();

    private final List<Logged> logged = new ArrayList<>(0);

    /** The text of the first call's argument, if a client gave that. */
    byte @Nullable [] firstJson;

    /** Set if compiled code has found the first call's JSON, or wants to keep it. */
    @Nullable
    KeptAnswer keptAnswer;

    /** Whether compiled code should leave a {@link #footprint}. */
    boolean recordsFootprint;

    @Nullable
    Footprint footprint;

    private int unfinishedCalls;

    /** The part of the chain's memory that its calls hold. The rest is rows that were fetched. */
    private long callBytes;

    CallTree(ChainHost host, ChainState state) {
        this.host = host;
        this.state = state;
        this.lookups = new Lookups(host, state);
        this.groups = new TouchedGroups(host, state, lookups);
        this.paths = new Paths(state.terms.trail(), host.limits);
    }

    /** Makes a call that lies so many deep on its path, or refuses the chain and returns null. */
    @Nullable
    Call add(
            Call.@Nullable Asker asker,
            @Nullable Call caller,
            int depth,
            Shard shard,
            ServiceMethod method,
            @Nullable Object argument,
            boolean byNumber) {
        Call call = groups.runs(shard)
                ? new Call(asker, caller, shard, method, argument, byNumber)
                : translate(asker, caller, new Invocation(shard, method, argument, byNumber));
        if (call == null) {
            return null;
        }
        long steps = paths.stepsOf(call);
        if (paths.closesCycle(call)) {
            state.refuse(paths.cycle(call));
        } else if (depth > host.mostDepth) {
            state.refuse(paths.tooDeep(call));
        } else if (charge(call, 1, steps, 0) && hold(call, CALL_BYTES)) {
            unfinishedCalls++;
            return call;
        }
        return null;
    }

    /** Draws on the budget, and returns false if the chain was refused. */
    boolean charge(Call call, long subReads, long steps, long bytes) {
        call.steps += steps;
        call.bytes += bytes;
        state.spend(subReads, steps, bytes);
        Limit overdrawn = state.terms.budget().overdrawn();
        if (overdrawn != null) {
            refuseOver(overdrawn, call);
        }
        return state.isRunning();
    }

    void refuseOver(Limit limit, Call call) {
        state.refuse(Budget.over(limit, host.limits, paths.describe(call)));
    }

    /** Counts memory that a call keeps, and returns false if the chain was refused. */
    boolean hold(Call call, long bytes) {
        callBytes += bytes;
        if (!state.memory.add(bytes)) {
            state.refuse(state.memory.full(paths.describe(call)));
        }
        return state.isRunning();
    }

    /** Decodes a value for a call outside its runs, and counts that as it grows. */
    <T extends @Nullable Object> T decode(Supplier<String> path, DecodingRoom.Work<T> work) throws Refusal {
        return DecodingRoom.within(
                (moreBytes, _) -> {
                    callBytes += moreBytes;
                    return state.memory.add(moreBytes) ? null : state.memory.full(path.get());
                },
                work);
    }

    void finish(Call call, @Nullable Object result) {
        call.finish(result);
        unfinishedCalls--;
        if (call.hasNotes()) {
            Call.Notes notes = call.notes();
            if (notes.span != null) {
                notes.span.endedAt = host.clock.getAsLong();
            }
            if (notes.teaches && notes.lesson != null && notes.failure == null) {
                notes.lesson.end();
            }
        }
    }

    void fail(Call call, Failure thrown) {
        call.editNotes().failure = thrown;
        finish(call, null);
    }

    boolean isFinished() {
        return unfinishedCalls == 0;
    }

    /** Whether it is the first call of a chain that runs here because it waited too often elsewhere. */
    boolean hasMovedHere(Call call) {
        return call.parent == null && state.extras.moved();
    }

    /** Works with the codec of a call's result, outside any run. */
    <T extends @Nullable Object> T convertResult(Call call, Function<Codec, T> work) throws Refusal {
        Codec codec = call.method.result();
        return Arguments.convert(call.shard, host.limits, Code.SERVICE_ERROR, () -> work.apply(codec));
    }

    /**
     * A range, cut off where the chain could surely not pay for its rows, so that a scan which is cut short is refused. The
     * budget may come from a node with a higher limit than this one's. The cut is the same in every pass.
     */
    Range affordable(Range range) {
        long grantedBytes = state.terms.budget().bytes() + state.spent.bytes();
        return range.affordable(Math.max(grantedBytes, host.limits.get(Limit.ALLOCATION_BYTES)));
    }

    /** Writes the result of the chain's first call. */
    void writeJson(Call first, JsonOutput out) {
        JsonOutput.Text anew = text -> first.method.result().writeAdmittedJson(first.value, text);
        if (keptAnswer == null) {
            anew.write(out);
        } else {
            keptAnswer.write(anew, out);
        }
    }

    void log(Logged lines) {
        if (!lines.lines().isEmpty()) {
            logged.add(lines);
        }
    }

    void writeLog() {
        logged.forEach(lines -> lines.writeTo(host.log));
    }

    /** Takes the calls below one out of the chain, as if they had never been made. */
    void abandonCallees(Call call) {
        for (Call callee = call.firstCallee; callee != null; callee = callee.nextSibling) {
            abandon(callee);
        }
        call.firstCallee = null;
    }

    /** Forgets every call, and all that they did. The rows that have come are still good. */
    void startOver(@Nullable Call root) {
        if (root != null) {
            abandon(root);
        }
        state.memory.subtract(callBytes);
        callBytes = 0;
        state.refund();
        state.forgetRefusal();
        logged.clear();
        groups.clear();
        repeats.clear();
        lookups.forgetReadings();
    }

    void clear() {
        logged.clear();
        lookups.clear();
        repeats.clear();
    }

    private void abandon(Call call) {
        abandonCallees(call);
        Conclusion away = call.isFinished() ? call.notes().concluded : null;
        state.spend(away == null ? -1 : -away.spent().subReads(), -call.steps, -call.bytes);
        unfinishedCalls -= call.isFinished() ? 0 : 1;
        call.away = false;
    }

    /** A call into a group that runs another release, as during an upgrade, or has given the shard away. Values cross as bytes. */
    private @Nullable Call translate(Call.@Nullable Asker asker, @Nullable Call caller, Invocation asked) {
        try {
            Question question = Question.toSend(asked, host.limits);
            Invocation placed = decode(
                    question::toString,
                    () -> groups.follow(asked, catalog -> question.bind(catalog, host.limits, host.source.isStrict())));
            Call call = new Call(asker, caller, placed.shard(), placed.method(), placed.argument(), placed.byNumber());
            call.editNotes().callersCodec = asked.method().result();
            return call;
        } catch (Refusal e) {
            state.refuse(e.failure());
            return null;
        }
    }
}
