package dev.stillframe.core.updates.propose;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.work.Subject;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.KeyRights;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Identity;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.core.updates.block.Receipt;
import dev.stillframe.core.updates.block.ReceiptTable;
import dev.stillframe.core.updates.block.Task;
import dev.stillframe.core.updates.block.Tombstone;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.LeaderContext;
import dev.stillframe.core.updates.lead.Replies;
import dev.stillframe.core.updates.lead.Rerouting;
import dev.stillframe.core.updates.lead.Ticket;
import dev.stillframe.core.updates.lead.UpdateAttempt;
import dev.stillframe.core.updates.lead.UserKeyBytes;
import dev.stillframe.core.updates.lead.WriteGate.Writer;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.core.updates.submit.Parsed;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A client's update, from its arrival at the leader until it is in a block or refused. A request that settles a call goes the same
 * way, and so finds the same receipt or the same shard, but adds a {@link Tombstone} where a try would run.
 */
final class CallJob implements Job {
    private static final long SLOW_MICROS = 10_000;
    private static final long SLOW_STEPS = 1_000_000;

    private final LeaderContext leading;
    private final Node node;

    private final Tombstones tombstones;
    private final UserKeyBytes userKeys;
    private final Ticket ticket;
    private final long arrivedAt;
    private final boolean mayHaveRun;
    private final boolean namesShard;
    private Request request;
    private UpdateAttempt trial;

    /** That of its service when it last found its shard. */
    private long generation;

    private @Nullable Parsed parsed;

    /** For its receipt in other shards. It holds only for the code that made {@link #parsed}. */
    private Rerouting.@Nullable Search search;

    /** Whether no shard here has a receipt of its attempt. None can appear while it waits. */
    private boolean neverRan;

    /** When it had its first turn, or 0. */
    private long startedAt;

    /** What it was taken to cost when it was promised a turn. */
    private double expectedMicros;

    /** Whether it was still waiting at a turn long after the first. */
    private boolean waitedLong;

    /** Its refusal, unless it turns out to have a receipt. */
    private @Nullable Failure shed;

    CallJob(LeaderContext leading, Tombstones tombstones, UserKeyBytes userKeys, Ticket ticket, Command.Call call) {
        this.leading = leading;
        this.node = leading.node();

        this.tombstones = tombstones;
        this.userKeys = userKeys;
        this.ticket = ticket;
        this.arrivedAt = node.now();
        this.request = call.request();
        this.parsed = call.parsed();
        this.namesShard = call.namesShard();
        this.mayHaveRun = leading.replies().mayHaveRun(ticket);

        this.trial = new UpdateAttempt(leading, ticket.forward().after(), ticket.deadlineAt());
    }

    @Override
    public boolean runsServiceCode() {
        return true;
    }

    @Override
    public long frame() {
        return trial.frame();
    }

    @Override
    public long heldBytes() {
        return HeapBytes.of(request.argument().length) + trial.heldBytes();
    }

    /** One that claims keeps its place, since a claim binds only the updates behind it. So does one that keeps lent rows. */
    @Override
    public boolean isStalled() {
        return hasWaitedLong() && !trial.hasConflicted() && !trial.keepsRows();
    }

    boolean hasWaitedLong() {
        return waitedLong && shed == null;
    }

    MethodLine.Method method() {
        return MethodLine.Method.of(request);
    }

    double expectedMicros() {
        return expectedMicros;
    }

    void expect(double micros) {
        expectedMicros = micros;
    }

    /** Refuses it before its first turn, on the replica's thread. Returns false if only its receipt can tell whether it has run. */
    boolean turnAway(Failure refusal) {
        if (startedAt != 0) {
            throw new IllegalStateException("an update that may be in a block cannot be refused without one");
        }
        if (!mayHaveRun) {
            leading.replies().turnAway(ticket, refusal);
        }
        return !mayHaveRun;
    }

    long arrivedAt() {
        return arrivedAt;
    }

    long deadlineAt() {
        return ticket.deadlineAt();
    }

    void shed(Failure refusal) {
        shed = refusal;
    }

    boolean isShed() {
        return shed != null;
    }

    @Override
    public boolean attempt(BlockBuilder builder) {
        startedAt = startedAt == 0 ? node.now() : startedAt;
        try {
            boolean over = advance(builder);
            waitedLong = !over && node.now() - startedAt >= node.limits().micros(Limit.HOLD_MS);
            return over;
        } catch (Refusal e) {
            trial.letGo();
            builder.refuse(
                    ticket, e.failure().withTrace(trace(builder, e.failure().code())));
            return true;
        }
    }

    private boolean advance(BlockBuilder builder) throws Refusal {
        // The receipt comes first. Until it is known to be missing, a refusal could deny what an earlier copy did.
        String key = request.receiptKey();
        Receipt receipt = findReceipt(builder);
        if (receipt == null && key == null && mayHaveRun && !neverRan) {
            receipt = findAttemptInAnyShard(builder);
            neverRan = receipt == null;
        }
        if (receipt == null && isFromBeforeResharding(builder)) {
            if (!readdress(builder)) {
                return false;
            }
            receipt = findReceipt(builder);
        }
        if (receipt != null) {
            return replay(builder, receipt);
        }
        return proceed(builder);
    }

    /** For a call that has no receipt here. */
    private boolean proceed(BlockBuilder builder) throws Refusal {
        String key = request.receiptKey();
        if (key == null && ticket.attempt().expires() <= builder.run().expiredUpTo() && mayHaveRun) {
            throw new Refusal(Replies.expired());
        }
        int home = builder.run().catalog().groupOf(request.service(), node.group());
        if (home != node.group()) {
            builder.whenLogged(() -> leading.replies().sendOn(ticket, home));
            return true;
        }
        if (ticket.deadlineAt() <= node.now()) {
            throw late();
        }
        // To refuse a settlement would cost as much as to make it, unless it waits.
        if (shed != null && (!request.settles() || waitedLong)) {
            throw new Refusal(shed);
        }
        // A group that has stopped still looks for its first reply in other shards, and refuses only to run it.
        if (!builder.gate().admits(Writer.BOOKKEEPING, request.service())) {
            refuseIfStopped(builder);
            return false;
        }
        if (key != null && !request.settles()) {
            tombstones.requireOpen(builder, request, request.service());
            builder.keyRoom().checkBeforeRun(request.service());
            if (request.byUser()) {
                userKeys.recount(builder.run(), node.now());
                builder.keyRoom().checkUser(request.service(), userKeys.heldBy(request.owner(), node.now()));
            }
        }
        Parsed call = parse(builder);
        if (call == null) {
            return false;
        }
        if (key != null) {
            if (search == null) {
                search = leading.rerouting().search(builder, ticket, request, mostDecodedBytes());
            }
            if (search == null || !search.isOver()) {
                return false;
            }
            Response first = search.found();
            if (first != null) {
                builder.reply(ticket, first);
                return true;
            }
        }
        requireRight(builder);
        if (request.settles()) {
            return bar(builder, makerOf(call));
        }
        refuseIfStopped(builder);
        if (!namesShard) {
            // Its service may have had one shard when its sender chose this one.
            Shard shard = builder.run().catalog().shard(request.service());
            Arguments.requireRoutable(shard, shard.method(request.method(), ServiceMethod.Kind.UPDATE));
        }
        UpdateAttempt.Ready ready = trial.attempt(builder, makerOf(call));
        if (ready == null || builder.holdsMessagesOf(ready.execution())) {
            return false;
        }
        trial.requireKept(builder, ticket.forward().after(), ticket.forward().tokenMark());
        leading.quota().checkCall(builder, request.service(), ready);
        if (key != null) {
            builder.keyRoom().checkAfterRun(request.service(), ready);
        }
        Identity identity = key == null ? ticket.attempt() : builder.run().identityOf(key, request, call.argument());
        var item = new Item.Call(
                request.service(), request.method(), call.argument(), request.caller(), identity, ready.inputs());
        Receipt receipt = builder.run()
                .receiptOf(
                        item,
                        ready.execution(),
                        builder.add(item, ready.execution()).result());
        userKeys.add(receipt, node.now());
        builder.replay(ticket, receipt, trace(builder, null));
        return true;
    }

    /** A settlement is refused in other words, since a client takes an update's own refusal, given again, to hold for every try. */
    private void requireRight(BlockBuilder builder) throws Refusal {
        if (!hasRight(node, ticket.forward().keyMark(), request, builder)) {
            throw new Refusal(
                    Code.UNAUTHORIZED,
                    request.settles()
                            ? "the leader does not let that key settle this call"
                            : "the key of this update has been revoked or changed");
        }
    }

    static boolean hasRight(Node node, long keyMark, Request request, BlockBuilder builder) {
        KeyRights rights = node.host().keyRights();
        return request.admin()
                ? rights.allow(keyMark, null)
                : rights.allow(keyMark, request.service())
                        || rights.allow(keyMark, builder.run().catalog().serviceMeantBy(request.service()));
    }

    private void refuseIfStopped(BlockBuilder builder) throws Refusal {
        if (builder.gate().isStopped()) {
            throw new Refusal(Deployment.onceStopped(node.group()));
        }
    }

    private boolean bar(BlockBuilder builder, Task.Maker maker) throws Refusal {
        if (!builder.admits(maker.subject())) {
            return false;
        }
        OptionalLong shardKeyHash = builder.guarded(
                maker.subject(),
                () -> maker.make(builder.run().catalog(), node.limits()).shardKeyHash());
        tombstones.add(builder, request, List.of(request.service()), shardKeyHash);
        builder.passBarrier(ticket);
        return true;
    }

    private boolean isFromBeforeResharding(BlockBuilder builder) {
        Shard first = builder.run().catalog().reshardedAs(request.service());
        return first != null
                && builder.run().catalog().homes().generationOf(first.service().name()) != generation;
    }

    /** Finds its shard by its key, since the node that sent it may have known other shards. Returns false if it must wait. */
    private boolean readdress(BlockBuilder builder) throws Refusal {
        Catalog catalog = builder.run().catalog();
        ServiceType service =
                Objects.requireNonNull(catalog.reshardedAs(request.service())).service();
        ServiceMethod method = service.method(request.method());
        boolean current = parsed != null && parsed.holdsFor(catalog);
        if (!current && method != null && method.hasShardKey()) {
            Request byKey = request.to(service.name());
            Subject subject = Parsed.subjectOf(byKey);
            if (!builder.admits(subject)) {
                return false;
            }
            parsed = parseWithinRoom(builder, byKey);
            request = request.to(parsed.shard());
            search = null;
        }
        generation = catalog.homes().generationOf(service.name());
        // What an earlier try read lay in other tables.
        trial = new UpdateAttempt(leading, ticket.forward().after(), ticket.deadlineAt());
        return true;
    }

    private @Nullable Receipt findReceipt(BlockBuilder builder) {
        String key = request.receiptKey();
        return builder.findReceipt(request.service(), key == null ? ticket.attempt() : new Identity.Key(key));
    }

    /** An attempt's receipt stays with the shard that ran it, which may have come and gone since its sender chose one. */
    private @Nullable Receipt findAttemptInAnyShard(BlockBuilder builder) {
        for (ReceiptTable shelf : builder.shelves()) {
            Receipt found = shelf.keyed() ? null : builder.findReceipt(shelf.shard(), ticket.attempt());
            if (found != null) {
                return found;
            }
        }
        return null;
    }

    private Task.Maker makerOf(Parsed call) {
        return Task.makerOf(new Subject(request.service(), request.method(), call.argument()), request.caller());
    }

    private boolean replay(BlockBuilder builder, Receipt receipt) throws Refusal {
        if (!leading.node().memory().mayRepeat(receipt.result().size())) {
            if (ticket.deadlineAt() <= node.now()) {
                throw new Refusal(
                        Code.OUTCOME_UNKNOWN,
                        "the leader has no memory to send its long reply again: retry with the same idempotency key");
            }
            return false;
        }
        // An upgrade may change how one text is understood, and a client may type one value in several ways.
        String key = request.receiptKey();
        if (key != null && !receipt.fingerprint().wasTypedAs(request)) {
            Parsed call = parse(builder);
            if (call == null) {
                return false;
            }
            Predicate<Receipt> own = other -> other.fingerprint().wasTypedAs(request)
                    || other.fingerprint().wasUnderstoodAs(request, call.argument());
            if (!own.test(receipt)) {
                Receipt inherited = builder.findInherited(request.service(), key, own);
                if (inherited != null) {
                    return replay(builder, inherited);
                }
                if (request.settles()) {
                    // The other call's receipt keeps a try from running only until it expires.
                    return proceed(builder);
                }
                throw new Refusal(
                        Code.BAD_REQUEST, "this idempotency key was used for another call of " + request.service());
            }
        }
        builder.replay(ticket, receipt, trace(builder, null));
        return true;
    }

    /** Null unless the client has asked, or the node that took the call may keep it as slow. */
    private @Nullable String trace(BlockBuilder builder, @Nullable Code refusal) {
        long nowMicros = node.now();
        boolean notable = refusal == Code.OVER_BUDGET
                || (refusal != Code.OVERLOADED
                        && (nowMicros - arrivedAt >= SLOW_MICROS || trial.steps() >= SLOW_STEPS));
        if (!request.trace() && !(notable && builder.mayTrace())) {
            return null;
        }
        byte[] json = Json.object(out -> {
            if (request.traceparent() != null) {
                out.writeStringField("traceparent", request.traceparent());
            }
            out.writeStringField("service", request.service());
            out.writeStringField("method", request.method());
            out.writeStringField("group", Topology.groupName(node.group()));
            out.writeStringField("replica", node.topology().nodeName(node.self()));
            out.writeNumberField("queued_us", startedAt - arrivedAt);
            out.writeNumberField("waited_us", nowMicros - startedAt);
            trial.writeTrace(out);
        });
        return new String(json, StandardCharsets.UTF_8);
    }

    private Refusal late() {
        String call = request.service() + "." + request.method();
        return trial.hasConflicted()
                ? new Refusal(Code.CONFLICT, "what " + call + " read kept changing until its deadline")
                : new Refusal(Code.DEADLINE, call + " could not be committed by its deadline" + trial.awaitedLoan());
    }

    /** The call as this block's code understands it, or null if it must wait. */
    private @Nullable Parsed parse(BlockBuilder builder) throws Refusal {
        Catalog catalog = builder.run().catalog();
        if (parsed == null || !parsed.holdsFor(catalog)) {
            Subject subject = Parsed.subjectOf(request);
            if (!builder.admits(subject)) {
                return null;
            }
            parsed = parseWithinRoom(builder, request);
            search = null;
        }
        return parsed;
    }

    /** One that may have run cannot be refused, since its receipt may be found only through its shard key. */
    private long mostDecodedBytes() {
        return mayHaveRun && !neverRan
                ? Long.MAX_VALUE
                : leading.node().memory().largeBytes();
    }

    private Parsed parseWithinRoom(BlockBuilder builder, Request call) throws Refusal {
        long mostBytes = mostDecodedBytes();
        Catalog catalog = builder.run().catalog();
        return builder.guarded(
                Parsed.subjectOf(call), () -> leading.rerouting().parse(mostBytes, call, namesShard, catalog));
    }
}
