package dev.stillframe.core.reads.chain;

import dev.stillframe.api.Caller;
import dev.stillframe.api.Pending;
import dev.stillframe.api.Read;
import dev.stillframe.api.ReadMethod;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Row;
import dev.stillframe.api.Table;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.run.Run;
import dev.stillframe.core.group.run.Tables;
import dev.stillframe.core.reads.reuse.CallKey;
import dev.stillframe.core.reads.store.TableHandle;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.sandbox.Entry;
import dev.stillframe.core.sandbox.ThreadCount;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One read of one shard, as one thread's compiled code calls it, and the {@link Read} that it is given. All that follows from the
 * shard is worked out once, so a call sets up next to nothing.
 */
final class Callee extends Run implements Read {
    /** A table that it has read. There are so few that a list beats a hash. */
    private record Opened(
            Table<?, ?> declared,
            CompiledTable compiled,
            TableHandle handle,
            @Nullable Opened next) {}

    final CompiledRun run;
    final LinkedCode code;
    final CompiledMethod compiled;
    final Experience experience;
    final @Nullable Reusable reusable;
    /** What the keys of its kept results start with. */
    final long resultPrefix;

    final int group;
    final ThreadCount.Line callCount;

    /** What stands for it in a {@link CallStack}. */
    final long place;

    /** The {@link CompiledRun#serial} of the read on whose path it is, unless it is recursive. */
    long runningIn;

    /** Of the call that is running. */
    boolean byNumber;

    private @Nullable Opened opened;

    Callee(CompiledRun run, LinkedCode code, Shard shard, ServiceMethod method) {
        super(shard, method);
        this.run = run;
        this.code = code;
        this.compiled = CompiledMethod.of(method);
        this.experience = code.experienceOf(method);
        this.reusable = experience.asValue;
        this.resultPrefix = CallKey.prefixOf(method, shard);
        this.group = shard.group();
        this.callCount = shard.callsBy(run.meter);
        this.place = CallStack.placeOf(method, shard);
    }

    Shard home() {
        return shard;
    }

    ServiceMethod method() {
        return method;
    }

    @Override
    public <A, R> R call(ReadMethod<A, R> read, A argument) {
        CompiledMethod target = compiledOf(read);
        return cast(handOver(target, target.ask(this, argument)));
    }

    @Override
    public <A, R> Pending<R> ask(ReadMethod<A, R> read, A argument) {
        CompiledMethod target = compiledOf(read);
        Object result = target.ask(this, argument);
        return cast(new Answer(this, target, result));
    }

    @Override
    public <A, R> Pending<List<R>> askEach(ReadMethod<A, R> read, List<? extends A> arguments) {
        CompiledMethod each;
        List<Invocation> calls = new ArrayList<>(Prefetcher.STRIDE);
        try {
            each = compiledOf(read);
            for (A argument : arguments) {
                calls.add(new Invocation(each.pick(this, argument).shard, each.method, each.admit(run, argument)));
                run.spending.requireCalls(calls.size());
            }
        } catch (Throwable _) {
            // The general engine would first make the calls that came before.
            throw run.giveUp(Fallback.EXCEPTION);
        }
        List<@Nullable Object> results = run.callEach(code, calls);
        return () -> {
            List<R> values = new ArrayList<>(results.size());
            for (Object result : results) {
                values.add(cast(handOver(each, result)));
            }
            return Collections.unmodifiableList(values);
        };
    }

    @Override
    protected Pending<?> start(Shard named, ServiceMethod read, @Nullable Object argument, boolean isNamed) {
        Object admitted = compiledOf(read).admit(run, argument);
        Callee callee = code.calleeOf(read, named);
        if (isNamed) {
            callee.experience.onDisk.named(run.serial, named.index());
        }
        try {
            return new Answer(
                    this,
                    callee.compiled,
                    run.foreseen
                            ? callee.compiled.call(callee, admitted, isNamed)
                            : run.seekAndCall(callee, admitted, isNamed));
        } catch (Error stop) {
            if (isNamed) {
                run.seekInNextShards(code.calleesOf(read), callee, admitted);
            }
            throw stop;
        }
    }

    /** Together, so that their rows are sought ahead. */
    @Override
    protected List<Pending<?>> startEach(ServiceMethod read, List<Shard> named, IntFunction<Object> arguments) {
        if (named.size() < 2) {
            return super.startEach(read, named, arguments);
        }
        List<Invocation> calls = new ArrayList<>(named.size());
        try {
            run.spending.requireCalls(named.size());
            for (Shard each : named) {
                calls.add(new Invocation(each, read, compiledOf(read).admit(run, arguments.apply(calls.size())), true));
            }
        } catch (Throwable _) {
            // The general engine would first make the calls that came before.
            throw run.giveUp(Fallback.EXCEPTION);
        }
        List<Pending<?>> answers = new ArrayList<>(calls.size());
        for (Object result : run.callEach(code, calls)) {
            answers.add(new Answer(this, compiledOf(read), result));
        }
        return answers;
    }

    @Override
    protected Pending<?> join(List<Pending<?>> calls) {
        return () -> Join.resultsOf(calls);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public <K, V> Optional<V> get(Table<K, V> table, K key) {
        Opened known = opened;
        if (known == null || known.declared() != table) {
            known = open(table);
        }
        return cast(Optional.ofNullable(known.compiled().get(this, known.handle(), key)));
    }

    @Override
    protected void seek(int count, IntFunction<byte[]> rows) {
        run.seekRows(group, count, rows);
    }

    @Override
    protected List<? extends Row<?, ?>> scan(TableType table, Range range) {
        return run.scan(shard, table, range);
    }

    @Override
    public Instant now() {
        return run.now(group);
    }

    @Override
    public Caller caller() {
        return run.caller(code);
    }

    @Override
    public void log(String line) {
        throw run.giveUp(Fallback.FEATURE);
    }

    /** No message that names it is ever sent. */
    @Override
    public String path() {
        return method.toString();
    }

    @Override
    protected boolean wasCalledByNumber() {
        return byNumber;
    }

    @Override
    protected void refuse(Failure failure) {
        throw run.giveUp(Fallback.LIMIT);
    }

    /** A row that has been paid for, or {@link Source#NO_ROW}. */
    Decoder rowByBytes(TableType table, Object key) {
        Decoder row = run.row(shard, table, key);
        if (row == Source.NO_ROW) {
            var _ = noRow(table, key);
        }
        return row;
    }

    /** What its caller is told of an exception. To say no is ordinary. Any other's message needs the general engine's stack. */
    Failure rejection(Throwable thrown) {
        if (run.meter.halted || !(thrown instanceof Rejected)) {
            throw run.giveUp(Fallback.EXCEPTION);
        }
        return failureOf(thrown);
    }

    private CompiledMethod compiledOf(ReadMethod<?, ?> read) {
        return (Object) read instanceof Entry entry && entry.compiled instanceof CompiledMethod known
                ? known
                : compiledOf(ServiceMethod.of(read));
    }

    /** A cast can pass off an update as a read. */
    private CompiledMethod compiledOf(ServiceMethod target) {
        if (target.kind() != ServiceMethod.Kind.READ) {
            throw run.giveUp(Fallback.EXCEPTION);
        }
        return CompiledMethod.of(target);
    }

    @SuppressWarnings("ReferenceEquality")
    private Opened open(Table<?, ?> table) {
        for (Opened known = opened; known != null; known = known.next()) {
            if (known.declared() == table) {
                return known;
            }
        }
        TableType type = Tables.own(shard, table);
        opened = new Opened(table, CompiledTable.of(type), new TableHandle(group, shard.prefixOf(type)), opened);
        return opened;
    }

    /** A callee's result, out of any other call's reach. */
    private @Nullable Object handOver(CompiledMethod target, @Nullable Object result) {
        if (result instanceof Failure rejection) {
            throw raise(rejection);
        }
        if (target.sharesResult) {
            return result;
        }
        ServiceMethod callee = target.method;
        return callee.result().isShareable() ? result : isolate(callee.result(), result);
    }

    private @Nullable Object isolate(Codec codec, @Nullable Object result) {
        try {
            return codec.isolate(result);
        } catch (Throwable _) {
            throw run.giveUp(Fallback.EXCEPTION);
        }
    }

    /** It is no record, whose parts service code could compare and print. */
    private static final class Answer implements Pending<Object> {
        private final Callee asker;
        private final CompiledMethod callee;
        private final @Nullable Object result;

        Answer(Callee asker, CompiledMethod callee, @Nullable Object result) {
            this.asker = asker;
            this.callee = callee;
            this.result = result;
        }

        @Override
        public Object get() {
            return cast(asker.handOver(callee, result));
        }
    }
}
