package dev.stillframe.core.updates.propose;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.work.Subject;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.KeyRights;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Bar;
import dev.stillframe.core.updates.block.Identity;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.core.updates.block.Receipt;
import dev.stillframe.core.updates.block.ReceiptTable;
import dev.stillframe.core.updates.block.Task;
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
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A client's update, from its arrival at the leader until it is in a block or refused. A request that settles a call goes the same
 * way, and so finds the same receipt or the same shard, but adds a {@link Bar} where a try would run.
 */
final class CallJob implements Job {
    private final LeaderContext leading;
    private final Node node;

    private final Bars bars;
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

    CallJob(LeaderContext leading, Bars bars, UserKeyBytes userKeys, Ticket ticket, Command.Call call) {
        this.leading = leading;
        this.node = leading.node();

        this.bars = bars;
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
    public boolean attempt(BlockBuilder cut) {
        startedAt = startedAt == 0 ? node.now() : startedAt;
        try {
            boolean over = advance(cut);
            waitedLong = !over && node.now() - startedAt >= node.limits().micros(Limit.HOLD_MS);
            return over;
        } catch (Refusal e) {
            trial.letGo();
            cut.refuse(ticket, e.failure());
            return true;
        }
    }

    private boolean advance(BlockBuilder cut) throws Refusal {
        // The receipt comes first. Until it is known to be missing, a refusal could deny what an earlier copy did.
        String key = request.receiptKey();
        Receipt receipt = findReceipt(cut);
        if (receipt == null && key == null && mayHaveRun && !neverRan) {
            receipt = findAttemptInAnyShard(cut);
            neverRan = receipt == null;
        }
        if (receipt == null && isFromBeforeResharding(cut)) {
            if (!readdress(cut)) {
                return false;
            }
            receipt = findReceipt(cut);
        }
        if (receipt != null) {
            return replay(cut, receipt);
        }
        return proceed(cut);
    }

    /** For a call that has no receipt here. */
    private boolean proceed(BlockBuilder cut) throws Refusal {
        String key = request.receiptKey();
        if (key == null && ticket.attempt().expires() <= cut.run().expiredUpTo() && mayHaveRun) {
            throw new Refusal(Replies.expired());
        }
        int home = cut.run().catalog().groupOf(request.service(), node.group());
        if (home != node.group()) {
            cut.whenLogged(() -> leading.replies().sendOn(ticket, home));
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
        if (!cut.gate().admits(Writer.BOOKKEEPING, request.service())) {
            refuseIfStopped(cut);
            return false;
        }
        if (key != null && !request.settles()) {
            bars.requireOpen(cut, request, request.service());
            cut.keyRoom().checkBeforeRun(request.service());
            if (request.byUser()) {
                userKeys.recount(cut.run(), node.now());
                cut.keyRoom().checkUser(request.service(), userKeys.heldBy(request.owner(), node.now()));
            }
        }
        Parsed call = parse(cut);
        if (call == null) {
            return false;
        }
        if (key != null) {
            if (search == null) {
                search = leading.rerouting().search(cut, ticket, request, mostDecodedBytes());
            }
            if (search == null || !search.isOver()) {
                return false;
            }
            Response first = search.found();
            if (first != null) {
                cut.reply(ticket, first);
                return true;
            }
        }
        requireRight(cut);
        if (request.settles()) {
            return bar(cut, makerOf(call));
        }
        refuseIfStopped(cut);
        if (!namesShard) {
            // Its service may have had one shard when its sender chose this one.
            Shard shard = cut.run().catalog().shard(request.service());
            Arguments.requireRoutable(shard, shard.method(request.method(), ServiceMethod.Kind.UPDATE));
        }
        UpdateAttempt.Ready ready = trial.attempt(cut, makerOf(call));
        if (ready == null || cut.holdsMessagesOf(ready.execution())) {
            return false;
        }
        trial.requireKept(cut, ticket.forward().after(), ticket.forward().tokenMark());
        leading.quota().checkCall(cut, request.service(), ready);
        if (key != null) {
            cut.keyRoom().checkAfterRun(request.service(), ready);
        }
        Identity identity = key == null ? ticket.attempt() : cut.run().identityOf(key, request, call.argument());
        var item = new Item.Call(
                request.service(), request.method(), call.argument(), request.caller(), identity, ready.inputs());
        Receipt receipt = cut.run()
                .receiptOf(
                        item,
                        ready.execution(),
                        cut.add(item, ready.execution()).result());
        userKeys.add(receipt, node.now());
        cut.replay(ticket, receipt);
        return true;
    }

    /** A settlement is refused in other words, since a client takes an update's own refusal, given again, to hold for every try. */
    private void requireRight(BlockBuilder cut) throws Refusal {
        if (!hasRight(node, ticket.forward().keyMark(), request, cut)) {
            throw new Refusal(
                    Code.UNAUTHORIZED,
                    request.settles()
                            ? "the leader does not let that key settle this call"
                            : "the key of this update has been revoked or changed");
        }
    }

    static boolean hasRight(Node node, long keyMark, Request request, BlockBuilder cut) {
        KeyRights rights = node.host().keyRights();
        return request.admin()
                ? rights.allow(keyMark, null)
                : rights.allow(keyMark, request.service())
                        || rights.allow(keyMark, cut.run().catalog().serviceNameOf(request.service()));
    }

    private void refuseIfStopped(BlockBuilder cut) throws Refusal {
        if (cut.gate().isStopped()) {
            throw new Refusal(Deployment.onceStopped(node.group()));
        }
    }

    private boolean bar(BlockBuilder cut, Task.Maker maker) throws Refusal {
        if (!cut.admits(maker.subject())) {
            return false;
        }
        OptionalLong shardKeyHash = cut.guarded(
                maker.subject(),
                () -> maker.make(cut.run().catalog(), node.limits()).shardKeyHash());
        bars.add(cut, request, List.of(request.service()), shardKeyHash);
        cut.passBarrier(ticket);
        return true;
    }

    private boolean isFromBeforeResharding(BlockBuilder cut) {
        Shard first = cut.run().catalog().reshardedAs(request.service());
        return first != null
                && cut.run().catalog().homes().generationOf(first.service().name()) != generation;
    }

    /** Finds its shard by its key, since the node that sent it may have known other shards. Returns false if it must wait. */
    private boolean readdress(BlockBuilder cut) throws Refusal {
        Catalog catalog = cut.run().catalog();
        ServiceType service =
                Objects.requireNonNull(catalog.reshardedAs(request.service())).service();
        ServiceMethod method = service.method(request.method());
        boolean current = parsed != null && parsed.holdsFor(catalog);
        if (!current && method != null && method.hasShardKey()) {
            Request byKey = request.to(service.name());
            Subject subject = Parsed.subjectOf(byKey);
            if (!cut.admits(subject)) {
                return false;
            }
            parsed = parseWithinRoom(cut, byKey);
            request = request.to(parsed.shard());
            search = null;
        }
        generation = catalog.homes().generationOf(service.name());
        // What an earlier try read lay in other tables.
        trial = new UpdateAttempt(leading, ticket.forward().after(), ticket.deadlineAt());
        return true;
    }

    private @Nullable Receipt findReceipt(BlockBuilder cut) {
        String key = request.receiptKey();
        return cut.findReceipt(request.service(), key == null ? ticket.attempt() : new Identity.Key(key));
    }

    /** An attempt's receipt stays with the shard that ran it, which may have come and gone since its sender chose one. */
    private @Nullable Receipt findAttemptInAnyShard(BlockBuilder cut) {
        for (ReceiptTable shelf : cut.shelves()) {
            Receipt found = shelf.keyed() ? null : cut.findReceipt(shelf.shard(), ticket.attempt());
            if (found != null) {
                return found;
            }
        }
        return null;
    }

    private Task.Maker makerOf(Parsed call) {
        return Task.makerOf(new Subject(request.service(), request.method(), call.argument()), request.caller());
    }

    private boolean replay(BlockBuilder cut, Receipt receipt) throws Refusal {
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
            Parsed call = parse(cut);
            if (call == null) {
                return false;
            }
            Predicate<Receipt> own = other -> other.fingerprint().wasTypedAs(request)
                    || other.fingerprint().wasUnderstoodAs(request, call.argument());
            if (!own.test(receipt)) {
                Receipt inherited = cut.findInherited(request.service(), key, own);
                if (inherited != null) {
                    return replay(cut, inherited);
                }
                if (request.settles()) {
                    // The other call's receipt keeps a try from running only until it expires.
                    return proceed(cut);
                }
                throw new Refusal(
                        Code.BAD_REQUEST, "this idempotency key was used for another call of " + request.service());
            }
        }
        cut.replay(ticket, receipt);
        return true;
    }

    private Refusal late() {
        String call = request.service() + "." + request.method();
        return trial.hasConflicted()
                ? new Refusal(Code.CONFLICT, "what " + call + " read kept changing until its deadline")
                : new Refusal(Code.DEADLINE, call + " could not be committed by its deadline" + trial.awaitedLoan());
    }

    /** The call as this block's code understands it, or null if it must wait. */
    private @Nullable Parsed parse(BlockBuilder cut) throws Refusal {
        Catalog catalog = cut.run().catalog();
        if (parsed == null || !parsed.holdsFor(catalog)) {
            Subject subject = Parsed.subjectOf(request);
            if (!cut.admits(subject)) {
                return null;
            }
            parsed = parseWithinRoom(cut, request);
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

    private Parsed parseWithinRoom(BlockBuilder cut, Request call) throws Refusal {
        long mostBytes = mostDecodedBytes();
        Catalog catalog = cut.run().catalog();
        return cut.guarded(
                Parsed.subjectOf(call), () -> leading.rerouting().parse(mostBytes, call, namesShard, catalog));
    }
}
