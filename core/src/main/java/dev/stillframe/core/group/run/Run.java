package dev.stillframe.core.group.run;

import dev.stillframe.api.IndexPage;
import dev.stillframe.api.IndexRange;
import dev.stillframe.api.Pending;
import dev.stillframe.api.ReadMethod;
import dev.stillframe.api.Row;
import dev.stillframe.api.ServiceError;
import dev.stillframe.api.Table;
import dev.stillframe.core.app.GapRead;
import dev.stillframe.core.app.IndexEntry;
import dev.stillframe.core.app.IndexReads;
import dev.stillframe.core.app.IndexType;
import dev.stillframe.core.app.RowScan;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.codec.KeyCodec;
import dev.stillframe.core.codec.KeyRanges;
import dev.stillframe.core.codec.Version4;
import dev.stillframe.core.codec.Version5;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.Skew;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.MisleadingRange;
import dev.stillframe.core.runtime.call.WrongShard;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link dev.stillframe.api.Context} that is the same for reads and updates.
 *
 * <p>A method never waits on a thread. When it needs something that has not arrived, the run is {@linkplain #halt
 * halted}, and the method runs again from its start once it has. Methods are deterministic, so each run asks for the
 * same things in the same order.
 *
 * <p>Halted code that the JDK has called returns zeros, and its caller may go on with them. So whatever the code asks for
 * first {@linkplain #proceed tests} for a halt, once its arguments have been converted, which can run that code too.
 */
public abstract class Run implements GapRead.Scanner, RowScan.Scanner {
    private static final int MOST_LOG_LINES = 100;

    /** A callee's failure, and the exception that stands for it. */
    private record Raised(Failure failure, RuntimeException exception) {}

    protected Shard shard;
    protected ServiceMethod method;
    private @Nullable List<String> logged;
    private @Nullable Raised raised;

    protected Run(Shard shard, ServiceMethod method) {
        this.shard = shard;
        this.method = method;
    }

    /** Forgets the last run, and stands for another. */
    protected final void reuseFor(Shard nextShard, ServiceMethod nextMethod) {
        shard = nextShard;
        method = nextMethod;
        logged = null;
        raised = null;
    }

    /** Starts a call. {@code byNumber} says that its shard was not picked by its argument. */
    protected abstract Pending<?> start(Shard callee, ServiceMethod read, @Nullable Object argument, boolean byNumber);

    /** Starts a call in each of some shards, which are named by number, with the argument for its place among them. */
    protected List<Pending<?>> startEach(ServiceMethod read, List<Shard> callees, IntFunction<Object> arguments) {
        List<Pending<?>> calls = new ArrayList<>(callees.size());
        for (int place = 0; place < callees.size(); place++) {
            calls.add(start(callees.get(place), read, arguments.apply(place), true));
            proceed();
        }
        return calls;
    }

    /** Hears that the calls up to {@link #release} are of one method, and may begin together. */
    protected void gather() {}

    protected void release() {}

    /** Hears the keys in the state of so many rows of its shard that it is about to get, so that those that are not at hand come together. */
    protected void seek(int count, IntFunction<byte[]> rows) {}

    /** Waits for several calls at once. */
    protected abstract Pending<?> join(List<Pending<?>> calls);

    protected abstract List<? extends Row<?, ?>> scan(TableType table, Range range);

    /** Whether its caller named this shard, as {@code askAll} does, and so expects only the rows that lie here. */
    protected abstract boolean wasCalledByNumber();

    /** Makes a failure the outcome of the whole request, whatever service code catches. The run must then halt. */
    protected abstract void refuse(Failure failure);

    /** The calls that led here, for a message. */
    public abstract String path();

    public final int shard() {
        return shard.index();
    }

    public final int shards(Class<?> service) {
        return shard.placement().countOf(serviceOf(service));
    }

    public final int shardOf(Class<?> service, Object key) {
        ServiceType type = serviceOf(service);
        return type.shardOf(type.shardHash(key), shards(service));
    }

    public <A, R> R call(ReadMethod<A, R> read, A argument) {
        return ask(read, argument).get();
    }

    public <A, R> Pending<R> ask(ReadMethod<A, R> read, A argument) {
        ServiceMethod target = ServiceMethod.of(read);
        return cast(start(Callees.byKey(shard, target, argument), target, argument, false));
    }

    public final <A, R> Pending<R> askShard(int index, ReadMethod<A, R> read, A argument) {
        ServiceMethod target = ServiceMethod.of(read);
        return cast(start(Callees.byIndex(shard, target, index, argument), target, argument, true));
    }

    public <A, R> Pending<List<R>> askEach(ReadMethod<A, R> read, List<? extends A> arguments) {
        List<Pending<?>> calls = new ArrayList<>();
        gather();
        try {
            for (A argument : arguments) {
                calls.add(ask(read, argument));
            }
        } finally {
            release();
        }
        return cast(join(calls));
    }

    public final <A, R> Pending<List<R>> askAll(ReadMethod<A, R> read, A argument) {
        ServiceMethod target = ServiceMethod.of(read);
        List<Pending<?>> calls = new ArrayList<>();
        for (Shard callee : shard.placement().shardsOf(target.service())) {
            calls.add(start(callee, target, argument, true));
        }
        return cast(join(calls));
    }

    public final <K, V> List<Row<K, V>> scan(Table<K, V> table, @Nullable K from, @Nullable K to, int limit) {
        TableType type = Tables.own(shard, table);
        return cast(scanBetween(type, from, to, limit, false));
    }

    public final <K, V> List<Row<K, V>> scanBackward(Table<K, V> table, @Nullable K from, @Nullable K to, int limit) {
        TableType type = Tables.own(shard, table);
        return cast(scanBetween(type, from, to, limit, true));
    }

    public final <K, V> List<Row<K, V>> scanPrefix(Table<K, V> table, int limit, Object... components) {
        TableType type = Tables.own(shard, table);
        List<?> rows = scan(type, Tables.prefixed(shard, type, components, limit));
        return cast(
                isHeldToItsShard(rows) && (components.length > 0 || !Version4.rulesApply())
                        ? unless(WrongShard.SCAN, type, RowPlaces.whyNotPrefixed(shard, type, components), rows)
                        : rows);
    }

    public final <K, V> IndexPage<K, V> scan(IndexRange<K, V> range, int limit) {
        var scan = new IndexScan(this, range);
        if (range.keys() instanceof IndexRange.Between(var from, var to)) {
            IndexType index = Objects.requireNonNull(shard.service().index(range.index()));
            if (refusesAsMisleading(index, index.key(), from, to)) {
                return halt();
            }
        }
        return cast(scan.page(limit));
    }

    @Override
    public final boolean hasRows(TableType table, byte[] from, byte[] to) {
        List<?> rows = scan(table, Tables.lastBetween(shard, table, from, to));
        proceed();
        return !rows.isEmpty();
    }

    @Override
    public final List<? extends Row<?, ?>> rowsBetween(
            TableType table, byte[] from, byte @Nullable [] to, int limit, boolean backward) {
        return scan(table, Tables.between(shard, table, from, to, limit, backward));
    }

    @Override
    public final boolean isTaken(IndexType index, IndexEntry entry) {
        var calls = new IndexCalls(this, index);
        byte[] question = IndexReads.askRival(List.of(entry.indexKey()), 0, false, false);
        return calls.each(index.rivalRead(), calls.rivalShards(), _ -> question).contains(0);
    }

    @Override
    public final int shardCount() {
        return shard.count();
    }

    public void log(String line) {
        proceed();
        if (logged == null) {
            logged = new ArrayList<>();
        }
        if (logged.size() < MOST_LOG_LINES) {
            logged.add(Thrown.clip(line));
        }
    }

    /** What a {@code get} returns if it has found no row. */
    protected final <V> Optional<V> noRow(TableType table, Object key) {
        return wasCalledByNumber()
                ? Optional.empty()
                : unless(WrongShard.GET, table, RowPlaces.whyNotSought(shard, table, key), Optional.empty());
    }

    protected final Failure wrongShard(WrongShard mistake, TableType table, String detail) {
        return mistake.of(shard.service().name() + "." + method.name(), table.toString(), path(), detail);
    }

    /** Ends this run. The service's code returns at once, and never sees the value. */
    @SuppressWarnings({"NullAway", "TypeParameterUnusedInFormals"})
    protected final <T> T halt() {
        shard.program().halt();
        return null;
    }

    /** Unwinds a run that has been halted. */
    protected final void proceed() {
        shard.program().proceed();
    }

    protected final boolean hasLogged() {
        return logged != null;
    }

    /** Takes what this run logged, which is to be written only if no other run of the same call will follow. */
    protected final Logged takeLog() {
        Logged lines = logged == null ? Logged.NOTHING : new Logged(shard.name() + "." + method.name(), logged);
        logged = null;
        return lines;
    }

    /** The exception for a callee's failure. Only its first line is the same on every node, so the code sees no more. */
    protected final RuntimeException raise(Failure failure) {
        RuntimeException exception = failure.code() == Code.REJECTED
                ? Thrown.rejectedOf(failure)
                : new ServiceError(failure.message().lines().findFirst().orElse(""));
        raised = new Raised(failure, exception);
        return exception;
    }

    /** What the method's caller is told of an exception that left it. */
    @SuppressWarnings("ReferenceEquality")
    protected final Failure failureOf(Throwable thrown) {
        if (raised != null && thrown == raised.exception()) {
            return raised.failure();
        }
        return Thrown.failureOf(thrown, this);
    }

    /** For {@code cx.now()} in a group whose time is not {@linkplain Skew#isConfirmed confirmed}. */
    protected final Instant refuseTime() {
        refuse(new Failure(
                Code.UNAVAILABLE,
                path()
                        + " asks for the time, and no majority of wall clocks has confirmed its node's since that started:"
                        + " start the other groups' nodes, or set the clocks right"));
        return halt();
    }

    protected static Instant instantOf(long stamp) {
        return Instant.ofEpochSecond(stamp / 1_000_000, stamp % 1_000_000 * 1000);
    }

    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals", "NullAway"})
    protected static <T> T cast(@Nullable Object value) {
        return (T) value;
    }

    private List<?> scanBetween(
            TableType table, @Nullable Object from, @Nullable Object to, int limit, boolean backward) {
        Range range = Tables.range(shard, table, from, to, limit, backward);
        if (refusesAsMisleading(table, table.key(), from, to)) {
            return halt();
        }
        List<? extends Row<?, ?>> rows = scan(table, range);
        if (!isHeldToItsShard(rows) || Version4.rulesApply()) {
            return rows;
        }
        String reason = RowPlaces.whyNotScanned(shard, table, range, from, to, rows);
        return unless(
                WrongShard.SCAN,
                table,
                reason != null ? reason : RowPlaces.whyNotWhole(this, table, range, from, to, rows),
                rows);
    }

    private boolean refusesAsMisleading(Object scanned, KeyCodec key, @Nullable Object from, @Nullable Object to) {
        String advice = KeyRanges.whyMisleading(key, from, to);
        if (advice == null || Version5.rulesApply()) {
            return false;
        }
        refuse(MisleadingRange.of(shard.service().name() + "." + method.name(), scanned.toString(), advice));
        return true;
    }

    /** A scan that has halted gives null. */
    private boolean isHeldToItsShard(@Nullable List<?> rows) {
        return rows != null && !wasCalledByNumber();
    }

    private <T> T unless(WrongShard mistake, TableType table, @Nullable String misplaced, T found) {
        if (misplaced == null) {
            return found;
        }
        refuse(wrongShard(mistake, table, misplaced));
        return halt();
    }

    private ServiceType serviceOf(Class<?> type) {
        ServiceType service = shard.program().service(type);
        if (service == null) {
            throw new IllegalArgumentException(type.getName() + " is not a service of this application");
        }
        return service;
    }
}
