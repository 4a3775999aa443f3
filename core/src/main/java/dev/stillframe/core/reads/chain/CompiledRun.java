package dev.stillframe.core.reads.chain;

import dev.stillframe.api.Caller;
import dev.stillframe.api.Row;
import dev.stillframe.core.app.OverBudget;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.codec.BadValueException;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.KeyWord;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.Skew;
import dev.stillframe.core.group.lent.Loan;
import dev.stillframe.core.group.run.Tables;
import dev.stillframe.core.reads.prefetch.Lesson;
import dev.stillframe.core.reads.prefetch.Plan;
import dev.stillframe.core.reads.store.Cursor;
import dev.stillframe.core.reads.store.TableHandle;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.sandbox.Meter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

    final Spending spending;
    final long mostValueBytes;

    private final ChainHost host;
    private final @Nullable Cursor cursor;
    private final CallStack stack = new CallStack();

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

    private @Nullable CallTree tree;
    private @Nullable Lesson lesson;
    private Fallback fallback = Fallback.LIMIT;
    private long frame;
    private int mostDepth;
    private int lookups;

    /** How many calls are under way. */
    private int depth;

    /** Rises with each call, and whenever a call learns who made it. */
    private int events;

    CompiledRun(ChainHost host) {
        this.host = host;
        this.cursor = host.source.cursor();
        this.spending = new Spending(stack);
        this.mostValueBytes = host.mostValueBytes;
    }

    boolean isPossible() {
        return cursor != null && host.source.isStrict();
    }

    /** Finishes a chain's first call, or stops the chain as too long for its thread. Otherwise it returns why it could not. */
    @Nullable
    Fallback run(CallTree chain, Call first, LinkedCode code) {
        Cursor rows = Objects.requireNonNull(cursor);
        long lookedUp = rows.lookups();
        begin(chain);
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
            chain.state.stopAsTooLong();
            return null;
        } finally {
            tree = null;
            lesson = null;
            firstCalls = NO_CALLS;
            stack.clear();
            spending.end();
        }
    }

    private void begin(CallTree chain) {
        serial++;
        tree = chain;
        meter = Meter.current();
        firstCalls = new FirstCall[FirstCall.SLOTS];
        foreseen = false;
        fallback = Fallback.LIMIT;
        frame = chain.state.terms.frame();
        mostDepth = host.mostDepth - chain.state.terms.trail().hops().size();
        lookups = 0;
        depth = 0;
        spending.begin(chain.state, meter);
    }

    private @Nullable Object runMetered(Callee callee, Call first) {
        try {
            return first.shard
                    .program()
                    .metered(spending.allowance, () -> seekAndCall(callee, first.argument, first.byNumber));
        } catch (OverBudget _) {
            return ServiceMethod.HALTED;
        }
    }

    private void finish(CallTree chain, Call first, @Nullable Object result) {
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
        events++;
        if (!spending.call() || depth >= mostDepth || callee.runningIn == serial) {
            throw giveUp(Fallback.LIMIT);
        }
        if (enteredIn[callee.group] != serial) {
            enter(callee.home());
        }
        if (depth > 0) {
            callee.home().countCall(meter);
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
        Object result = callee.compiled.invoke(callee, argument, byNumber);
        callee.byNumber = outerByNumber;
        stack.dropArgument(depth);
        return result;
    }

    /** Makes the read's first call of a method, and keeps it for those that may repeat it. */
    @Nullable
    Object callFirst(Callee callee, @Nullable Object argument, boolean byNumber) {
        long steps = meter.steps();
        long bytes = meter.bytes();
        int before = events;
        Object result = callee.compiled.invoke(callee, argument, byNumber);
        firstCalls[FirstCall.slotOf(callee.method())] = events == before
                ? new FirstCall(callee, argument, byNumber, result, steps - meter.steps(), bytes - meter.bytes())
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
        Invocation call = new Invocation(callee.home(), callee.method(), argument, byNumber);
        Plan plan = callee.experience.habit.plan();
        return watch(
                callee,
                call,
                Prefetcher.repays(plan, 1) && host.prefetcher.seek(plan, new Invocation[] {call}, tree().lookups));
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
            boolean sought = host.prefetcher.seek(callees[0].experience.habit.plan(), stride, tree().lookups);
            for (Invocation call : stride) {
                results.add(watch(callees[call.shard().index()], call, sought));
            }
        }
        return results;
    }

    /** Makes a call at the head of a plan, and has it watched while that plan is being learnt. */
    private @Nullable Object watch(Callee callee, Invocation call, boolean sought) {
        boolean outerForeseen = foreseen;
        Lesson outer = lesson;
        Lesson own = callee.experience.habit.watch(call);
        lesson = own;
        foreseen = sought || own != null;
        Object result = callee.compiled.call(callee, call.argument(), call.byNumber());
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
        TouchedGroups groups = tree().groups;
        if (!groups.isKnownToRun(shard)) {
            GroupState state = host.source.stateOf(shard.group(), frame);
            if (state == null) {
                throw giveUp(Fallback.MISSING_ROWS);
            }
            if (state.catalog().isApart() || !groups.runs(shard)) {
                throw giveUp(Fallback.OTHER_RELEASE);
            }
        }
        enteredIn[shard.group()] = hops.isEmpty() ? serial : 0;
    }

    Caller caller(LinkedCode code) {
        events++;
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

    // Rows

    /** Finds a row by its {@link KeyWord}, pays for it, and returns the cursor that has it. Null if it must be sought by its bytes. */
    @Nullable
    Cursor find(TableHandle table, long word) {
        if (word == KeyWord.NONE
                || lesson != null
                || cursor == null
                || cursor.find(table, word, frame) != Cursor.Found.FOUND) {
            return null;
        }
        lookups++;
        spending.row(Range.ROW_OVERHEAD_BYTES + cursor.length());
        return cursor;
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
        int length = row.remaining();
        lookups++;
        spending.rows(Range.ROW_OVERHEAD_BYTES + length, HeapBytes.of(length) - length);
        return row;
    }

    List<? extends Row<?, ?>> scan(Shard shard, TableType table, Range range) {
        meter.proceed();
        Range affordable = range.affordable(host.limits.get(Limit.ALLOCATION_BYTES));
        ScannedRows found = host.scanned;
        found.paidFor(0);
        try {
            if (!affordable.isEmpty()
                    && !host.source.scan(shard.group(), affordable, frame, spending.mostRowBytes(), found)) {
                throw giveUp(Fallback.MISSING_ROWS);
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
            Range seen = shard.service().lendsRows() && !affordable.isEmpty() ? affordable : null;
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
        if (!host.source.scan(group, Loan.marksIn(rows), frame, 0, marks)) {
            throw giveUp(Fallback.MISSING_ROWS);
        }
        if (marks.count() > 0) {
            throw giveUp(Fallback.LENT_ROWS);
        }
    }

    Instant now(int group) {
        return ReadRun.timeOf(require(group, new Encoder().raw(Skew.key())), frame);
    }

    private Decoder require(int group, Encoder key) {
        Decoder row = host.source.find(group, key.buffer(), key.size(), frame);
        if (row == null) {
            throw giveUp(Fallback.MISSING_ROWS);
        }
        return row;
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
