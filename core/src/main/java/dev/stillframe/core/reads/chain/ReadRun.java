package dev.stillframe.core.reads.chain;

import dev.stillframe.api.Caller;
import dev.stillframe.api.Pending;
import dev.stillframe.api.Read;
import dev.stillframe.api.Row;
import dev.stillframe.api.Table;
import dev.stillframe.core.app.Allowance;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.codec.BadValueException;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.StoredFields;
import dev.stillframe.core.codec.Version5;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.Skew;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.group.run.Run;
import dev.stillframe.core.group.run.Tables;
import dev.stillframe.core.reads.prefetch.Habit;
import dev.stillframe.core.reads.prefetch.Lesson;
import dev.stillframe.core.reads.prefetch.Plan;
import dev.stillframe.core.runtime.call.Failure;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs a chain's calls at one depth, one at a time, and is the {@link Read} that each is given. Methods are deterministic, so
 * a later run asks for the same callees in the same order, and is handed those that an earlier one made. It reads and decodes
 * its rows anew, so the run that finishes is charged the same however many came before it.
 */
final class ReadRun extends Run implements Read, Call.Asker {
    /** A call that has waited this often for one group, time after time, would do better there. */
    private static final int MOST_WAITS = 3;

    /** Rows beyond this need the node's room before they are decoded, and not only once the run is over. */
    private static final long LARGE_ROWS_BYTES = 64 << 10;

    /** Rows are not counted in steps, but they too take a thread's time. */
    static final int ROW_BYTES_PER_STEP = 4;

    private final ChainHost host;
    private final ChainState chain;
    private final CallTree tree;
    private final int depth;
    private final Allowance allowance = new Allowance(0, 0, _ -> hold(0, false));
    private @Nullable ReadRun inner;

    // The rest is of the run that is under way.
    private Call call;

    /** The last callee that this run has asked for. */
    private @Nullable Call lastCallee;

    /** Set while the calls of an {@code askEach} are being made, which then begin together. */
    private boolean gathering;

    private @Nullable Call firstGathered;
    private boolean knowsCaller;
    private int lookups;
    private int rows;
    private long rowBytes;
    private long rowHeapBytes;

    /** Where the call should go once this run has halted, if anywhere. */
    private int moveTo;

    ReadRun(CallTree tree, Call first, int depth) {
        super(first.shard, first.method);
        this.host = tree.host;
        this.chain = tree.state;
        this.tree = tree;
        this.depth = depth;
        this.call = first;
        allowance.treat(host.source.namesOfZones());
    }

    /** Begins a call and all of its later siblings, with their rows sought ahead. */
    void beginAll(Call first) {
        for (Call next = first; next != null && chain.isRunning(); ) {
            Habit habit = host.codeOf(next.shard).experienceOf(next.method).habit;
            Plan plan = habit.plan();
            Call end = host.prefetcher.seek(plan, next, tree.lookups);
            for (; next != null && next != end; next = next.nextSibling) {
                Prefetcher.watch(habit, next);
                begin(next);
                if (!next.isFinished() && chain.isRunning()) {
                    host.prefetcher.sendAhead(plan, next, tree.lookups);
                }
            }
        }
    }

    /** A call's part of a later pass. Callees go first, so that a caller finds their answers complete. */
    void resume(Call open) {
        Conclusion concluded = open.notes().concluded;
        Awaited awaited = open.notes().awaited;
        boolean calleesSettled = true;
        for (Call callee = open.firstCallee; callee != null; callee = callee.nextSibling) {
            if (!callee.settled) {
                innerFor(callee).resume(callee);
                calleesSettled &= callee.settled;
            }
        }
        if (open.isFinished()) {
            open.settled = calleesSettled;
        } else if (open.away && concluded != null && chain.isRunning()) {
            Moves.adopt(tree, open, concluded);
        } else if (!open.away && chain.isRunning() && (awaited == null || awaited.isFinished())) {
            run(open);
        }
    }

    /** Makes a call's first run, unless it must first pass a gate. */
    private void begin(Call made) {
        made.shard.countCall();
        Extras extras = chain.extras;
        if (extras.tracing()) {
            made.editNotes().span = new Span(host.clock.getAsLong());
        }
        if (extras.gate() != null && !tree.hasMovedHere(made)) {
            chain.await();
            extras.gate().pass(made.group(), chain::arrived, chain::abort);
            return;
        }
        // A call that is traced or learnt from has notes, and must be seen to read its rows.
        Call earlier = made.hasNotes() ? null : tree.repeats.earlier(made);
        if (earlier == null && chain.isRunning()) {
            run(made);
        } else if (earlier != null && tree.charge(made, 0, earlier.steps, earlier.bytes)) {
            tree.finish(made, earlier.value);
        }
    }

    private void run(Call open) {
        takeUp(open);
        Budget budget = chain.terms.budget();
        long steps = Math.min(budget.steps(), chain.effortLeft());
        boolean shortened = steps < budget.steps();
        long bytes = budget.bytes();
        allowance.reset(steps, bytes);
        Object result = ServiceMethod.HALTED;
        Failure thrown = null;
        try {
            result = invoke();
        } catch (Throwable e) {
            thrown = failureOf(e);
        }
        long used = steps - allowance.steps();
        long allocated = bytes - allowance.bytes();
        Allowance.Exceeded exceeded = allowance.exceeded();
        if (exceeded == Allowance.Exceeded.STEPS && shortened) {
            chain.ran(steps);
            return;
        }
        if (exceeded != null) {
            open.editNotes().refusedSteps = used;
            tree.log(takeLog());
            chain.refuse(Budget.over(exceeded, host.limits, path()));
        } else if (thrown != null || result != ServiceMethod.HALTED) {
            finish(result, thrown, used, allocated);
        } else if (hold(allocated, false) && moveTo != Topology.NO_GROUP) {
            Moves.move(tree, open, moveTo);
        }
        // A chain whose work is done gains nothing by starting again on another thread.
        if (open.parent != null || !open.isFinished()) {
            chain.ran(used + rowBytes / ROW_BYTES_PER_STEP);
        }
    }

    private void takeUp(Call open) {
        reuseFor(open.shard, open.method);
        call = open;
        lastCallee = null;
        knowsCaller = false;
        lookups = 0;
        rows = 0;
        rowBytes = 0;
        rowHeapBytes = 0;
        moveTo = Topology.NO_GROUP;
    }

    private @Nullable Object invoke() {
        Object given = call.argument;
        Object argument = method.argument().isShareable()
                ? given
                : shard.program().metered(allowance, () -> method.argument().isolate(given));
        Object result = method.run(this, argument, null, allowance);
        if (result == ServiceMethod.HALTED || method.result().passesAsItIs(result, host.mostValueBytes)) {
            return result;
        }
        return shard.program().metered(allowance, () -> admit(method.result(), result));
    }

    private void finish(@Nullable Object result, @Nullable Failure thrown, long used, long allocated) {
        boolean silent = !hasLogged();
        if (!silent) {
            tree.log(takeLog());
        }
        if (!tree.charge(call, 0, used, allocated + rowBytes) || !hold(allocated, true)) {
            return;
        }
        tree.lookups.count(call, lookups, rows);
        chain.rowBytes += rowBytes;
        if (thrown != null) {
            tree.fail(call, thrown);
            return;
        }
        tree.finish(call, result);
        if (call.firstCallee == null && !knowsCaller && silent) {
            tree.repeats.remember(call);
        }
    }

    @Override
    public <K, V> Optional<V> get(Table<K, V> table, K key) {
        TableType type = Tables.own(shard, table);
        Encoder written = Tables.writeKey(shard, type, key, host.key);
        proceed();
        Decoder row = rowOf(written);
        if (row == null) {
            return haltFor(null, shard.group());
        }
        Lesson lesson = call.notes().lesson;
        if (lesson != null) {
            lesson.read(shard, type, host.key, row);
        }
        int length = row.remaining();
        if (!count(1, Range.ROW_OVERHEAD_BYTES + length, HeapBytes.of(length))) {
            return halt();
        }
        return row == Source.NO_ROW
                ? noRow(type, key)
                : cast(Optional.ofNullable(type.value().read(row)));
    }

    @Override
    protected void seek(int count, IntFunction<byte[]> keys) {
        proceed();
        boolean missing = false;
        for (int place = 0; place < count; place++) {
            Encoder key = host.key.truncate(0).raw(keys.apply(place));
            missing |= rowOf(key) == null;
        }
        if (missing) {
            haltFor(null, shard.group());
        }
    }

    /** As {@link Lookups#row}. */
    private @Nullable Decoder rowOf(Encoder key) {
        return shard.service().lendsRows() ? new LentRows(tree).row(call, key) : tree.lookups.row(call, key);
    }

    @Override
    protected List<? extends Row<?, ?>> scan(TableType table, Range range) {
        proceed();
        long maxBytes = Math.min(
                chain.terms.budget().bytes(), Math.min(chain.extras.mostRowBytes(), chain.rowBytesWithinEffort()));
        Range affordable = tree.affordable(range);
        Lesson lesson = call.notes().lesson;
        if (lesson != null) {
            lesson.scanned(shard, table, range);
        }
        ScannedRows found = host.scanned;
        found.paidFor(call.notes().runBytes - rowHeapBytes);
        try {
            Lookups.Scan scan = shard.service().lendsRows()
                    ? new LentRows(tree).range(call, affordable, maxBytes, found)
                    : tree.lookups.range(call, affordable, maxBytes, found);
            return switch (scan) {
                case FOUND -> {
                    long overhead = Range.ROW_OVERHEAD_BYTES * (found.count() + 1L);
                    boolean whole = found.handOver();
                    boolean paid = count(found.count(), overhead + found.bytes(), overhead + found.heapBytes());
                    if (paid && !whole) {
                        chain.refuse(chain.memory.full(tree.paths.describe(call)));
                    }
                    yield paid && whole ? found.decode(table) : halt();
                }
                case AWAITED -> haltFor(null, shard.group());
                case TOO_MANY -> {
                    moveTo = shard.group();
                    yield halt();
                }
            };
        } finally {
            found.clear();
        }
    }

    @Override
    protected Pending<?> start(Shard callee, ServiceMethod read, @Nullable Object argument, boolean byNumber) {
        Object admitted = read.argument().passesAsItIs(argument, host.mostValueBytes)
                ? argument
                : admit(read.argument(), argument);
        proceed();
        Call earlier = lastCallee == null ? call.firstCallee : lastCallee.nextSibling;
        if (earlier != null && chain.isRunning()) {
            lastCallee = earlier;
            return earlier;
        }
        Call made = chain.isRunning() ? tree.add(this, call, depth + 1, callee, read, admitted, byNumber) : null;
        if (made == null) {
            halt();
            return this::halt;
        }
        if (lastCallee == null) {
            call.firstCallee = made;
        } else {
            lastCallee.nextSibling = made;
        }
        lastCallee = made;
        if (gathering) {
            firstGathered = firstGathered == null ? made : firstGathered;
        } else if (Prefetcher.inherit(made, call)) {
            innerFor(made).begin(made);
        } else {
            innerFor(made).beginAll(made);
        }
        return made;
    }

    @Override
    protected void gather() {
        release();
        gathering = true;
    }

    @Override
    protected void release() {
        Call first = firstGathered;
        gathering = false;
        firstGathered = null;
        if (first != null) {
            innerFor(first).beginAll(first);
        }
    }

    @Override
    protected Pending<?> join(List<Pending<?>> calls) {
        return new Join(this, calls);
    }

    @Override
    public Instant now() {
        proceed();
        Decoder row = tree.lookups.row(call, new Encoder().raw(Skew.key()));
        if (row == null) {
            return haltFor(null, shard.group());
        }
        chain.toldTime = true;
        Instant time = timeOf(row, chain.terms.frame());
        return time == null ? refuseTime() : time;
    }

    /** What {@code now} gives, by a group's {@link Skew} row. Null if that is not confirmed. */
    static @Nullable Instant timeOf(Decoder row, long frame) {
        Skew skew = row == Source.NO_ROW ? Skew.NONE : Skew.read(row);
        return skew.isConfirmed() || Version5.rulesApply() ? instantOf(skew.timeAt(frame)) : null;
    }

    @Override
    public Caller caller() {
        knowsCaller = true;
        return tree.paths.callerOf(call);
    }

    @Override
    public String path() {
        return tree.paths.describe(call);
    }

    @Override
    protected boolean wasCalledByNumber() {
        return call.byNumber || !host.source.isStrict();
    }

    @Override
    protected void refuse(Failure failure) {
        chain.refuse(failure);
    }

    /** As this run's release reads it, and out of any other run's reach. */
    @Override
    public Object resultOf(Call callee) {
        proceed();
        if (!callee.isFinished()) {
            return haltFor(callee, callee.group());
        }
        Failure failure = callee.notes().failure;
        if (failure != null) {
            throw raise(failure);
        }
        Codec codec = callee.method.result();
        Codec own = callee.notes().callersCodec;
        try {
            if (own == null) {
                return cast(codec.isShareable() ? callee.value : codec.isolate(callee.value));
            }
            Allowance apart = Budget.of(host.limits).allowance();
            Program theirs = callee.shard.program();
            byte[] bytes = theirs.metered(apart, () -> theirs.requireFaithful(codec, codec.toBytes(callee.value)));
            if (chain.terms.trail().forUpdate()) {
                StoredFields.requireKnown(own, bytes);
            }
            return cast(own.fromBytes(bytes));
        } catch (VirtualMachineError e) {
            // The meter makes this over_budget.
            throw e;
        } catch (Throwable e) {
            proceed();
            chain.refuse(Arguments.ofUnreadableAnswer(callee.method, e));
            return halt();
        }
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals")
    public <T> T haltFor(@Nullable Awaited callees, int group) {
        proceed();
        // A replicated read waits for each callee wherever it runs.
        boolean wouldHelp = callees == null || chain.extras.gate() == null;
        if (call.waitFor(callees, group) > MOST_WAITS && wouldHelp && !tree.hasMovedHere(call)) {
            moveTo = group;
        }
        return halt();
    }

    private ReadRun innerFor(Call callee) {
        if (inner == null) {
            inner = new ReadRun(tree, callee, depth + 1);
        }
        return inner;
    }

    /** Counts rows as allocation, and returns false if the chain was refused for it. */
    private boolean count(int found, long bytes, long heapBytes) {
        lookups++;
        rows += found;
        rowBytes += bytes;
        rowHeapBytes += Range.ROW_OVERHEAD_BYTES + heapBytes;
        if (rowBytes > chain.terms.budget().bytes()) {
            tree.refuseOver(Limit.ALLOCATION_BYTES, call);
            return false;
        }
        if (chain.rowBytes + rowBytes > chain.extras.mostRowBytes()) {
            chain.stopAsTooLong();
            return false;
        }
        if (rowBytes / ROW_BYTES_PER_STEP > chain.effortLeft()) {
            chain.rowBytes += rowBytes;
            chain.ran(rowBytes / ROW_BYTES_PER_STEP);
            return false;
        }
        return rowBytes < LARGE_ROWS_BYTES || hold(0, false);
    }

    /**
     * Counts the most that any run has kept: its rows and callees' values as they were decoded or copied, and all that it
     * made, since that may be in its callees' arguments or its result. Returns false if the chain was refused.
     */
    private boolean hold(long allocatedBytes, boolean lastRun) {
        long givenBytes = Math.max(rowHeapBytes, allowance.builtBytes());
        long more = Math.max(0, givenBytes + allocatedBytes - call.notes().runBytes);
        if (!lastRun) {
            call.editNotes().runBytes += more;
        }
        return tree.hold(call, more);
    }

    /** A value that is about to pass between services: out of its maker's reach, and within the limit on size. */
    private @Nullable Object admit(Codec codec, @Nullable Object value) {
        try {
            return codec.admit(value, host.mostValueBytes);
        } catch (BadValueException e) {
            if (!e.isTooLarge()) {
                throw e;
            }
            proceed();
            tree.refuseOver(Limit.VALUE_BYTES, call);
            return null;
        }
    }
}
