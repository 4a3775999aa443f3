package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.JsonOutput;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.reads.reuse.Footprint;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Result;
import dev.stillframe.core.runtime.metrics.Counter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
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

    /** Makes a text that holds the result, or gives null if that is too long. */
    @FunctionalInterface
    private interface Body {
        byte @Nullable [] within(long mostBytes, JsonOutput.Text result);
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

    private final ChainHost host;
    private final ChainState state;
    private final CallTree tree;
    private final TouchedGroups groups;
    private final Opening opening;
    private final DiskRounds disk;
    private @Nullable Call root;

    /** The code in which it has found no method to run, if so. */
    private @Nullable Catalog refusedBy;

    private @Nullable ReadRun rootRun;
    private boolean triedCompiled;
    /** The first call of a compiled run that has stopped to wait for the feed. */
    private @Nullable Call awaitingFeed;

    private @Nullable Shard pickedShard;

    Chain(ChainHost host, Terms terms, Extras extras, Opening opening, Runnable wake) {
        this.host = host;
        this.state = new ChainState(terms, extras, new Reservation(host.memory), wake, this::path);
        this.tree = new CallTree(host, state);
        this.groups = tree.groups;
        this.opening = opening;
        this.disk = new DiskRounds(host.source, state);
    }

    /** Runs service code for as long as it can. */
    public Progress advance() {
        while (state.beginPass()) {
            pass();
            state.endPass();
            if (!state.isTooLong()
                    && !disk.isUnderWay()
                    && awaitingFeed == null
                    && groups.areConfirmed()
                    && (state.refusal() != null || tree.isFinished())) {
                state.end();
            }
        }
        if (!state.hasEnded() && !state.isTooLong()) {
            state.holdFetched(0);
        }
        return state.hasEnded() ? Progress.ENDED : state.isTooLong() ? Progress.TOO_LONG : Progress.WAITING;
    }

    /** Before it first advances: has it note what it depends on. */
    public void recordFootprint() {
        tree.recordsFootprint = true;
    }

    /** Once it has ended: what it depends on, if it was to note that, and ran as compiled code. */
    public @Nullable Footprint footprint() {
        return tree.footprint;
    }

    /** Once it has ended: the lost times of the groups that it entered. */
    public List<LostTime> lost() {
        return groups.lost();
    }

    /** Ends the chain at once, for a reason that does not depend on which code ran. */
    public void abort(Failure failure) {
        state.abort(failure);
    }

    /** Why a group that it has entered is not answering, or its code cannot run here. Null if all is well. */
    public @Nullable String trouble() {
        return groups.trouble();
    }

    /** Whether it waits for code whose jar is not on this node. */
    public boolean lacksJar() {
        return groups.lacksJar();
    }

    public boolean hasEntered(IntPredicate which) {
        return groups.entered().anyMatch(which);
    }

    /** Once it has ended: refuses a token if a group that it entered may have lost what that has seen, or returns the next token's mark. */
    public long requireKept(String service, long frame, long mark) throws Refusal {
        List<LostTime> lost = groups.lost();
        LostTime.requireKept(
                refusedBy == null
                        ? lost
                        : LostTime.explainingRefusal(lost, refusedBy, service, ChainHost.homeGroup(host.settings)),
                frame,
                mark);
        return LostTime.markAfter(lost, frame, mark);
    }

    /**
     * Once it has ended: refuses a client's read of a group that has stopped, since the restored cluster may have later rows. An
     * update's read stands, for its own group runs, and so there is no final backup yet.
     */
    public void requireNoneStopped() throws Refusal {
        groups.requireNoneStopped();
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
        if (state.hasEnded()) {
            tree.writeLog();
        } else {
            state.refund();
        }
        state.end();
        root = null;
        rootRun = null;
        tree.clear();
        state.memory.release();
    }

    public Terms terms() {
        return state.terms;
    }

    /** The refusal, or what the first call threw, or null if there is a result. */
    public @Nullable Failure failure() {
        return state.refusal() != null ? state.refusal() : first().notes().failure;
    }

    public Heights heights() {
        return groups.heights();
    }

    /** The name of the shard that it has begun on, if that was {@linkplain Invocation#anyShard left to it}. */
    public @Nullable String pickedShard() {
        return pickedShard == null ? null : pickedShard.name();
    }

    public long subReads() {
        return state.spent.subReads();
    }

    /** About the size of the rows that its calls have read. */
    public long rowBytes() {
        return state.rowBytes;
    }

    /** The groups that its calls have entered on this node. */
    public IntStream enteredGroups() {
        return groups.entered();
    }

    /** Whether a call has moved to another node, where it may enter any group. */
    public boolean hasCallsAway() {
        return groups.hasCallsAway();
    }

    /** Whether its result may depend on {@code cx.now()}. A call that moved does not say. */
    public boolean mayBeToldTime() {
        return state.toldTime || hasCallsAway();
    }

    /** Every key and range that the calls of a proving chain read, wherever they ran. */
    public List<Reading> readings() throws Refusal {
        return tree.lookups.readings();
    }

    /** The answer's body: the result as JSON, then the other fields. */
    public byte[] toJson(JsonOutput.Text fields) throws Refusal {
        return write((mostBytes, result) -> Json.resultWithin(mostBytes, result, fields));
    }

    public Codec resultType() {
        return first().method.result();
    }

    /** The result alone. */
    public byte[] resultJson() throws Refusal {
        return write(JsonOutput::within);
    }

    private byte[] write(Body body) throws Refusal {
        Call first = first();
        long mostBytes = host.memory.answerBytes();
        byte[] json = tree.convertResult(first, _ -> body.within(mostBytes, out -> tree.writeJson(first, out)));
        if (json == null) {
            throw new Refusal(Json.tooLong(path(), mostBytes));
        }
        return json;
    }

    /** Its calls so far, as JSON. Null if it has made none. */
    public @Nullable String trace(@Nullable String traceparent) {
        Call first = root;
        if (first == null) {
            return null;
        }
        Heights known = state.hasEnded() && state.refusal() == null ? heights() : new Heights(0);
        long nowMicros = host.clock.getAsLong();
        return new String(
                Json.value(out -> new Trace(host.settings, known, first, nowMicros, out).write(traceparent)),
                StandardCharsets.UTF_8);
    }

    /** How it ended, for a caller that runs elsewhere. */
    public Conclusion conclusion() {
        Failure refusal = state.refusal();
        Budget spent = state.spent;
        if (refusal != null) {
            return new Conclusion(refusal, true, heights(), spent, List.of(), List.of());
        }
        Call first = first();
        try {
            Failure thrown = first.notes().failure;
            Result result = thrown != null
                    ? thrown
                    : new Result.Value(tree.convertResult(
                            first, codec -> first.shard.program().requireFaithful(codec, codec.toBytes(first.value))));
            return new Conclusion(result, false, heights(), spent, readings(), groups.lost());
        } catch (Refusal e) {
            return new Conclusion(e.failure(), true, heights(), spent, List.of(), List.of());
        }
    }

    private void pass() {
        if (!groups.confirmGuesses() || awaitingFeed != null) {
            tree.startOver(root);
            root = null;
            awaitingFeed = null;
        }
        if (!state.isRunning()) {
            return;
        }
        if (root == null) {
            open();
        } else {
            Objects.requireNonNull(rootRun).resume(root);
        }
    }

    private void open() {
        int depth = 1 + state.terms.trail().hops().size();
        try {
            Invocation placed = tree.decode(this::path, this::bindFirst);
            tree.firstJson = placed.json();
            pickedShard = placed.anyShard() ? placed.shard() : null;
            root = tree.add(null, null, depth, placed.shard(), placed.method(), placed.argument(), placed.byNumber());
        } catch (Refusal e) {
            state.refuse(e.failure());
        }
        if (root != null && (triedCompiled || !runCompiled(root))) {
            rootRun = new ReadRun(tree, root, depth);
            rootRun.beginAll(root);
        }
    }

    /** Gives compiled code its chance. Returns false if it has run nothing. If it falls back, the chain opens again. */
    private boolean runCompiled(Call first) {
        triedCompiled = true;
        if (!host.compiled.isPossible()) {
            return false;
        }
        LinkedCode code = host.codeOf(first.shard);
        Experience experience = code.experienceOf(first.method);
        Fallback obstacle = !isPlain()
                ? Fallback.FEATURE
                : !groups.areConfirmed() ? Fallback.MISSING_ROWS : experience.isPaused() ? Fallback.PAUSED : null;
        if (obstacle == Fallback.MISSING_ROWS && awaitFeed(first, first.shard.group())) {
            return true;
        }
        if (obstacle != null) {
            host.counters.increment(obstacle.counter);
            return false;
        }
        Fallback fallback;
        disk.beforeRun();
        try {
            fallback = host.compiled.run(tree, first, code);
        } finally {
            disk.afterRun();
        }
        if (fallback == Fallback.MISSING_ROWS && awaitFeed(first, host.compiled.lateGroup)) {
            return true;
        }
        if (fallback != null) {
            tree.startOver(first);
            root = null;
            fallBack(fallback, experience);
        } else if (first.isFinished()) {
            host.counters.increment(Counter.READS_COMPILED);
            experience.succeeded();
        }
        return true;
    }

    /**
     * If the feed is about to bring a group to the frame, has the chain wait for it and then start again as compiled code. The
     * general engine is cold just when many reads are late. It takes over only once the group's state has been fetched instead.
     */
    private boolean awaitFeed(Call first, int group) {
        if (group == Topology.NO_GROUP
                || !host.source.awaitsFeed(group, state.terms)
                || tree.lookups.await(group, Lookups.DEPLOYMENT_KEY).isFilled()) {
            return false;
        }
        tree.startOver(first);
        // The group stays entered, so that the chain can say what it waits for.
        groups.enter(group);
        disk.release();
        root = null;
        awaitingFeed = first;
        triedCompiled = false;
        return true;
    }

    /** Rows on this node's disk say nothing against the method, and once they have come, compiled code runs again. */
    private void fallBack(Fallback why, Experience experience) {
        if (why != Fallback.MISSING_ROWS || !disk.areLacking()) {
            experience.fellBack();
        } else if (disk.await()) {
            triedCompiled = false;
            return;
        }
        host.counters.increment(why.counter);
        disk.release();
        open();
    }

    /** Whether it begins at a client or at an update, and wants nothing but its result. */
    private boolean isPlain() {
        Extras extras = state.extras;
        return !extras.tracing()
                && !extras.proving()
                && extras.gate() == null
                && !extras.moved()
                && state.terms.trail().hops().size() == (state.terms.trail().forUpdate() ? 1 : 0);
    }

    private Invocation bindFirst() throws Refusal {
        Catalog catalog = host.source.likelyCatalog();
        Invocation invocation;
        try {
            invocation = opening.bind(catalog);
        } catch (Refusal e) {
            // That was only a guess, and so the word of some group is needed.
            int group = ChainHost.homeGroup(host.settings);
            Catalog home = groups.enter(group);
            refusedBy = home;
            if (home.mayAwaitEquipment(host.settings.topology(), group)) {
                throw new Refusal(
                        Code.UNAVAILABLE,
                        Topology.groupName(group) + " is new, and may not have every application yet");
            }
            if (home == catalog) {
                throw e;
            }
            invocation = opening.bind(home);
        }
        refusedBy = null;
        return groups.place(invocation, opening::bind);
    }

    private String path() {
        Call first = root != null ? root : awaitingFeed;
        return first == null ? "the read" : tree.paths.describe(first);
    }

    private Call first() {
        return Objects.requireNonNull(root);
    }
}
