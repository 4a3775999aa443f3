package dev.stillframe.core.chain;

import dev.stillframe.api.Caller;
import dev.stillframe.api.Pending;
import dev.stillframe.api.Read;
import dev.stillframe.api.Row;
import dev.stillframe.api.Table;
import dev.stillframe.core.app.Allowance;
import dev.stillframe.core.app.Cost;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.call.Failure;
import dev.stillframe.core.catalog.Invocation;
import dev.stillframe.core.catalog.Shard;
import dev.stillframe.core.cluster.Limit;
import dev.stillframe.core.codec.BadValueException;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.ledger.Range;
import dev.stillframe.core.ledger.StateKeys;
import dev.stillframe.core.metrics.Counter;
import dev.stillframe.core.metrics.Counters;
import dev.stillframe.core.run.Budget;
import dev.stillframe.core.run.Logged;
import dev.stillframe.core.run.Run;
import dev.stillframe.core.run.Tables;
import dev.stillframe.core.state.Entry;
import dev.stillframe.core.wire.Decoder;
import dev.stillframe.core.wire.HeapBytes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Read} of one call. It remembers each need (a lookup, a callee or a join) by its position, so that a later
 * run finds it with no search.
 */
final class ReadRun extends Run implements Read {
    /** A call that has waited this often for rows, one after another, would do better where they are. */
    private static final int MOST_ROUND_TRIPS = 3;

    /** Rows beyond this need the node's room before they are decoded, and not only once the run is over. */
    private static final long LARGE_ROWS_BYTES = 64 << 10;

    /** Rows are not counted in steps, but they too take a turn's time. */
    private static final int ROW_BYTES_PER_STEP = 4;

    private static final Object[] NO_NEEDS = {};

    /** A row from the cache, with what its constructors used. */
    private record Found(
            Optional<?> row, int length, @Nullable Cost cost) {}

    private final Call call;
    private final Chain chain;
    private Object[] needs = NO_NEEDS;
    private int taken;
    private int position;
    private int roundTrips;
    private long rowBytes;
    private long rowHeapBytes;
    private long heldBytes;
    private boolean tooHeavy;

    /** A bit for each table that it has read, by index. Tables that are 64 apart share one. */
    private long tablesRead;

    /** The calls that will begin together, while they are being made. */
    private @Nullable List<Call> gathered;

    private boolean scanned;
    private boolean pure = true;

    ReadRun(Call call) {
        super(call.invocation.shard(), call.invocation.method());
        this.call = call;
        this.chain = call.chain;
    }

    /** Runs the method from its start, and returns how many steps that took. Past {@code mostSteps} it is put off. */
    long run(Allowance allowance, long mostSteps) {
        Budget budget = chain.terms().budget();
        boolean shortened = mostSteps < budget.steps();
        long stepsBefore = shortened ? mostSteps : budget.steps();
        long bytesBefore = budget.bytes();
        allowance.reset(stepsBefore, bytesBefore);
        position = 0;
        rowBytes = 0;
        rowHeapBytes = 0;
        Object result = ServiceMethod.HALTED;
        Failure thrown = null;
        try {
            result = invoke(allowance);
        } catch (Throwable e) {
            thrown = failureOf(e);
        }
        long used = stepsBefore - allowance.steps();
        Allowance.Exceeded exceeded = allowance.exceeded();
        boolean finished = exceeded == null && (thrown != null || result != ServiceMethod.HALTED);
        Logged logged = takeLog();
        long allocated = bytesBefore - allowance.bytes();
        if (exceeded == Allowance.Exceeded.STEPS && shortened) {
            if (hold(allocated)) {
                chain.chains().slowLane().putOff(call);
            }
            return used;
        }
        if (finished || exceeded != null) {
            logged.writeTo(chain.chains().log());
        }
        if (exceeded != null) {
            chain.refuse(Budget.over(exceeded, chain.limits(), path()));
        } else if (finished) {
            if (chain.charge(call, 0, used, allocated + rowBytes) && hold(allocated)) {
                pure &= thrown == null && logged.lines().isEmpty();
                if (call.miss != null) {
                    chain.chains().results().keep(call, call.miss, result);
                }
                call.finish(thrown == null ? result : null, thrown);
            }
        } else if (hold(allocated) && tooHeavy && call.isLive()) {
            Moves.move(call);
        }
        return used + rowBytes / ROW_BYTES_PER_STEP;
    }

    private @Nullable Object invoke(Allowance allowance) {
        Object given = call.invocation.argument();
        Object argument = method.argument().isShareable()
                ? given
                : shard.program().metered(allowance, () -> method.argument().isolate(given));
        Object result = method.run(this, argument, null, allowance);
        if (result == ServiceMethod.HALTED
                || method.result().passesAsItIs(result, chain.limits().get(Limit.VALUE_BYTES))) {
            return result;
        }
        return shard.program().metered(allowance, () -> admit(method.result(), result));
    }

    @Override
    public <K, V> Optional<V> get(Table<K, V> table, K key) {
        TableType type = Tables.own(shard, table);
        tablesRead |= 1L << type.index();
        Object need = isNewNeed() ? find(type, key) : need();
        if (need instanceof Decoder cached) {
            int length = cached.below(cached.remaining() + 1) - 1;
            return count(Math.max(0, length)) ? cast(decodeInPlace(type, cached, length)) : halt();
        }
        if (need instanceof Found found) {
            return count(found.length()) ? cast(reuse(found)) : halt();
        }
        Lookup row = (Lookup) need;
        if (!row.ask(chain.source())) {
            if (roundTrips == 0) {
                chain.chains().foresight().waits(call, type, key);
            }
            return await(row);
        }
        byte[] value = row.value();
        if (!count(value == null ? 0 : value.length)) {
            return halt();
        }
        if (value == null) {
            return Optional.empty();
        }
        if (!row.reuseDecoded(type, shard.program())) {
            row.decode(type, shard.program());
        }
        return cast(row.decoded());
    }

    @Override
    protected List<? extends Row<?, ?>> scan(TableType table, Range range) {
        tablesRead |= 1L << table.index();
        scanned = true;
        if (isNewNeed()) {
            long maxBytes = Moves.canMove(call)
                    ? Source.REMOTE_SCAN_BYTES
                    : chain.terms().budget().bytes();
            take(new Lookup(call.group, range.affordable(chain.limits().get(Limit.ALLOCATION_BYTES)), maxBytes));
            chain.chains().counters().increment(Counter.ROWS_READ);
        }
        Lookup rows = (Lookup) need();
        if (!rows.ask(chain.source())) {
            return await(rows);
        }
        long bytes = Range.bytesOf(rows.entries());
        if (bytes > rows.maxBytes() && Moves.canMove(call)) {
            tooHeavy = true;
            return halt();
        }
        long overhead = Range.ROW_OVERHEAD_BYTES * (rows.entries().size() + 1L);
        if (!count(
                bytes > rows.maxBytes() ? Long.MAX_VALUE / 2 : bytes + overhead,
                overhead + heapBytesOf(rows.entries()))) {
            return halt();
        }
        if (!rows.reuseDecoded(table, shard.program())) {
            rows.decode(table, shard.program());
        }
        return cast(rows.decoded());
    }

    @Override
    protected Pending<?> start(Shard callee, ServiceMethod read, @Nullable Object argument) {
        Program program = shard.program();
        if (!isNewNeed()) {
            Call started = (Call) need();
            program.charge(started.argumentCost);
            return started;
        }
        long stepsLeft = program.stepsLeft();
        long bytesLeft = program.bytesLeft();
        Call started = chain.call(call, new Invocation(callee, read, admit(read.argument(), argument)));
        if (started == null) {
            halt();
            return this::halt;
        }
        started.argumentCost = program.costSince(stepsLeft, bytesLeft);
        take(started);
        if (gathered == null) {
            chain.begin(started);
        } else {
            gathered.add(started);
        }
        return started;
    }

    @Override
    protected void gather() {
        release();
        gathered = new ArrayList<>();
    }

    @Override
    protected void release() {
        List<Call> calls = gathered;
        gathered = null;
        if (calls != null) {
            chain.chains().lookahead().begin(calls);
        }
    }

    @Override
    protected Pending<?> join(List<Pending<?>> calls) {
        if (isNewNeed()) {
            take(new Join(this, calls));
        }
        return (Join) need();
    }

    @Override
    public Instant now() {
        pure = false;
        return instantOf(chain.terms().frame());
    }

    @Override
    public Caller caller() {
        pure = false;
        return call.caller();
    }

    @Override
    public String path() {
        return call.path();
    }

    Object await(Call callee) {
        if (!callee.finished) {
            call.awaited = callee;
            return halt();
        }
        if (callee.failure != null) {
            throw raise(callee.failure);
        }
        return cast(callee.valueForCaller());
    }

    List<Object> await(Join join) {
        if (!join.isFinished()) {
            call.awaited = join;
            return halt();
        }
        List<Object> values = new ArrayList<>(join.calls.size());
        for (Pending<?> callee : join.calls) {
            values.add(callee.get());
        }
        return Collections.unmodifiableList(values);
    }

    @SuppressWarnings("TypeParameterUnusedInFormals")
    private <T> T await(Lookup lookup) {
        if (++roundTrips > MOST_ROUND_TRIPS && Moves.canMove(call)) {
            tooHeavy = true;
        } else {
            call.nextWaiter = lookup.waiter;
            lookup.waiter = call;
        }
        return halt();
    }

    /** Whether it has returned a value, and used nothing but its argument, its tables and its callees. */
    boolean isPure() {
        return pure;
    }

    boolean mayHaveRead(TableType table) {
        return (tablesRead & (1L << table.index())) != 0;
    }

    boolean hasScanned() {
        return scanned;
    }

    boolean hasWaitedForRow() {
        return roundTrips > 0;
    }

    List<Call> callees() {
        return needsOf(Call.class);
    }

    List<Lookup> lookups() {
        return needsOf(Lookup.class);
    }

    void forget() {
        needs = NO_NEEDS;
        taken = 0;
    }

    private <T> List<T> needsOf(Class<T> kind) {
        List<T> found = new ArrayList<>();
        for (int i = 0; i < taken; i++) {
            if (kind.isInstance(needs[i])) {
                found.add(kind.cast(needs[i]));
            }
        }
        return found;
    }

    /**
     * Goes on to the next need, and returns whether it is a new one. One that threw, as a bad key does, keeps its
     * empty place and throws again in each run, since the method may catch that and go on.
     */
    private boolean isNewNeed() {
        if (position == taken) {
            if (taken == needs.length) {
                Object[] more = new Object[Math.max(4, 2 * taken)];
                System.arraycopy(needs, 0, more, 0, taken);
                needs = more;
            }
            taken++;
        }
        return needs[position++] == null;
    }

    private Object take(Object need) {
        needs[position - 1] = need;
        return need;
    }

    private Object need() {
        return needs[position - 1];
    }

    /** Returns the place in the cache where a row lies, as most do, or else takes a lookup as its need. */
    private Object find(TableType table, Object key) {
        byte[] bytes = Tables.keyOf(shard, table, key);
        int hash = StateKeys.hash(bytes);
        if (chain.lesson != null) {
            chain.lesson.read(table, key);
        }
        Counters counters = chain.chains().counters();
        counters.increment(Counter.ROWS_READ);
        Decoder cached = chain.extras().listsRows() || !table.value().isShareable()
                ? null
                : chain.source().cached(call.group, bytes, hash);
        if (cached == null) {
            return take(chain.view().row(call.group, bytes, hash));
        }
        counters.increment(Counter.ROWS_REUSED);
        return cached;
    }

    /** The row must have been counted, as one that was looked up is, since its constructor may throw. */
    private Optional<?> decodeInPlace(TableType table, Decoder cached, int length) {
        Program program = shard.program();
        long stepsLeft = program.stepsLeft();
        long bytesLeft = program.bytesLeft();
        Optional<?> row = Optional.ofNullable(
                length < 0 ? null : table.value().fromBytes(cached.buffer(), cached.position(), length));
        take(new Found(row, Math.max(0, length), program.costSince(stepsLeft, bytesLeft)));
        return row;
    }

    /** A later run pays what the first did. */
    private Optional<?> reuse(Found found) {
        shard.program().charge(found.cost());
        return found.row();
    }

    private boolean count(int rowLength) {
        return count(Range.ROW_OVERHEAD_BYTES + rowLength, Range.ROW_OVERHEAD_BYTES + HeapBytes.of(rowLength));
    }

    /** Counts rows as allocation, and returns false if the chain was refused for it. */
    private boolean count(long bytes, long heapBytes) {
        rowBytes += bytes;
        rowHeapBytes += heapBytes;
        if (rowBytes > chain.terms().budget().bytes()) {
            chain.refuse(Budget.over(Limit.ALLOCATION_BYTES, chain.limits(), path()));
            return false;
        }
        return rowBytes < LARGE_ROWS_BYTES || hold(0);
    }

    /**
     * Counts the most that any run has kept: its rows, both raw and decoded, and all that it made, since that may be in
     * its callees' arguments or its result. Returns false if the chain was refused.
     */
    private boolean hold(long allocatedBytes) {
        long more = Math.max(0, 2 * rowHeapBytes + allocatedBytes - heldBytes);
        heldBytes += more;
        return chain.hold(call, more);
    }

    private static long heapBytesOf(List<Entry> rows) {
        long bytes = 0;
        for (Entry row : rows) {
            bytes += row.key().length + HeapBytes.of(row.value().length);
        }
        return bytes;
    }

    /** A value that is about to pass between services: out of its maker's reach, and within the limit on size. */
    private @Nullable Object admit(Codec codec, @Nullable Object value) {
        try {
            return codec.admit(value, chain.limits().get(Limit.VALUE_BYTES));
        } catch (BadValueException e) {
            if (!e.isTooLarge()) {
                throw e;
            }
            chain.refuse(Budget.over(Limit.VALUE_BYTES, chain.limits(), path()));
            return null;
        }
    }
}
