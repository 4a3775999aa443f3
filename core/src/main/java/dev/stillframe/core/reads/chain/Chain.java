package dev.stillframe.core.reads.chain;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.group.run.Logged;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Result;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One read's tree of calls, at one frame. It runs in <em>passes</em>. A pass runs every call that can run, each callee
 * inside its caller, and notes what they lack. With every row at hand the first pass is the last. Otherwise the next
 * begins once all that was noted has come, and runs only the calls that have not finished.
 */
public final class Chain {
    /** The first call, as a given release understands it. */
    @FunctionalInterface
    public interface Opening {
        Invocation bind(Catalog catalog) throws Refusal;
    }

    /** Where {@link #advance} has left it. */
    public enum Progress {
        /** It will call its waker. */
        WAITING,
        /** Every call has finished, or a refusal stands. */
        ENDED,
        /** It needs more effort than it was allowed, and cannot go on. */
        TOO_LONG
    }

    /** About what a call's own objects take. */
    private static final int CALL_BYTES = 256;

    /** About what the platform spends on a run, in steps. */
    private static final int RUN_EFFORT = 100;

    /** Groups disagree about a shard's place only while it moves, so a longer search is following guesses in a ring. */
    private static final int MOST_REDIRECTIONS = 16;

    final Chains chains;
    final Terms terms;
    final Extras extras;
    final Lookups lookups;
    final TouchedGroups groups;
    final Repeats repeats = new Repeats();

    private final Opening opening;
    private final Runnable wake;
    private final Budget spent = new Budget(0, 0, 0);
    private final Footprint.Share memory;
    private final List<Logged> logged = new ArrayList<>(0);

    private @Nullable Call root;
    private @Nullable Failure refusal;

    /** The fetches, moves and consensus rounds that the next pass needs. */
    private int awaited;

    private int unfinishedCalls;
    private long effort;

    /** The part of its memory that its calls hold. The rest is rows that were fetched. */
    private long callBytes;

    private boolean tooLong;
    private boolean ended;

    Chain(Chains chains, Terms terms, Extras extras, Opening opening, Runnable wake) {
        this.chains = chains;
        this.terms = terms;
        this.extras = extras;
        this.opening = opening;
        this.wake = wake;
        this.memory = chains.footprint.share();
        this.lookups = new Lookups(this);
        this.groups = new TouchedGroups(this);
    }

    /** Runs service code for as long as it can. */
    public Progress advance() {
        while (awaited == 0 && !ended && !tooLong) {
            // The pass counts as awaited, so that what arrives during it wakes nobody.
            awaited++;
            pass();
            awaited--;
            ended |= !tooLong && groups.areConfirmed() && (refusal != null || unfinishedCalls == 0);
        }
        if (!ended && !tooLong && !memory.settle()) {
            abort(memory.full(path()));
        }
        return ended ? Progress.ENDED : tooLong ? Progress.TOO_LONG : Progress.WAITING;
    }

    /** Ends the chain at once, for a reason that does not depend on which code ran. */
    public void abort(Failure failure) {
        if (!ended) {
            refusal = failure;
            ended = true;
            wake.run();
        }
    }

    /** Why a group that it has entered is not answering, or its code cannot run here. Null if all is well. */
    public @Nullable String trouble() {
        return groups.trouble();
    }

    /** Why its deadline was missed, as far as can be told. */
    public Failure lateness() {
        String trouble = trouble();
        return trouble == null
                ? new Failure(Code.DEADLINE, path() + " missed its deadline")
                : new Failure(Code.UNAVAILABLE, path() + " ran out of time: " + trouble);
    }

    /** Gives back its memory and whatever of the budget it will not be charged for. A late answer then finds nothing. */
    public void close() {
        if (ended) {
            logged.forEach(lines -> lines.writeTo(chains.log));
        } else {
            spend(-spent.subReads(), -spent.steps(), -spent.bytes());
        }
        ended = true;
        root = null;
        logged.clear();
        lookups.clear();
        repeats.clear();
        memory.release();
    }

    public Terms terms() {
        return terms;
    }

    /** The refusal, or what the first call threw, or null if there is a result. */
    public @Nullable Failure failure() {
        return refusal != null ? refusal : first().notes().failure;
    }

    public Heights heights() {
        return groups.heights();
    }

    public long subReads() {
        return spent.subReads();
    }

    /** The groups that its calls have entered on this node. */
    public IntStream enteredGroups() {
        return groups.entered();
    }

    /** Whether a call has moved to another node, where it may enter any group. */
    public boolean hasCallsAway() {
        return groups.hasCallsAway();
    }

    /** Every key and range that the calls of a proving chain read, wherever they ran. */
    public List<Reading> readings() throws Refusal {
        return lookups.readings();
    }

    /** The answer's body: the result as JSON, then the other fields. */
    public byte[] toJson(Json.Writer fields) throws Refusal {
        Call first = first();
        long mostBytes = chains.footprint.answerBytes();
        byte[] json = first.convertResult(codec -> Json.resultWithin(mostBytes, codec, first.value, fields));
        if (json == null) {
            throw new Refusal(Json.tooLong(path(), mostBytes));
        }
        return json;
    }

    public void writeTrace(@Nullable String traceparent, JsonGenerator out) throws IOException {
        new Trace(chains.settings, heights(), first(), out).write(traceparent);
    }

    /** How it ended, for a caller that runs elsewhere. */
    public Conclusion conclusion() {
        if (refusal != null) {
            return new Conclusion(refusal, heights(), spent, List.of());
        }
        Call first = first();
        try {
            Failure thrown = first.notes().failure;
            Result result = thrown != null
                    ? thrown
                    : new Result.Value(first.convertResult(codec -> codec.toBytes(first.value)));
            return new Conclusion(result, heights(), spent, readings());
        } catch (Refusal e) {
            return new Conclusion(e.failure(), heights(), spent, List.of());
        }
    }

    private void pass() {
        if (!groups.confirmGuesses()) {
            startOver();
        }
        if (!isRunning()) {
            return;
        }
        if (root == null) {
            open();
        } else {
            root.resume();
        }
    }

    /** Forgets all that ran on a wrong guess of the code. The rows that have come are still good. */
    private void startOver() {
        if (root != null) {
            root.abandon();
        }
        memory.subtract(callBytes);
        callBytes = 0;
        spend(-spent.subReads(), -spent.steps(), -spent.bytes());
        root = null;
        refusal = null;
        logged.clear();
        groups.clear();
        repeats.clear();
        lookups.forgetReadings();
    }

    private void open() {
        Catalog catalog = chains.source.likelyCatalog();
        try {
            Invocation invocation;
            try {
                invocation = opening.bind(catalog);
            } catch (Refusal e) {
                // That was only a guess, and so the word of some group is needed.
                int group = Chains.homeGroup(chains.settings);
                Catalog home = groups.enter(group);
                if (home.mayAwaitEquipment(chains.settings.topology(), group)) {
                    throw new Refusal(
                            Code.UNAVAILABLE, Topology.groupName(group) + " is new, and has no applications yet");
                }
                if (home == catalog) {
                    throw e;
                }
                invocation = opening.bind(home);
            }
            root = call(null, place(invocation, opening));
        } catch (Refusal e) {
            refuse(e.failure());
        }
        if (root != null) {
            chains.prefetcher.begin(root);
        }
    }

    /** Adds a call to the tree, or refuses the chain and returns null. */
    @Nullable
    Call call(@Nullable Call caller, Invocation asked) {
        Call call;
        try {
            call = groups.runs(asked.shard()) ? new Call(this, caller, asked) : translate(caller, asked);
        } catch (Refusal e) {
            refuse(e.failure());
            return null;
        }
        Limits limits = chains.limits;
        if (Paths.closesCycle(call)) {
            refuse(Paths.cycle(call));
        } else if (call.depth > chains.mostDepth) {
            refuse(new Failure(
                    Code.TOO_DEEP,
                    "the path has too many calls (" + limits.describe(Limit.CALL_DEPTH) + "): "
                            + Paths.describe(call)));
        } else if (charge(call, 1, 0, 0) && hold(call, CALL_BYTES)) {
            unfinishedCalls++;
            return call;
        }
        return null;
    }

    /** A call into a group that runs another release, as during an upgrade, or has given the shard away. Values cross as bytes. */
    private Call translate(@Nullable Call caller, Invocation asked) throws Refusal {
        Question question = Question.of(asked, chains.limits);
        Call call = new Call(this, caller, place(asked, catalog -> question.bind(catalog, chains.limits)));
        call.editNotes().callersCodec = asked.method().result();
        return call;
    }

    /** Binds a call again until it names a group whose own catalog agrees that the shard is there. */
    private Invocation place(Invocation guess, Opening binding) throws Refusal {
        Invocation invocation = guess;
        for (int left = MOST_REDIRECTIONS; left > 0; left--) {
            Catalog catalog = groups.enter(invocation.shard().group());
            if (catalog.runs(invocation.shard())) {
                return invocation;
            }
            invocation = binding.bind(catalog);
        }
        throw new Refusal(Code.UNAVAILABLE, "no group has " + guess.shard().name() + " in this frame");
    }

    /** Whether calls may still run. Once it is false, each returns as soon as it needs a callee. */
    boolean isRunning() {
        return refusal == null && !ended && !tooLong;
    }

    boolean hasEnded() {
        return ended;
    }

    /** Stops every call. The refusal stands once the code that caused it is confirmed. */
    void refuse(Failure failure) {
        if (isRunning()) {
            refusal = failure;
        }
    }

    /** Holds the next pass back until there has been one more {@link #arrived}. */
    void await() {
        awaited++;
    }

    void arrived() {
        if (awaited <= 0) {
            throw new IllegalStateException("something arrived that no chain awaited");
        }
        if (--awaited == 0 && !ended) {
            wake.run();
        }
    }

    /** Draws on the budget, and returns false if the chain was refused. */
    boolean charge(Call call, long subReads, long steps, long bytes) {

        call.steps += steps;
        call.bytes += bytes;
        spend(subReads, steps, bytes);
        Limit overdrawn = terms.budget().overdrawn();
        if (overdrawn != null) {
            refuse(Budget.over(overdrawn, chains.limits, Paths.describe(call)));
        }
        return isRunning();
    }

    /** Counts memory that a call keeps, and returns false if the chain was refused. */
    boolean hold(Call call, long bytes) {
        callBytes += bytes;
        if (!memory.add(bytes)) {
            refuse(memory.full(Paths.describe(call)));
        }
        return isRunning();
    }

    /** Counts rows that have come between passes. */
    void holdFetched(long bytes) {
        if (!memory.add(bytes) || !memory.settle()) {
            abort(memory.full(path()));
        }
    }

    /** The steps that the next run may take before the chain is too long for its thread. */
    long effortLeft() {
        return extras.mostEffort() - effort;
    }

    /** Counts a run, finished or not, against the effort that its thread allows. */
    void ran(long steps) {
        effort += RUN_EFFORT + steps;
        tooLong |= effort > extras.mostEffort() && isRunning();
    }

    void log(Logged lines) {
        if (!lines.lines().isEmpty()) {
            logged.add(lines);
        }
    }

    void finished() {
        unfinishedCalls--;
    }

    /** Gives back what one call has drawn from the budget, as if it had never been made. */
    void forget(Call call) {
        Conclusion away = call.isFinished() ? call.notes().concluded : null;
        spend(away == null ? -1 : -away.spent().subReads(), -call.steps, -call.bytes);
        unfinishedCalls -= call.isFinished() ? 0 : 1;
    }

    private void spend(long subReads, long steps, long bytes) {
        spent.add(subReads, steps, bytes);
        terms.budget().add(-subReads, -steps, -bytes);
    }

    private String path() {
        return root == null ? "the read" : Paths.describe(root);
    }

    private Call first() {
        return Objects.requireNonNull(root);
    }
}
