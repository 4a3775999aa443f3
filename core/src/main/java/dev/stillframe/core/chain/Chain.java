package dev.stillframe.core.chain;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.call.Code;
import dev.stillframe.core.call.Failure;
import dev.stillframe.core.call.Heights;
import dev.stillframe.core.call.Json;
import dev.stillframe.core.call.Refusal;
import dev.stillframe.core.call.Result;
import dev.stillframe.core.catalog.Catalog;
import dev.stillframe.core.catalog.Invocation;
import dev.stillframe.core.cluster.Limit;
import dev.stillframe.core.cluster.Limits;
import dev.stillframe.core.cluster.Topology;
import dev.stillframe.core.run.Budget;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One read's tree of calls. It ends once, when every call has finished or the first refusal has stuck. */
public final class Chain {
    /** The first call, as a given release understands it. */
    @FunctionalInterface
    public interface Opening {
        Invocation bind(Catalog catalog) throws Refusal;
    }

    /** About what a call's own objects take. */
    private static final int CALL_BYTES = 256;

    private final Chains chains;
    private final View view;
    private final Terms terms;
    private final Extras extras;
    private final Opening opening;
    private final Consumer<Chain> done;
    private final Budget spent = new Budget(0, 0, 0);
    private final BitSet touched = new BitSet();
    private final Heights heights;
    private final boolean reusesResults;

    /** The calls that have moved, and not yet concluded. */
    int callsAway;

    /** Set if the {@link Lookahead} is learning from it. */
    Lookahead.@Nullable Lesson lesson;

    private @Nullable Call root;
    private @Nullable Failure refusal;
    private int unfinished;
    private int unconfirmed;
    private boolean over;
    private long heldBytes;

    /** Whether it has a place in the {@link SlowLane}. */
    boolean slow;

    Chain(View view, Terms terms, Extras extras, Opening opening, Consumer<Chain> done) {
        this.chains = view.chains();
        this.view = view;
        view.enter();
        this.terms = terms;
        this.extras = extras;
        this.opening = opening;
        this.done = done;
        this.heights = new Heights(chains.groups());
        this.reusesResults =
                !extras.listsRows() && terms.trail().hops().isEmpty() && chains.groups() <= Lineage.MOST_GROUPS;
    }

    public Terms terms() {
        return terms;
    }

    /** The refusal, or what the first call threw, or null if there is a result. */
    public @Nullable Failure failure() {
        return refusal != null ? refusal : first().failure;
    }

    public Heights heights() {
        return heights;
    }

    public long subReads() {
        return spent.subReads();
    }

    /** The answer's body: the result as JSON, then the other fields. */
    public byte[] toJson(Json.Writer fields) throws Refusal {
        Call first = first();
        long mostBytes = chains.footprint().answerBytes();
        byte[] json = first.convertResult(codec -> Json.objectWithin(mostBytes, out -> {
            out.writeFieldName("result");
            codec.writeJson(first.value, out);
            fields.write(out);
        }));
        if (json == null) {
            throw new Refusal(Json.tooLong(first.path(), mostBytes));
        }
        return json;
    }

    public void writeTrace(@Nullable String traceparent, JsonGenerator out) throws IOException {
        new Trace(chains.topology(), chains.self(), first().startedAt, out).write(first(), traceparent);
    }

    /** Every key and range that the calls of a proving chain read, wherever they ran. */
    public List<Reading> readings() throws Refusal {
        List<Reading> readings =
                first().readings().distinct().limit(Reading.MOST + 1).toList();
        if (readings.size() > Reading.MOST
                || readings.stream().mapToLong(Reading::bytes).sum() > Reading.MOST_BYTES) {
            throw new Refusal(
                    Code.OVER_BUDGET,
                    "the proof would cover more than " + Reading.MOST + " keys and ranges, or " + Reading.MOST_BYTES
                            + " bytes of keys: read less at a time, or ask for no proof");
        }
        return readings;
    }

    /**
     * Whether it may be waiting for a group that does not answer, or whose seals have stopped. A call that has moved
     * may be waiting for any group.
     */
    public boolean mayAwaitSilentGroup(IntPredicate unsealed) {
        return !over
                && (touched.stream().anyMatch(source()::isSilent)
                        || (callsAway > 0 ? IntStream.range(0, chains.groups()) : touched.stream()).anyMatch(unsealed));
    }

    public Conclusion conclusion() {
        if (refusal != null) {
            return new Conclusion(refusal, heights, spent, List.of());
        }
        Call first = first();
        try {
            Result result = first.failure != null
                    ? first.failure
                    : new Result.Value(first.convertResult(codec -> codec.toBytes(first.value)));
            return new Conclusion(result, heights, spent, extras.proving() ? readings() : List.of());
        } catch (Refusal e) {
            return new Conclusion(e.failure(), heights, spent, List.of());
        }
    }

    public boolean isOver() {
        return over;
    }

    /** Ends the chain at once, for a reason that does not depend on which code ran. */
    public void abort(Failure failure) {
        if (!over) {
            refusal = failure;
            over = true;
            chains.ended(this);
        }
    }

    void open() {
        GroupView home = view.group(chains.group());
        Catalog guess = home.catalog();
        try {
            Invocation invocation = opening.bind(guess);
            GroupView group = touch(invocation.shard().group());
            if (!group.catalog().runs(invocation.shard())) {
                invocation = opening.bind(group.catalog());
            }
            root = call(null, invocation);
            if (root != null) {
                begin(root);
            }
        } catch (Refusal e) {
            if (touch(home.number()).catalog() != guess) {
                open();
            } else {
                refuse(e.failure());
            }
        }
    }

    /** Adds a call to the tree, or refuses the chain and returns null. */
    @Nullable
    Call call(@Nullable Call caller, Invocation asked) {
        if (!isRunning()) {
            return null;
        }
        GroupView group = touch(asked.shard().group());
        Call call;
        try {
            call = group.catalog().runs(asked.shard())
                    ? new Call(this, caller, group, asked)
                    : translate(caller, group, asked);
        } catch (Refusal e) {
            refuse(e.failure());
            return null;
        }
        if (call.closesCycle()) {
            refuse(new Failure(Code.CYCLE, "the calls form a cycle: " + call.path() + call.cycleAdvice()));
        } else if (call.depth > limits().get(Limit.CALL_DEPTH)) {
            refuse(new Failure(
                    Code.TOO_DEEP,
                    "the path has too many calls (" + limits().describe(Limit.CALL_DEPTH) + "): " + call.path()));
        } else if (charge(call, 1, 0, 0) && hold(call, CALL_BYTES)) {
            unfinished++;
            return call;
        }
        return null;
    }

    void begin(Call call) {
        call.invocation.shard().countCall();
        call.startedAt = extras.tracing() ? chains.preciseNow() : 0;
        Extras.Gate gate = extras.gate();
        if (gate != null && !(call.parent == null && extras.moved())) {
            gate.pass(call.group.number(), call::wake, this::abort);
        } else if (call.parent == null) {
            call.wake();
        } else if (!reusesResults || !chains.results().reuse(call)) {
            chains.runOrSchedule(call);
        }
    }

    /** Draws on the budget, and returns false if the chain was refused. */
    boolean charge(Call call, long subReads, long steps, long bytes) {
        call.subReads += subReads;
        call.steps += steps;
        call.bytes += bytes;
        spend(subReads, steps, bytes);
        Limit overdrawn = terms.budget().overdrawn();
        if (overdrawn != null) {
            refuse(Budget.over(overdrawn, limits(), call.path()));
        }
        return isRunning();
    }

    /** Counts memory that it keeps until it is reported or the call is abandoned, and returns false if the chain was refused. */
    boolean hold(Call call, long bytes) {
        if (chains.footprint().grow(heldBytes, bytes)) {
            heldBytes += bytes;
            call.heldBytes += bytes;
        } else {
            refuse(chains.footprint().full(call.path(), heldBytes + bytes));
        }
        return isRunning();
    }

    void finished(Call call) {
        call.finishedAt = extras.tracing() ? chains.preciseNow() : 0;
        unfinished--;
        endIfSettled();
    }

    void forget(Call call) {
        spend(-call.subReads, -call.steps, -call.bytes);
        chains.footprint().release(call.heldBytes);
        heldBytes -= call.heldBytes;
        unfinished -= call.finished ? 0 : 1;
    }

    /** Stops every call. The refusal stands once the code that caused it is confirmed. */
    void refuse(Failure failure) {
        if (isRunning()) {
            refusal = failure;
            endIfSettled();
        }
    }

    void confirmed(boolean guessed) {
        unconfirmed--;
        if (!over && !guessed) {
            if (root != null) {
                root.abandon();
            }
            spend(-spent.subReads(), -spent.steps(), -spent.bytes());
            root = null;
            refusal = null;
            open();
        }
        endIfSettled();
    }

    /** Why the deadline was missed, as far as can be told. */
    Failure lateness() {
        String path = root == null ? "the read" : root.path();
        for (int group = touched.nextSetBit(0); group >= 0; group = touched.nextSetBit(group + 1)) {
            String trouble = source().trouble(group);
            if (trouble != null) {
                return new Failure(Code.UNAVAILABLE, path + " ran out of time: " + trouble);
            }
        }
        return new Failure(Code.DEADLINE, path + " missed its deadline");
    }

    long heldBytes() {
        return heldBytes;
    }

    void report() {
        view.leave();
        chains.footprint().release(heldBytes);
        done.accept(this);
        if (refusal != null && root != null) {
            root.discard();
        }
    }

    boolean isRunning() {
        return refusal == null && !over;
    }

    Chains chains() {
        return chains;
    }

    Extras extras() {
        return extras;
    }

    View view() {
        return view;
    }

    Source source() {
        return chains.source();
    }

    Limits limits() {
        return chains.limits();
    }

    private Call first() {
        return Objects.requireNonNull(root);
    }

    private void spend(long subReads, long steps, long bytes) {
        spent.add(subReads, steps, bytes);
        terms.budget().add(-subReads, -steps, -bytes);
    }

    GroupView touch(int number) {
        GroupView group = view.group(number);
        if (!touched.get(number)) {
            touched.set(number);
            unconfirmed += group.confirmFor(this) ? 0 : 1;
        }
        return group;
    }

    /** A call into a group that runs another release, as happens during an upgrade. Values cross as bytes. */
    private Call translate(@Nullable Call caller, GroupView group, Invocation asked) throws Refusal {
        Question question = new Call(this, caller, group, asked).question();
        Call call = new Call(this, caller, group, question.bind(group.catalog(), limits()));
        call.callersCodec = asked.method().result();
        return call;
    }

    private void endIfSettled() {
        if (over || unconfirmed > 0 || (refusal == null && unfinished > 0)) {
            return;
        }
        for (int group = touched.nextSetBit(0); group >= 0; group = touched.nextSetBit(group + 1)) {
            if (!heights.add(group, view.group(group).height())) {
                throw new IllegalStateException("one frame has two heights of " + Topology.groupName(group));
            }
        }
        over = true;
        chains.ended(this);
    }
}
