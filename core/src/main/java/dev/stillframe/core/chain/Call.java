package dev.stillframe.core.chain;

import dev.stillframe.api.Caller;
import dev.stillframe.api.Pending;
import dev.stillframe.core.app.Cost;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.call.Code;
import dev.stillframe.core.call.Failure;
import dev.stillframe.core.call.Refusal;
import dev.stillframe.core.catalog.Invocation;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.run.Arguments;
import dev.stillframe.core.run.Budget;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One call in a chain's tree: its place on the path, what it waits for, and how it ended. */
final class Call implements Pending<Object> {
    final Chain chain;
    final @Nullable Call parent;
    final GroupView group;
    Invocation invocation;
    final int depth;
    final ReadRun run;

    /** How the caller's release reads the result, if that is not this call's release. */
    @Nullable
    Codec callersCodec;

    /** What copying its argument used, which its caller pays in every run. */
    @Nullable
    Cost argumentCost;

    /** The list of calls that its caller waits for as one. */
    @Nullable
    Join join;

    /** The call or join that halted its last run. */
    @Nullable
    Object awaited;

    /** The next call that waits for the same {@link Lookup}. */
    @Nullable
    Call nextWaiter;

    /** Set if its result is to be offered to the node's {@link Results}. */
    Results.@Nullable Miss miss;

    /** Set if it did not run, but took an earlier call's result. */
    @Nullable
    Lineage lineage;

    /** Whether its caller had waited for a row before it made this call. */
    final boolean startedLate;

    boolean finished;
    boolean moved;

    /** What it and its callees read after it had moved, if the chain is proving. */
    List<Reading> readAway = List.of();

    @Nullable
    Object value;

    @Nullable
    Failure failure;

    // What it has drawn from the budget and from memory, so that this can be given back if it is abandoned.
    long subReads;
    long steps;
    long bytes;
    long heldBytes;

    long startedAt;
    long finishedAt;
    private boolean abandoned;

    Call(Chain chain, @Nullable Call parent, GroupView group, Invocation invocation) {
        this.chain = chain;
        this.parent = parent;
        this.group = group;
        this.invocation = invocation;
        this.depth = 1 + (parent == null ? chain.terms().trail().hops().size() : parent.depth);
        this.startedLate = parent != null && parent.run.hasWaitedForRow();
        this.run = new ReadRun(this);
    }

    @Override
    public Object get() {
        return Objects.requireNonNull(parent).run.await(this);
    }

    /** False once nothing that it does can matter. */
    boolean isLive() {
        return !abandoned && chain.isRunning();
    }

    void wake() {
        chain.chains().schedule(this);
    }

    void finish(@Nullable Object result, @Nullable Failure thrown) {
        value = result;
        failure = thrown;
        finished = true;
        boolean joined = join != null && join.countDown();
        if (parent != null && (parent.awaited == this || (joined && parent.awaited == join))) {
            parent.awaited = null;
            parent.wake();
        }
        chain.finished(this);
    }

    /** The result of a finished call, as its caller's release reads it and out of any other caller's reach. */
    @Nullable
    Object valueForCaller() {
        Codec codec = invocation.method().result();
        if (callersCodec != null) {
            return callersCodec.fromBytes(encode(codec, value));
        }
        return codec.isShareable() ? value : codec.isolate(value);
    }

    /** Works with the codec of its result, outside any run. */
    <T extends @Nullable Object> T convertResult(Function<Codec, T> work) throws Refusal {
        Codec codec = invocation.method().result();
        return Arguments.convert(invocation.shard(), chain.limits(), Code.SERVICE_ERROR, () -> work.apply(codec));
    }

    /** Takes the calls below this one out of the chain, as if they had never been made. */
    void abandonCallees() {
        for (Call callee : run.callees()) {
            callee.abandonCallees();
            callee.abandoned = true;
            chain.forget(callee);
        }
        run.forget();
    }

    /** Lets go of all that it gathered. A lookup that is still under way would otherwise keep the whole tree alive. */
    void discard() {
        run.callees().forEach(Call::discard);
        run.forget();
        invocation = new Invocation(invocation.shard(), invocation.method(), null);
        value = null;
        awaited = null;
        join = null;
    }

    void abandon() {
        abandonCallees();
        abandoned = true;
        chain.forget(this);
    }

    /** Whether this call's method is already on its path, with an equal argument if it is recursive. */
    boolean closesCycle() {
        ServiceMethod method = invocation.method();
        for (Call above = parent; above != null; above = above.parent) {
            if (above.invocation.method() == method
                    && above.invocation.shard() == invocation.shard()
                    && (!method.recursive() || above.hop().equals(hop()))) {
                return true;
            }
        }
        Trail trail = chain.terms().trail();
        return !trail.hops().isEmpty()
                && (invocation.shard().name().equals(trail.updating())
                        || trail.hops().contains(hop()));
    }

    /** The annotation that would allow this call, which closes a cycle, if one would. */
    String cycleAdvice() {
        if (invocation.shard().name().equals(chain.terms().trail().updating())) {
            return " (an update that reads its own shard must be marked @ReadsOwnService)";
        }
        return invocation.method().recursive() ? "" : " (a read that walks a tree can be marked @Recursive)";
    }

    Stream<Reading> readings() {
        return moved
                ? readAway.stream()
                : Stream.concat(
                        run.lookups().stream().map(Reading::of),
                        run.callees().stream().flatMap(Call::readings));
    }

    Caller caller() {
        return parent == null
                ? chain.terms().trail().caller()
                : parent.invocation.shard().asCaller();
    }

    /** All that came before this call. */
    Trail trail() {
        Trail before = chain.terms().trail();
        ArrayDeque<Question> hops = new ArrayDeque<>();
        for (Call above = parent; above != null; above = above.parent) {
            hops.addFirst(above.hop());
        }
        return new Trail(
                caller(), Stream.concat(before.hops().stream(), hops.stream()).toList(), before.updating());
    }

    String path() {
        String here = invocation.shard().name() + "." + invocation.method().name();
        if (parent != null) {
            return parent.path() + " > " + here;
        }
        return chain.terms().trail().hops().stream().map(hop -> hop + " > ").collect(Collectors.joining()) + here;
    }

    Question question() {
        ServiceMethod method = invocation.method();
        return new Question(invocation.shard().name(), method.name(), encode(method.argument(), invocation.argument()));
    }

    private byte[] encode(Codec codec, @Nullable Object object) {
        return invocation.shard().program().metered(Budget.of(chain.limits()).allowance(), () -> codec.toBytes(object));
    }

    private Question hop() {
        return invocation.method().recursive()
                ? question()
                : new Question(invocation.shard().name(), invocation.method().name(), new byte[0]);
    }
}
