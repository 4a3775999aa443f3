package dev.stillframe.core.reads.chain;

import dev.stillframe.api.Caller;
import dev.stillframe.api.Pending;
import dev.stillframe.api.Read;
import dev.stillframe.api.Row;
import dev.stillframe.api.Table;
import dev.stillframe.core.app.Allowance;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.codec.BadValueException;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.group.run.Logged;
import dev.stillframe.core.group.run.Run;
import dev.stillframe.core.group.run.Tables;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.reads.prefetch.Lesson;
import dev.stillframe.core.runtime.call.Failure;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One run of a call's method, and the {@link Read} that it is given. Methods are deterministic, so a later run asks for
 * the same callees in the same order, and is handed those that an earlier one made. It reads and decodes its rows anew,
 * so the run that finishes is charged the same however many came before it.
 */
final class ReadRun extends Run implements Read {
    /** A call that has waited this often for one group, time after time, would do better there. */
    private static final int MOST_WAITS = 3;

    /** Rows beyond this need the node's room before they are decoded, and not only once the run is over. */
    private static final long LARGE_ROWS_BYTES = 64 << 10;

    /** Rows are not counted in steps, but they too take a thread's time. */
    private static final int ROW_BYTES_PER_STEP = 4;

    private final Call call;
    private final Chain chain;

    /** The last callee that this run has asked for. */
    private @Nullable Call lastCallee;

    /** Set while the calls of an {@code askEach} are being made, which then begin together. */
    private boolean gathering;

    private @Nullable Call firstGathered;
    private boolean knowsCaller;
    private int rows;
    private long rowBytes;
    private long rowHeapBytes;

    /** Where the call should go once this run has halted, if anywhere. */
    private int moveTo = Topology.NO_GROUP;

    ReadRun(Call call) {
        super(call.invocation.shard(), call.invocation.method());
        this.call = call;
        this.chain = call.chain;
    }

    void run() {
        Budget budget = chain.terms.budget();
        long steps = Math.min(budget.steps(), chain.effortLeft());
        boolean shortened = steps < budget.steps();
        long bytes = budget.bytes();
        Allowance allowance = chain.chains.allowanceAt(call.depth);
        allowance.reset(steps, bytes);
        Object result = ServiceMethod.HALTED;
        Failure thrown = null;
        call.run = this;
        try {
            result = invoke(allowance);
        } catch (Throwable e) {
            thrown = failureOf(e);
        }
        call.run = null;

        long used = steps - allowance.steps();
        long allocated = bytes - allowance.bytes();
        Allowance.Exceeded exceeded = allowance.exceeded();
        if (exceeded == Allowance.Exceeded.STEPS && shortened) {
            chain.ran(steps);
            return;
        }
        if (exceeded != null) {
            chain.log(takeLog());
            chain.refuse(Budget.over(exceeded, chain.chains.limits, path()));
        } else if (thrown != null || result != ServiceMethod.HALTED) {
            Logged logged = takeLog();
            chain.log(logged);
            if (chain.charge(call, 0, used, allocated + rowBytes) && hold(allocated, true)) {
                chain.lookups.count(call, rows);
                call.finish(thrown == null ? result : null, thrown);
                if (thrown == null
                        && call.firstCallee == null
                        && !knowsCaller
                        && logged.lines().isEmpty()) {
                    chain.repeats.remember(call);
                }
            }
        } else if (hold(allocated, false) && moveTo != Topology.NO_GROUP) {
            Moves.move(call, moveTo);
        }
        // A chain whose work is done gains nothing by starting again on another thread.
        if (call.parent != null || !call.isFinished()) {
            chain.ran(used + rowBytes / ROW_BYTES_PER_STEP);
        }
    }

    private @Nullable Object invoke(Allowance allowance) {
        Object given = call.invocation.argument();
        Object argument = method.argument().isShareable()
                ? given
                : shard.program().metered(allowance, () -> method.argument().isolate(given));
        Object result = method.run(this, argument, null, allowance);
        if (result == ServiceMethod.HALTED || method.result().passesAsItIs(result, mostValueBytes())) {
            return result;
        }
        return shard.program().metered(allowance, () -> admit(method.result(), result));
    }

    @Override
    public <K, V> Optional<V> get(Table<K, V> table, K key) {
        TableType type = Tables.own(shard, table);
        Decoder row = chain.lookups.row(call, Tables.writeKey(shard, type, key, chain.chains.key));
        if (row == null) {
            return haltFor(null, shard.group());
        }
        Lesson lesson = call.notes().lesson;
        if (lesson != null) {
            lesson.read(shard, type, chain.chains.key, row);
        }
        int length = row.remaining();
        if (!count(Range.ROW_OVERHEAD_BYTES + length, HeapBytes.of(length))) {
            return halt();
        }
        return row == Source.NO_ROW
                ? Optional.empty()
                : cast(Optional.ofNullable(type.value().read(row)));
    }

    @Override
    protected List<? extends Row<?, ?>> scan(TableType table, Range range) {
        long maxBytes = chain.terms.budget().bytes();
        Range affordable = range.affordable(chain.chains.limits.get(Limit.ALLOCATION_BYTES));
        Lesson lesson = call.notes().lesson;
        if (lesson != null) {
            lesson.scanned(shard, table, range);
        }
        List<Entry> found = chain.lookups.range(call, affordable, maxBytes);
        if (found == Lookups.TOO_MANY) {
            moveTo = shard.group();
            return halt();
        }
        if (found == null) {
            return haltFor(null, shard.group());
        }
        long overhead = Range.ROW_OVERHEAD_BYTES * (found.size() + 1L);
        return count(overhead + Range.bytesOf(found), overhead + Lookup.heapBytesOf(found))
                ? Tables.decode(table, found)
                : halt();
    }

    @Override
    protected Pending<?> start(Shard callee, ServiceMethod read, @Nullable Object argument) {
        Object admitted = admit(read.argument(), argument);
        Call earlier = lastCallee == null ? call.firstCallee : lastCallee.nextSibling;
        if (earlier != null && chain.isRunning()) {
            lastCallee = earlier;
            return earlier;
        }
        Call made = chain.isRunning() ? chain.call(call, new Invocation(callee, read, admitted)) : null;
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
        if (!gathering) {
            chain.chains.prefetcher.begin(made);
        } else if (firstGathered == null) {
            firstGathered = made;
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
            chain.chains.prefetcher.beginAll(first);
        }
    }

    @Override
    protected Pending<?> join(List<Pending<?>> calls) {
        return new Join(this, calls);
    }

    @Override
    public Instant now() {
        return instantOf(chain.terms.frame());
    }

    @Override
    public Caller caller() {
        knowsCaller = true;
        return Paths.callerOf(call);
    }

    @Override
    public String path() {
        return Paths.describe(call);
    }

    Object resultOf(Call callee) {
        if (!callee.isFinished()) {
            return haltFor(callee, callee.group());
        }
        Failure failure = callee.notes().failure;
        if (failure != null) {
            throw raise(failure);
        }
        return cast(callee.valueForCaller());
    }

    /** Ends this run, for want of callees that begin in a group, or else of a row there. */
    @SuppressWarnings("TypeParameterUnusedInFormals")
    <T> T haltFor(@Nullable Awaited callees, int group) {
        // A replicated read waits for each callee wherever it runs.
        boolean wouldHelp = callees == null || chain.extras.gate() == null;
        if (call.waitFor(callees, group) > MOST_WAITS && wouldHelp && !call.hasMovedHere()) {
            moveTo = group;
        }
        return halt();
    }

    /** Counts rows as allocation, and returns false if the chain was refused for it. */
    private boolean count(long bytes, long heapBytes) {
        rows++;
        rowBytes += bytes;
        rowHeapBytes += Range.ROW_OVERHEAD_BYTES + heapBytes;
        if (rowBytes > chain.terms.budget().bytes()) {
            chain.refuse(Budget.over(Limit.ALLOCATION_BYTES, chain.chains.limits, path()));
            return false;
        }
        if (rowBytes / ROW_BYTES_PER_STEP > chain.effortLeft()) {
            chain.ran(rowBytes / ROW_BYTES_PER_STEP);
            return false;
        }
        return rowBytes < LARGE_ROWS_BYTES || hold(0, false);
    }

    /**
     * Counts the most that any run has kept: its rows, and all that it made, since that may be in its callees' arguments
     * or its result. Returns false if the chain was refused.
     */
    private boolean hold(long allocatedBytes, boolean lastRun) {
        long more = Math.max(0, rowHeapBytes + allocatedBytes - call.notes().runBytes);
        if (!lastRun) {
            call.editNotes().runBytes += more;
        }
        return chain.hold(call, more);
    }

    /** A value that is about to pass between services: out of its maker's reach, and within the limit on size. */
    private @Nullable Object admit(Codec codec, @Nullable Object value) {
        try {
            return codec.admit(value, mostValueBytes());
        } catch (BadValueException e) {
            if (!e.isTooLarge()) {
                throw e;
            }
            chain.refuse(Budget.over(Limit.VALUE_BYTES, chain.chains.limits, path()));
            return null;
        }
    }

    private long mostValueBytes() {
        return chain.chains.mostValueBytes;
    }
}
