package dev.stillframe.core.reads.chain;

import dev.stillframe.api.Caller;
import dev.stillframe.api.Row;
import dev.stillframe.core.app.OverBudget;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.codec.BadValueException;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.KeyWord;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.Skew;
import dev.stillframe.core.group.lent.Loan;
import dev.stillframe.core.group.run.Tables;
import dev.stillframe.core.reads.prefetch.Lesson;
import dev.stillframe.core.reads.prefetch.Plan;
import dev.stillframe.core.reads.reuse.CallKey;
import dev.stillframe.core.reads.reuse.Dependencies;
import dev.stillframe.core.reads.reuse.Prices;
import dev.stillframe.core.reads.reuse.Reuse;
import dev.stillframe.core.reads.store.Cursor;
import dev.stillframe.core.reads.store.HashedRow;
import dev.stillframe.core.reads.store.TableHandle;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.sandbox.Meter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one thread's reads, each as plain nested calls of {@linkplain CompiledMethod compiled code}.
 *
 * <p>It only ever succeeds. It cannot wait and it refuses nothing: at anything unusual it halts the meter, which no service code
 * can get past, and the general engine runs the read from its start. When it does succeed, the result, the heights and the
 * charges are those that {@link ReadRun} would have come to.
 */
final class CompiledRun {
    private static final FirstCall[] NO_CALLS = {};
    private static final int MOST_CALLS_AHEAD = 256;

    final Spending spending;
    final long mostValueBytes;

    /** For this thread's {@link CallKey}s, by their form. */
    final Encoder[] keyBuffers = {new Encoder(), new Encoder()};

    private final ChainHost host;
    private final @Nullable Cursor cursor;
    private final @Nullable Reuse reuse;
    final @Nullable Reuser reuser;
    private final CallStack stack = new CallStack();
    private final UnlentRows unlent = new UnlentRows();

    /** By group, the {@link #serial} of the last read that could call any of its shards. */
    private final long[] enteredIn = new long[Topology.MOST_GROUPS];

    // The rest is of the read that is under way.

    /** Reads are numbered from 1, so that nothing needs clearing after one. */
    long serial;

    Meter meter = Meter.current();

    @Nullable
    FirstCall[] firstCalls = NO_CALLS;

    /** Whether the running call's rows have been sought ahead, or it is part of a lesson. */
    boolean foreseen;

    /** Set while a call runs whose result may be kept, and throughout a watched read. */
    @Nullable
    Dependencies recording;

    /** How many calls came before the innermost record began. A repeat of one of those would hide its rows from that. */
    long callsBeforeRecord;

    /** Set once the first call's JSON has been found, or is to be kept. */
    @Nullable
    KeptAnswer answer;

    /** The group whose state the last run lacked at its frame, if that is what stopped it. */
    int lateGroup;

    private boolean reusing;
    /** Whether the rows of the next call at the head of a plan have been sought already. */
    private boolean soughtWithOthers;

    private @Nullable Shard firstShard;
    private @Nullable CallTree tree;
    private @Nullable Lesson lesson;

    /** The lesson, if it is to see the rows beneath kept results. */
    private @Nullable Lesson deepLesson;

    private Fallback fallback = Fallback.LIMIT;
    private long frame;
    private int mostDepth;
    private int lookups;

    /** How many calls are under way. */
    private int depth;

    /** Rises whenever a call learns who made it. */
    private long callersTold;

    CompiledRun(ChainHost host) {
        this.host = host;
        this.cursor = host.source.cursor();
        this.spending = new Spending(stack);
        this.mostValueBytes = host.mostValueBytes;
        this.reuse = host.source.reuse();
        this.reuser = reuse == null || cursor == null ? null : new Reuser(this, host, reuse, cursor);
    }

    Reuse.@Nullable Scope scopeOf(Placement placement) {
        return reuse == null ? null : reuse.scopeOf(placement);
    }

    boolean isPossible() {
        return cursor != null && host.source.isStrict();
    }

    /** Finishes a chain's first call, or stops the chain as too long for its thread. Otherwise it returns why it could not. */
    @Nullable
    Fallback run(CallTree chain, Call first, LinkedCode code) {
        Cursor rows = Objects.requireNonNull(cursor);
        long lookedUp = rows.lookups();
        begin(chain, first.shard, code);
        try {
            Object result = runMetered(code.calleeOf(first.method, first.shard), first);
            if (result != ServiceMethod.HALTED && spending.settle(chain, first)) {
                finish(chain, first, result);
                return null;
            }
            spending.release();
            if (!spending.isTooLong()) {
                rows.discount(rows.lookups() - lookedUp);
                return fallback;
            }
            chain.state.rowBytes += spending.rowBytes();
            chain.state.stopAsTooLong();
            return null;
        } finally {
            tree = null;
            firstShard = null;
            answer = null;
            recording = null;
            lesson = null;
            deepLesson = null;
            firstCalls = NO_CALLS;
            stack.clear();
            spending.end();
        }
    }

    private void begin(CallTree chain, Shard first, LinkedCode code) {
        List<Question> hops = chain.state.terms.trail().hops();
        serial++;
        tree = chain;
        firstShard = first;
        meter = Meter.current();
        firstCalls = new FirstCall[FirstCall.SLOTS];
        foreseen = false;
        fallback = Fallback.LIMIT;
        lateGroup = Topology.NO_GROUP;
        frame = chain.state.terms.frame();
        mostDepth = host.mostDepth - hops.size();
        callsBeforeRecord = 0;
        soughtWithOthers = false;
        reusing = reuser != null
                && reuser.begin(
                        frame,
                        hops.isEmpty()
                                ? Topology.NO_GROUP
                                : code.groupOf(hops.getFirst().shard()));
        if (chain.recordsFootprint && reuser != null) {
            recording = reuser.recordWhole();
        }
        lookups = 0;
        depth = 0;
        spending.begin(chain.state, meter);
    }

    private @Nullable Object runMetered(Callee callee, Call first) {
        try {
            return first.shard
                    .program()
                    .metered(spending.allowance, () -> open(callee, first.argument, first.byNumber));
        } catch (OverBudget _) {
            return ServiceMethod.HALTED;
        }
    }

    /** A client's call may be answered with JSON that was kept. */
    private @Nullable Object open(Callee callee, @Nullable Object argument, boolean byNumber) {
        Reusable json = reusing && !tree().state.terms.trail().forUpdate() ? callee.experience.asJson : null;
        byte[] text = tree().firstJson;
        return reuser != null
                        && json != null
                        && text != null
                        && json.gains().countCall()
                        && reuser.wantsAnswer(callee, json, text)
                ? reuser.call(callee, json, argument, byNumber)
                : seekAndCall(callee, argument, byNumber);
    }

    private void finish(CallTree chain, Call first, @Nullable Object result) {
        chain.keptAnswer = answer;
        if (reuser != null) {
            reuser.succeeded();
            chain.footprint = chain.recordsFootprint ? reuser.footprint() : null;
        }
        first.shard.countCall(meter);
        chain.lookups.count(first, lookups, 0);
        if (result instanceof Failure rejection) {
            chain.fail(first, rejection);
        } else {
            chain.finish(first, result);
        }
    }

    // Calls

    /** Counts a call that is about to be made, and enters its group. */
    void announce(Callee callee) {
        if (!spending.call() || depth >= mostDepth || callee.runningIn == serial) {
            throw giveUp(Fallback.LIMIT);
        }
        if (enteredIn[callee.group] != serial) {
            enter(callee.home());
        }
        if (depth > 0) {
            callee.callCount.increment();
        }
        if (recording != null && reuser != null) {
            reuser.called(callee, depth);
        }
    }

    /** Steps into a call, and returns what {@link #ascend} needs. */
    int descend(Callee callee) {
        stack.set(depth++, callee.place);
        return meter.freshStack();
    }

    void ascend(int frames) {
        depth--;
        meter.frames = frames;
        meter.proceed();
        spending.keepRoom();
    }

    /** Makes a call of a recursive method, which may be running further up as well. */
    @Nullable
    Object recurse(Callee callee, @Nullable Object argument, boolean byNumber) {
        long steps = meter.steps();
        long bytes = meter.bytes();
        stack.set(depth, callee.place);
        int length;
        try {
            length = stack.pushArgument(depth, callee.method().argument(), argument);
        } catch (Throwable _) {
            throw giveUp(Fallback.EXCEPTION);
        }
        meter.restore(steps, bytes);
        // The chain has paid for its first call's argument.
        meter.loop(depth == 0 ? 0 : length / Paths.ENCODED_BYTES_PER_STEP, 0);
        spending.requireRoom();
        if (stack.closesCycle(depth)) {
            throw giveUp(Fallback.LIMIT);
        }
        boolean outerByNumber = callee.byNumber;
        Object result = callee.compiled.obtain(callee, argument, byNumber);
        callee.byNumber = outerByNumber;
        stack.dropArgument(depth);
        return result;
    }

    /** Makes the read's first call of a method, and keeps it for those that may repeat it. */
    @Nullable
    Object callFirst(Callee callee, @Nullable Object argument, boolean byNumber) {
        long steps = spending.steps();
        long bytes = spending.bytes();
        long before = spending.calls() + callersTold;
        Object result = callee.compiled.obtain(callee, argument, byNumber);
        firstCalls[FirstCall.slotOf(callee.method())] = spending.calls() + callersTold == before
                ? new FirstCall(
                        callee,
                        argument,
                        byNumber,
                        result,
                        spending.steps() - steps,
                        spending.bytes() - bytes,
                        spending.calls())
                : FirstCall.UNREPEATABLE;
        return result;
    }

    @Nullable
    Object repeat(FirstCall first) {
        spending.spare(first.steps(), first.bytes());
        return first.result();
    }

    /** Makes a call that no plan of a caller's covers. */
    @Nullable
    Object seekAndCall(Callee callee, @Nullable Object argument, boolean byNumber) {
        if (isLikelyKept(callee)) {
            return callee.compiled.call(callee, argument, byNumber);
        }
        Invocation call = new Invocation(callee.home(), callee.method(), argument, byNumber);
        return watch(callee, call, seek(callee, call), false);
    }

    /** Runs a call that has been announced, and whose caller's plan had expected to find its result. */
    @Nullable
    Object seekAndInvoke(Callee callee, @Nullable Object argument, boolean byNumber) {
        Invocation call = new Invocation(callee.home(), callee.method(), argument, byNumber);
        boolean sought = soughtWithOthers || seek(callee, call);
        soughtWithOthers = false;
        return watch(callee, call, sought, true);
    }

    /** Makes calls of one method, with their rows sought ahead, and returns what each came to. */
    List<@Nullable Object> callEach(LinkedCode code, List<Invocation> calls) {
        List<@Nullable Object> results = new ArrayList<>(calls.size());
        for (int done = 0; done < calls.size(); done += Prefetcher.STRIDE) {
            Invocation[] stride = new Invocation[Math.min(Prefetcher.STRIDE, calls.size() - done)];
            for (int i = 0; i < stride.length; i++) {
                stride[i] = calls.get(done + i);
            }
            Callee[] callees = code.calleesOf(stride[0].method());
            Reusable reusable = callees[0].reusable;
            if (reuser != null && reusable != null && isLikelyKept(callees[0])) {
                boolean sought = seek(callees[0], reuser.withoutResults(callees, reusable, stride), calls, done);
                for (Invocation call : stride) {
                    soughtWithOthers = sought;
                    results.add(
                            callees[0].compiled.call(callees[call.shard().index()], call.argument(), call.byNumber()));
                }
                soughtWithOthers = false;
            } else {
                boolean sought = seek(callees[0], stride, calls, done);
                try {
                    for (Invocation call : stride) {
                        results.add(watch(callees[call.shard().index()], call, sought, false));
                    }
                } catch (Error stop) {
                    seekOnDisk(callees[0], calls.stream().skip(results.size()));
                    throw stop;
                }
            }
        }
        return results;
    }

    /** For a call that named its shard, and has been stopped. */
    void seekInNextShards(Callee[] shards, Callee stopped, @Nullable Object argument) {
        seekOnDisk(
                stopped,
                Arrays.stream(shards)
                        .skip(stopped.home().index() + 1L)
                        .limit(stopped.experience.onDisk.shardsAhead())
                        .map(next -> new Invocation(next.home(), stopped.method(), argument, true)));
    }

    /** If a call was stopped for rows on disk, those of the calls that would have followed it come in the same round. */
    private void seekOnDisk(Callee stopped, Stream<Invocation> later) {
        if (cursor != null && cursor.lacksPages()) {
            Plan plan = stopped.experience.onDisk.plan(stopped.experience.compiledHabit.plan());
            var _ = host.prefetcher.seek(
                    plan, later.limit(MOST_CALLS_AHEAD).toArray(Invocation[]::new), tree().lookups);
        }
    }

    private boolean seek(Callee callee, Invocation call) {
        return seek(callee, new Invocation[] {call}, List.of(), 0);
    }

    /** Seeks the rows of the stride that follows so many calls. If some rows must come from disk, those of the later calls come in the same round. */
    private boolean seek(Callee callee, Invocation[] stride, List<Invocation> calls, int done) {
        Plan plan = callee.experience.compiledHabit.plan();
        boolean sought = host.prefetcher.seek(plan, stride, tree().lookups);
        if (cursor == null || !cursor.lacksPages()) {
            return sought;
        }
        List<Invocation> later = calls.subList(Math.min(done + Prefetcher.STRIDE, calls.size()), calls.size());
        var _ = host.prefetcher.seek(
                plan, later.stream().limit(MOST_CALLS_AHEAD).toArray(Invocation[]::new), tree().lookups);
        throw giveUp(Fallback.MISSING_ROWS);
    }

    /** Makes a call at the head of a plan, and has it watched while that plan is being learnt. */
    private @Nullable Object watch(Callee callee, Invocation call, boolean sought, boolean announced) {
        boolean outerForeseen = foreseen;
        Lesson outer = lesson;
        Lesson own = callee.experience.compiledHabit.watch(call);
        if (own == null && outer == null) {
            own = callee.experience.onDisk.watch(call);
            deepLesson = own;
        }
        lesson = own;
        foreseen = sought || own != null;
        Object result = announced
                ? callee.compiled.invoke(callee, call.argument(), call.byNumber())
                : callee.compiled.call(callee, call.argument(), call.byNumber());
        if (own != null && !(result instanceof Failure)) {
            own.end();
        }
        foreseen = outerForeseen;
        lesson = outer;
        return result;
    }

    /** What an update's calls read in its own shard must be noted, which only the general engine does. */
    private void enter(Shard shard) {
        List<Question> hops = tree().state.terms.trail().hops();
        if (!hops.isEmpty() && shard.name().equals(hops.getFirst().shard())) {
            throw giveUp(Fallback.FEATURE);
        }
        enter(shard.group(), shard.placement());
    }

    private void enter(int group, Placement placement) {
        TouchedGroups groups = tree().groups;
        if (!groups.isKnownToRun(group, placement)) {
            GroupState state = host.source.stateOf(group, frame);
            if (state == null) {
                lateGroup = group;
                throw giveUp(Fallback.MISSING_ROWS);
            }
            if (state.catalog().isQuarantined() || !groups.runs(group, placement, state)) {
                throw giveUp(Fallback.OTHER_RELEASE);
            }
        }
        enteredIn[group] = tree().state.terms.trail().hops().isEmpty() ? serial : 0;
    }

    Caller caller(LinkedCode code) {
        callersTold++;
        if (recording != null) {
            recording.spoilForReuse();
        }
        return depth == 1
                ? tree().state.terms.trail().caller()
                : new Caller.Inside(
                        code.methodOf(stack.methodAt(depth - 2)).service().name());
    }

    /** As the general engine admits a value that is about to pass between services. */
    @Nullable
    Object admit(Codec codec, @Nullable Object value) {
        try {
            return codec.admit(value, mostValueBytes);
        } catch (BadValueException e) {
            if (e.isTooLarge()) {
                throw giveUp(Fallback.LIMIT);
            }
            throw e;
        }
    }

    // Reuse

    /** Null if the call must run, as it must while a lesson is to see the rows that it usually reads. */
    @Nullable
    Reuser reuserFor(Reusable reusable) {
        return reusing
                        && depth > 0
                        && (lesson == null
                                || (lesson != deepLesson && reusable.gains().keepsAll()))
                ? reuser
                : null;
    }

    private boolean isLikelyKept(Callee callee) {
        return reusing
                && depth > 0
                && callee.reusable != null
                && callee.reusable.gains().keepsAll();
    }

    void teach(Callee callee, CallKey key) {
        if (lesson != null) {
            lesson.recalled(callee.home(), callee.method(), key.bytes());
        }
    }

    int depth() {
        return depth;
    }

    /** Whether callees of so many levels, and of these methods, surely make the path neither too long nor a cycle. */
    boolean hasRoomOnPath(int levels, int methods) {
        return depth + levels < mostDepth && (methods == 0 || (methods & stack.methodsAbove(depth)) == 0);
    }

    void enterForReused(int group) {
        if (enteredIn[group] != serial) {
            enter(group, Objects.requireNonNull(firstShard).placement());
        }
    }

    // Rows

    /** Finds a row by its {@link KeyWord}, and pays for it. Null if it must be sought by its bytes. */
    @Nullable
    HashedRow find(TableHandle table, long word) {
        HashedRow row =
                word == KeyWord.NONE || lesson != null || cursor == null ? null : cursor.find(table, word, frame);
        if (row == null) {
            return null;
        }
        if (recording != null) {
            recording.addRow(table, word);
        }
        lookups++;
        spending.row(Range.ROW_OVERHEAD_BYTES + row.length());
        return row;
    }

    /** The same in a table whose rows may be lent. A result that is kept depends on the row's mark too. */
    @Nullable
    HashedRow findUnlent(TableHandle table, long word) {
        HashedRow found = word != KeyWord.NONE && cursor != null && unlent.has(cursor, table, word, frame)
                ? find(table, word)
                : null;
        if (found != null && recording != null) {
            KeyWord.append(word, host.key.truncate(0).i64(Loan.MARKS).i64(table.id()));
            recording.addRow(table.group(), host.key);
        }
        return found;
    }

    /** Seeks rows that are about to be read. Those that lie on disk all come in one round. */
    void seekRows(int group, int count, IntFunction<byte[]> rows) {
        for (int place = 0; place < count; place++) {
            byte[] key = rows.apply(place);
            host.source.expect(group, key, key.length);
            if ((place + 1) % Prefetcher.STRIDE == 0 || place + 1 == count) {
                host.source.prefetch();
            }
        }
        if (cursor != null && cursor.lacksPages()) {
            throw giveUp(Fallback.MISSING_ROWS);
        }
    }

    /** A row that has been paid for, or {@link Source#NO_ROW}. */
    Decoder row(Shard shard, TableType table, Object key) {
        Encoder written = Tables.writeKey(shard, table, key, host.key);
        if (shard.service().lendsRows()
                && require(shard.group(), new Encoder().raw(Loan.markOf(written.toBytes()))) != Source.NO_ROW) {
            throw giveUp(Fallback.LENT_ROWS);
        }
        Decoder row = require(shard.group(), written);
        if (lesson != null) {
            lesson.read(shard, table, written, row);
        }
        spending.addWork(written.size() > 2 * Long.BYTES ? Prices.LONG_KEY : 0);
        int length = row.remaining();
        lookups++;
        spending.rows(Range.ROW_OVERHEAD_BYTES + length, HeapBytes.of(length) - length);
        return row;
    }

    List<? extends Row<?, ?>> scan(Shard shard, TableType table, Range range) {
        meter.proceed();
        Range affordable = tree().affordable(range);
        ScannedRows found = host.scanned;
        found.paidFor(0);
        try {
            if (!affordable.isEmpty()) {
                require(shard.group(), affordable, spending.mostRowBytes(), found);
            }
            boolean whole = found.handOver();
            lookups++;
            spending.rows(
                    Range.ROW_OVERHEAD_BYTES * (found.count() + 1L) + found.bytes(),
                    Range.ROW_OVERHEAD_BYTES + found.heapBytes() - found.bytes());
            if (!whole) {
                throw giveUp(Fallback.LIMIT);
            }
            if (lesson != null) {
                lesson.scanned(shard, table, range);
            }
            Range seen = shard.service().lendsRows() && !affordable.isEmpty() ? found.partOf(affordable) : null;
            List<? extends Row<?, ?>> rows = found.decode(table);
            if (seen != null) {
                requireUnlent(shard.group(), seen, found);
            }
            return rows;
        } finally {
            found.clear();
        }
    }

    private void requireUnlent(int group, Range rows, ScannedRows marks) {
        marks.clear();
        require(group, Loan.marksIn(rows), 0, marks);
        if (marks.count() > 0) {
            throw giveUp(Fallback.LENT_ROWS);
        }
    }

    Instant now(int group) {
        tree().state.toldTime = true;
        Instant time = ReadRun.timeOf(require(group, new Encoder().raw(Skew.key())), frame);
        if (time == null) {
            throw giveUp(Fallback.LIMIT);
        }
        return time;
    }

    private Decoder require(int group, Encoder key) {
        Decoder row = host.source.find(group, key.buffer(), key.size(), frame);
        if (row == null) {
            throw giveUp(Fallback.MISSING_ROWS);
        }
        if (recording != null) {
            recording.addRow(group, key);
        }
        return row;
    }

    private void require(int group, Range range, long maxBytes, ScannedRows into) {
        if (!host.source.scan(group, range, frame, maxBytes, into)) {
            throw giveUp(Fallback.MISSING_ROWS);
        }
        if (recording != null) {
            recording.addRange(group, range);
        }
        spending.addWork(Prices.SCAN);
    }

    /** Halts the whole read. The first reason stands. */
    Error giveUp(Fallback reason) {
        if (!meter.halted) {
            fallback = reason;
        }
        return meter.abort();
    }

    private CallTree tree() {
        return Objects.requireNonNull(tree);
    }
}
