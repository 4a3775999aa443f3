package dev.stillframe.core.updates.block;

import dev.stillframe.api.Callback;
import dev.stillframe.api.Caller;
import dev.stillframe.api.Context;
import dev.stillframe.api.Pending;
import dev.stillframe.api.Row;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import dev.stillframe.api.UpdateAction;
import dev.stillframe.api.UpdateMethod;
import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.across.message.TimerSorting;
import dev.stillframe.core.across.outside.CallRequest;
import dev.stillframe.core.across.outside.Endpoints;
import dev.stillframe.core.across.outside.OutsideCall;
import dev.stillframe.core.across.outside.ReplyBody;
import dev.stillframe.core.app.Allowance;
import dev.stillframe.core.app.IndexType;
import dev.stillframe.core.app.ReadBack;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Endpoint;
import dev.stillframe.core.base.cluster.HeapShare;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.StoredFields;
import dev.stillframe.core.codec.UnknownNameException;
import dev.stillframe.core.codec.Version1;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.Skew;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.group.run.Callees;
import dev.stillframe.core.group.run.RowPlaces;
import dev.stillframe.core.group.run.Run;
import dev.stillframe.core.group.run.Tables;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.reads.chain.Question;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Result;
import dev.stillframe.core.runtime.call.WrongShard;
import dev.stillframe.core.sandbox.NamesOfZones;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link Update} of one run of an update. It changes only its {@link Transaction}. */
final class UpdateRun extends Run implements Update, IndexType.Filler {
    /** Its block must cross a link in one batch. The default limit on allocation allows no more either. */
    private static final long MOST_LOGGED_BYTES = 64 << 20;

    /** The run that has called this one, within an atomic update. */
    private final @Nullable UpdateRun caller;

    private final Settings settings;
    private final Task task;
    private final Transaction transaction;
    private final KnownFields known;
    private final ReadBack readBack;

    private final Answers answers;
    private final long time;

    /** The cluster version of its block. */
    private final long version;

    private final Limits limits;

    /** Whether it is replayed from a log of commands, and so must pass, and cost, all that it did then. */
    private final boolean replayed = Version1.isReplaying();

    private final long mostAddedBytes;
    private final long mostJsonBytes;
    private final long mostBuiltBytes;
    private @Nullable Failure refusal;
    private boolean unanswered;
    private long asked;

    UpdateRun(
            Task task,
            Transaction transaction,
            Answers answers,
            long time,
            long version,
            Settings settings,
            Limits limits) {
        this(null, task, transaction, answers, time, version, settings, limits);
        transaction.keyedBy(transaction.atomicRows() == null ? task.shardKeyHash() : OptionalLong.empty());
    }

    private UpdateRun(
            @Nullable UpdateRun caller,
            Task task,
            Transaction transaction,
            Answers answers,
            long time,
            long version,
            Settings settings,
            Limits limits) {
        super(task.invocation().shard(), task.invocation().method());
        this.caller = caller;
        this.settings = settings;
        this.task = task;
        this.transaction = transaction;
        this.known = new KnownFields(transaction.base(), shard.program());
        this.readBack = new ReadBack(shard.program(), limits.get(Limit.STEPS), limits.get(Limit.ALLOCATION_BYTES));
        this.answers = answers;
        this.time = time;
        this.version = version;
        this.limits = limits;
        this.mostBuiltBytes = HeapShare.RUNNING_UPDATE.of(settings.heapBytes());
        // A replay's limit on values is so high that its own heap has no say.
        this.mostAddedBytes = Math.max(
                settings.heapShareBytes(Limit.WRITE_HEAP_PERCENT),
                2 * (limits.get(Limit.VALUE_BYTES) + StateKeys.MAX_BYTES));
        // Once it is committed, whichever node took the call must have room for the answer.
        this.mostJsonBytes = Math.max(Memory.LEAST_ANSWER_BYTES, 2 * limits.get(Limit.VALUE_BYTES));
    }

    Execution run() {
        Allowance allowance = Allowance.withHeap(
                        limits.get(Limit.STEPS), limits.get(Limit.ALLOCATION_BYTES), mostBuiltBytes)
                .underOlderRules(replayed);
        Result result = runOn(allowance);
        AtomicRows rows = transaction.atomicRows();
        if (rows != null
                && ((result instanceof Result.Value && !rows.takeTitles(transaction.writtenKeys()))
                        || rows.hasMissed())) {
            result = null;
        }
        return new Execution(
                transaction, result, limits.get(Limit.STEPS) - allowance.steps(), takeLog(), task.shardKeyHash());
    }

    private @Nullable Result runOn(Allowance allowance) {
        allowance.treat(version >= Version.SEVEN ? NamesOfZones.THROWN : NamesOfZones.PARSED);
        Context context = method.kind() == ServiceMethod.Kind.READ ? new ReadWithin(this) : this;
        Result result = null;
        refusal = task.letter() == null || replayed ? null : known.refusalOf(method, task.letter());
        try {
            Object value = refusal != null
                    ? ServiceMethod.HALTED
                    : method.run(context, task.invocation().argument(), task.outcome(), allowance);
            if (value != ServiceMethod.HALTED) {
                result = new Result.Value(shard.program().metered(allowance, () -> encodeResult(value)));
            }
        } catch (Throwable e) {
            result = failureOf(e);
        }
        Allowance.Exceeded exceeded = allowance.exceeded();
        if (exceeded != null || refusal != null) {
            refusal = exceeded != null ? Budget.over(exceeded, limits, path()) : refusal;
            return refusal;
        }
        return unanswered ? null : result;
    }

    @Override
    public <A, R> R update(UpdateMethod<A, R> update, A argument) {
        ServiceMethod target = ServiceMethod.of(update);
        return cast(valueOf(target, updateWithin(target, argument)));
    }

    @Override
    public <A> void update(UpdateAction<A> update, A argument) {
        Result result = updateWithin(ServiceMethod.of(update), argument);
        // A callee that lacked a row may have thrown for that. The run goes on, so that all its rows are asked for
        // together.
        if (result instanceof Failure failure
                && !Objects.requireNonNull(transaction.atomicRows()).hasMissed()) {
            throw raise(failure);
        }
    }

    private @Nullable Result updateWithin(ServiceMethod target, @Nullable Object argument) {
        AtomicRows rows = transaction.atomicRows();
        if (rows == null) {
            refuse(new Failure(Code.SERVICE_ERROR, path() + " calls cx.update, so it must be marked @Atomic"));
            return halt();
        }
        return runWithin(
                rows,
                new Invocation(Callees.byKey(shard, target, argument), target, argument),
                ServiceMethod.Kind.UPDATE);
    }

    /** Runs a method of any shard on this run's transaction and budget. Returns null if this run has halted. */
    private @Nullable Result runWithin(AtomicRows rows, Invocation call, ServiceMethod.Kind kind) {
        ServiceMethod target = call.method();
        if (target.kind() != kind) {
            throw new IllegalArgumentException(target + " has been cast to another kind of method");
        }
        byte[] bytes = encodePassed(target.argument(), call.argument());
        if (rows.countCall() > limits.get(Limit.SUB_READS)) {
            refuse(Budget.over(Limit.SUB_READS, limits, path()));
        } else if (depth() >= limits.get(Limit.CALL_DEPTH)) {
            refuse(new Failure(
                    Code.TOO_DEEP,
                    "the path has too many calls (" + limits.describe(Limit.CALL_DEPTH) + "): " + path() + " > "
                            + target));
        }
        if (!isWithinLimits()) {
            return halt();
        }
        Object argument = target.argument().fromBytes(bytes);
        var own = new Invocation(call.shard(), target, argument, call.byNumber());
        var inner = new Task(own, shard.asCaller(), null, false, target.shardKeyHash(argument), null);
        proceed();
        var callee = new UpdateRun(this, inner, transaction, answers, time, version, settings, limits);
        int savepoint = transaction.savepoint();
        rows.enter(call.shard(), target);
        Result result = Allowance.lend(mostBuiltBytes, callee::runOn);
        rows.enter(shard, method);
        callee.takeLog().lines().forEach(this::log);
        if (callee.refusal != null) {
            refuse(callee.refusal);
            return halt();
        }
        if (result instanceof Failure) {
            transaction.undoTo(savepoint);
        }
        return result;
    }

    /** Where the update began. */
    private Shard firstShard() {
        return caller == null ? shard : caller.firstShard();
    }

    private int depth() {
        return caller == null ? 1 : 1 + caller.depth();
    }

    /** A shard's queues and timers lie in its own group, and are not lent. */
    private void requireFirst(String call) {
        if (caller != null) {
            refuse(
                    new Failure(
                            Code.SERVICE_ERROR,
                            path() + " calls cx." + call
                                    + ", which only the method that began an atomic update may: return what is needed, and have that method make the call"));
            haltIfRefused();
            proceed();
        }
    }

    @Override
    public <K, V> Optional<V> get(Table<K, V> table, K key) {
        TableType type = Tables.own(shard, table);
        byte[] row = keyOf(type, key);
        byte[] value = transaction.get(row);
        requireKnown(type, value);
        if (!isWithinLimits()) {
            return halt();
        }
        return value == null
                ? noRow(type, key)
                : cast(Optional.ofNullable(type.value().fromBytes(value)));
    }

    @Override
    protected List<? extends Row<?, ?>> scan(TableType table, Range range) {
        proceed();
        long maxBytes = limits.get(Limit.ALLOCATION_BYTES);
        List<Entry> rows = transaction.scan(range.affordable(maxBytes), maxBytes);
        rows.forEach(row -> requireKnown(table, row.value()));
        return isWithinLimits() ? Tables.decode(table, rows) : halt();
    }

    private void requireKnown(TableType table, byte @Nullable [] row) {
        if (refusal == null && !replayed) {
            refusal = known.refusalOf(table, row);
        }
    }

    @Override
    public <K, V> void put(Table<K, V> table, K key, V value) {
        TableType type = Tables.own(shard, table);
        byte[] row = keyOf(type, key);
        String misplaced = whyNotWritten(type, key);
        if (misplaced != null) {
            refuseToWrite(type, misplaced);
            return;
        }
        Objects.requireNonNull(value, "a row's value is null: use delete");
        Codec keyCodec = type.key().asValue();
        requireReadable(keyCodec, () -> rebuild(keyCodec, keyCodec.toBytes(key)));
        if (StoredFields.mayHoldRecords(type.value())) {
            requireKnown(type, transaction.peek(row));
        }
        byte[] stored = encodeStored(type.value(), value);
        keepIndexes(type, row, stored);
        transaction.put(row, stored);
        haltIfRefused();
    }

    @Override
    public <K, V> void delete(Table<K, V> table, K key) {
        TableType type = Tables.own(shard, table);
        byte[] row = keyOf(type, key);
        String misplaced = whyNotWritten(type, key);
        // A row that is here can always be deleted, which is how one in the wrong shard is cleared away.
        if (misplaced != null && transaction.get(row) == null) {
            refuseToWrite(type, misplaced);
            return;
        }
        keepIndexes(type, row, null);
        transaction.delete(row);
        haltIfRefused();
    }

    private void keepIndexes(TableType table, byte[] row, byte @Nullable [] value) {
        if (!table.indexes().isEmpty() && refusal == null) {
            new IndexWrites(this, shard, transaction).change(table, row, value);
        }
    }

    @Override
    public void fill(IndexType index, int rows) {
        new IndexWrites(this, shard, transaction).fill(index, rows);
        haltIfRefused();
    }

    private byte[] keyOf(TableType table, Object key) {
        byte[] row = Tables.keyOf(shard, table, key);
        proceed();
        return row;
    }

    private @Nullable String whyNotWritten(TableType table, Object key) {
        return replayed ? null : RowPlaces.whyNotWritten(shard, table, key, task.shardKeyHash());
    }

    private void refuseToWrite(TableType table, String reason) {
        refuse(
                table.isUndeclared()
                        ? new Failure(untilDeclared(), path() + " cannot write here: " + reason)
                        : wrongShard(WrongShard.WRITE, table, reason));
        haltIfRefused();
    }

    /** A message waits until its table or endpoint is declared. A client is told the remedy, which a service's error would hide. */
    private Code untilDeclared() {
        return task.letter() != null ? Code.UNAVAILABLE : Code.BAD_REQUEST;
    }

    /** A callback has no shard key, but nobody chose its shard either. */
    @Override
    protected boolean wasCalledByNumber() {
        if (method.kind() == ServiceMethod.Kind.READ) {
            return task.invocation().byNumber();
        }
        return task.shardKeyHash().isEmpty() && method.kind() != ServiceMethod.Kind.CALLBACK;
    }

    @Override
    protected void refuse(Failure failure) {
        if (refusal == null) {
            refusal = failure;
        }
    }

    @Override
    public <A> void send(UpdateAction<A> handler, A argument) {
        ServiceMethod target = ServiceMethod.of(handler);
        post(Callees.byKey(shard, target, argument), target, argument, null, new byte[0]);
    }

    @Override
    public <A, R, C> void send(UpdateMethod<A, R> handler, A argument, Callback<C, R> callback, C context) {
        ServiceMethod target = ServiceMethod.of(handler);
        ServiceMethod back = ServiceMethod.of(callback);
        if (back.service() != shard.service()) {
            throw new IllegalArgumentException("a callback must be a method of the sender, "
                    + shard.service().name());
        }
        if (!replayed && !back.takesResultOf(target)) {
            throw new IllegalArgumentException(back + " could not read what " + target
                    + " returns: declare the handler's result and the callback's Outcome with the same type");
        }
        post(
                Callees.byKey(shard, target, argument),
                target,
                argument,
                back.name(),
                encodeStored(back.argument(), context));
    }

    @Override
    public <A> void sendToShard(int index, UpdateAction<A> handler, A argument) {
        ServiceMethod target = ServiceMethod.of(handler);
        post(Callees.byIndex(shard, target, index, argument), target, argument, null, new byte[0]);
    }

    @Override
    public <A> long sendAt(Instant when, UpdateAction<A> handler, A argument) {
        requireFirst("sendAt");
        ServiceMethod target = ServiceMethod.of(handler);
        Shard to = Callees.byKey(shard, target, argument);
        proceed();
        long id = newTimerId();
        Letter letter = letterOf(target, argument, null, new byte[0]);
        new Timer(
                        new Channel(shard.name(), to.name()),
                        id,
                        Timer.microsOf(when),
                        to.group(),
                        letter,
                        task.shardKeyHash(),
                        replayed,
                        shard.service().mayMisplaceTimerIds(task.shardKeyHash().isPresent()),
                        target.service().isSharded() ? target.shardKeyHash(argument) : OptionalLong.empty())
                .store(transaction);
        transaction.noteTimer(new Transaction.Posting(new Channel(shard.name(), to.name()), to.group(), letter));
        haltIfRefused();
        return id;
    }

    @Override
    public <C> void post(String endpoint, String path, String json, Callback<C, String> callback, C context) {
        request(endpoint, "POST", path, Map.of(), json, callback, context);
    }

    @Override
    public <C> void request(
            String endpoint,
            String verb,
            String path,
            Map<String, String> headers,
            String body,
            Callback<C, String> callback,
            C context) {
        callOutside(CallRequest.of(endpoint, verb, path, headers, body), callback, context);
    }

    @Override
    public <C> void webhook(
            String endpoint, String customer, String url, String json, Callback<C, String> callback, C context) {
        callOutside(CallRequest.toCustomer(endpoint, customer, url, json), callback, context);
    }

    private <C> void callOutside(CallRequest request, Callback<C, String> callback, C context) {
        requireFirst(request.customer().isEmpty() ? "post" : "webhook");
        ServiceMethod back = ServiceMethod.of(callback);
        if (back.service() != shard.service() || !ReplyBody.isReadBy(back.reply())) {
            throw new IllegalArgumentException("an outside call's callback must be a method of the caller, "
                    + shard.service().name() + ", that takes an Outcome<String>");
        }
        if (!Endpoint.isName(request.endpoint())) {
            throw new IllegalArgumentException("an outside call names an endpoint, such as \"payments\", and no URL");
        }
        if (version >= Version.SEVEN && request.hasHalfACharacter()) {
            refuse(
                    new Failure(
                            Code.BAD_REQUEST,
                            path()
                                    + " makes an outside call with half of a surrogate pair, as in a text that was cut in the middle of an emoji"));
            haltIfRefused();
            return;
        }
        Endpoints endpoints = Endpoints.of(transaction.base());
        Endpoint endpoint = endpoints.find(request.endpoint());
        if (endpoint == null) {
            refuse(new Failure(
                    untilDeclared(),
                    path() + " calls the endpoint " + request.endpoint()
                            + ", which no operator has named: see `stillframe endpoint set --help`"));
            haltIfRefused();
            return;
        }
        if (!request.suits(endpoint)) {
            throw new IllegalArgumentException(
                    "cx.webhook is for the endpoints that take customers' URLs, and cx.post for the others");
        }
        var letter = new Letter(
                shard.service().name(),
                back.name(),
                encodeStored(back.argument(), context),
                null,
                new byte[0],
                ReplyBody.of(""));
        Timer call = Timer.ofCall(
                shard.name(),
                shard.group(),
                newTimerId(),
                letter,
                task.shardKeyHash(),
                OutsideCall.madeAt(time, Endpoints.historyOf(transaction.base()), endpoints, request));
        var _ = withinLimit(call.letter().context());
        call.store(transaction);
        transaction.noteTimer(new Transaction.Posting(call.channel(), shard.group(), letter));
        haltIfRefused();
    }

    private long newTimerId() {
        return transaction.nextTimerId(settings);
    }

    @Override
    public boolean cancel(long timer) {
        requireFirst("cancel");
        proceed();
        boolean waiting = TimerSorting.cancel(transaction, shard, timer);
        haltIfRefused();
        return waiting;
    }

    @Override
    public long newId() {
        proceed();
        return transaction.nextId(settings);
    }

    @Override
    public Instant now() {
        proceed();
        if (settings.topology().voting() == 1
                && !Skew.of(transaction.base().get(Skew.key())).isConfirmed()) {
            return refuseTime();
        }
        transaction.noteTimeIn(firstShard().name());
        return instantOf(time);
    }

    @Override
    public Caller caller() {
        return task.caller();
    }

    @Override
    public String path() {
        return (caller == null ? "" : caller.path() + " > ") + shard.name() + "." + method.name();
    }

    @Override
    protected Pending<?> start(Shard callee, ServiceMethod read, @Nullable Object argument, boolean byNumber) {
        AtomicRows rows = transaction.atomicRows();
        if (rows != null) {
            Result result = runWithin(rows, new Invocation(callee, read, argument, byNumber), ServiceMethod.Kind.READ);
            return () -> cast(valueOf(read, result));
        }
        Question question = new Question(
                callee.name(),
                read.name(),
                encodePassed(read.argument(), argument),
                callee.count(),
                byNumber && !replayed);
        if (++asked > limits.get(Limit.SUB_READS)) {
            refusal = Budget.over(Limit.SUB_READS, limits, path());
        }
        transaction.count(question.argument().length);
        haltIfRefused();
        Result answer = refusal == null ? answers.to(question) : null;
        unanswered |= answer == null;
        return () -> cast(valueOf(read, answer));
    }

    private @Nullable Object valueOf(ServiceMethod callee, @Nullable Result answer) {
        return switch (answer) {
            case null -> halt();
            case Failure failure -> throw raise(failure);
            case Result.Value value -> readAnswer(callee, value.bytes());
        };
    }

    private @Nullable Object readAnswer(ServiceMethod read, byte[] bytes) {
        proceed();
        try {
            if (!replayed) {
                StoredFields.requireKnown(read.result(), bytes);
            }
            return read.result().fromBytes(bytes);
        } catch (VirtualMachineError e) {
            // The meter makes this over_budget.
            throw e;
        } catch (Throwable e) {
            proceed();
            if (replayed && !(e instanceof UnknownNameException)) {
                throw e;
            }
            refusal = Arguments.ofUnreadableAnswer(read, e);
            return halt();
        }
    }

    @Override
    protected Pending<?> join(List<Pending<?>> calls) {
        boolean incomplete = unanswered;
        return () -> {
            // Answers that are missing from before this list would halt the run sooner or later anyway.
            if (incomplete) {
                return halt();
            }
            List<Object> values = new ArrayList<>(calls.size());
            calls.forEach(call -> values.add(call.get()));
            return Collections.unmodifiableList(values);
        };
    }

    private void post(
            Shard to, ServiceMethod handler, @Nullable Object argument, @Nullable String callback, byte[] context) {
        requireFirst("send");
        Letter letter = letterOf(handler, argument, callback, context);
        transaction.post(new Transaction.Posting(new Channel(shard.name(), to.name()), to.group(), letter));
        haltIfRefused();
    }

    private Letter letterOf(
            ServiceMethod handler, @Nullable Object argument, @Nullable String callback, byte[] context) {
        byte[] bytes = encodeStored(handler.argument(), argument);
        return new Letter(shard.service().name(), handler.name(), bytes, callback, context, null);
    }

    private byte[] encodeResult(@Nullable Object value) {
        boolean sent = task.letter() != null && task.letter().callback() != null;
        byte[] bytes = sent
                ? encodeStored(method.result(), value)
                : caller != null ? encodePassed(method.result(), value) : encode(method.result(), value);
        if (!task.forClient() || refusal != null) {
            return bytes;
        }
        byte[] json = method.result().toJsonWithin(value, mostJsonBytes);
        if (json == null) {
            refusal = Json.tooLong(path(), mostJsonBytes);
            return bytes;
        }
        return json;
    }

    private byte[] encodeStored(Codec codec, @Nullable Object value) {
        byte[] bytes = encode(codec, value);
        requireReadable(codec, () -> rebuild(codec, bytes));
        return bytes;
    }

    /** A call's argument or result is read within this update, so only a change of it could go unnoticed. */
    private byte[] encodePassed(Codec codec, @Nullable Object value) {
        return shard.program().mayAlter(codec) ? encodeStored(codec, value) : encode(codec, value);
    }

    private @Nullable Object rebuild(Codec codec, byte[] bytes) {
        return shard.program().mayAlter(codec) ? shard.program().requireFaithful(codec, bytes) : codec.fromBytes(bytes);
    }

    private void requireReadable(Codec codec, Supplier<@Nullable Object> reading) {
        String reason = refusal != null || replayed ? null : readBack.whyNot(codec, reading);
        if (reason != null) {
            // Followers have looser limits, so they could not reproduce a service's error that came of the leader's.
            Allowance.Exceeded exceeded = readBack.exceeded();
            refusal = exceeded != null
                    ? Budget.over(exceeded, limits, "reading a value that " + path() + " stores or sends")
                    : new Failure(Code.SERVICE_ERROR, path() + " stores or sends what could never be read: " + reason);
        }
    }

    private byte[] encode(Codec codec, @Nullable Object value) {
        byte[] bytes = codec.weigh(value) == Codec.SATURATED ? null : codec.toBytes(value);
        proceed();
        return withinLimit(bytes);
    }

    private byte[] withinLimit(byte @Nullable [] bytes) {
        if (bytes == null || bytes.length > limits.get(Limit.VALUE_BYTES)) {
            refusal = Budget.over(Limit.VALUE_BYTES, limits, path());
            return new byte[0];
        }
        return bytes;
    }

    private boolean isWithinLimits() {
        Limit passed = refusal == null ? passedLimit() : null;
        if (passed != null) {
            refusal = Budget.over(passed, limits, path());
        } else if (refusal == null
                && transaction.atomicRows() != null
                && transaction.atomicRows().hasBorrowedTooMuch()) {
            refusal = AtomicRows.tooMuch(path());
        } else if (refusal == null && transaction.isLogged() && transaction.loggedBytes() > MOST_LOGGED_BYTES) {
            refusal = new Failure(
                    Code.OVER_BUDGET,
                    path() + " writes more than the " + (MOST_LOGGED_BYTES >> 20) + " MiB that one update may");
        }
        return refusal == null;
    }

    private @Nullable Limit passedLimit() {
        if (transaction.allocatedBytes() > limits.get(Limit.ALLOCATION_BYTES)) {
            return Limit.ALLOCATION_BYTES;
        }
        if (transaction.writeCount() > limits.get(Limit.WRITES)) {
            return Limit.WRITES;
        }
        return transaction.addedBytes() > mostAddedBytes ? Limit.WRITE_HEAP_PERCENT : null;
    }

    private void haltIfRefused() {
        if (!isWithinLimits()) {
            shard.program().halt();
        }
    }
}
