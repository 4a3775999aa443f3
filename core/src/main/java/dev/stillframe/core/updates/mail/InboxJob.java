package dev.stillframe.core.updates.mail;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.Deliver;
import dev.stillframe.core.across.message.FailedMessage;
import dev.stillframe.core.across.message.FailedMessages;
import dev.stillframe.core.across.message.LostHistory;
import dev.stillframe.core.across.message.MergedQueues;
import dev.stillframe.core.across.message.Message;
import dev.stillframe.core.across.message.MessageName;
import dev.stillframe.core.across.message.NameSet;
import dev.stillframe.core.across.message.Stalled;
import dev.stillframe.core.across.message.WaitingQueue;
import dev.stillframe.core.across.reshard.Reshard;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.MemoryPool;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Candidates;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Execution;
import dev.stillframe.core.updates.block.Inputs;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.core.updates.block.Task;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.ColdRows;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.LeaderContext;
import dev.stillframe.core.updates.lead.Overdraft;
import dev.stillframe.core.updates.lead.Rounds;
import dev.stillframe.core.updates.lead.UpdateAttempt;
import dev.stillframe.core.updates.lead.WriteGate.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The messages that have arrived on one channel. It handles them in order, so one that waits holds up only its own. */
final class InboxJob implements Job {
    private static final long RETRY_MICROS = 100_000;
    private static final int MOST_SCOUTED = 256;

    /** After giving up its next message, an inbox stands back this long for each inbox, so that all get a turn. */
    private static final long TURN_MICROS = 200_000;

    private final LeaderContext leading;
    private final Node node;
    private final Channel channel;
    private final Inbox queued;
    private final Overdraft.Claim claim;
    private final List<ColdRows.Wait> scouts = new ArrayList<>(0);

    /** The first message that the sender keeps, as far as is known. Nothing before it will come. */
    private MessageName first = MessageName.NONE;

    /** What the sender disowned while that was its first. */
    private @Nullable MessageName disowned;

    private long lastSent;
    private long droppedUpTo;

    /** This message makes room, and those before it stand in its way, so all may pass the limit a little. */
    private long makesRoom;

    /** Messages up to this one fail rather than wait, at an operator's word. */
    private long skippedUpTo;

    /** The stamp of the last open block in which it handled a message. */
    private long handledAt;

    private long attemptedAt;
    private boolean paused;

    // These are about the next message.
    private @Nullable UpdateAttempt trial;
    private MessageName tried = MessageName.NONE;
    private boolean needsLonger;
    private long wastedRounds;
    private Rounds.@Nullable Path path;
    private @Nullable String cause;
    private @Nullable ShrinkSearch search;
    private long retryAt;
    private long stuckSince;
    private long gaveWayAt;

    InboxJob(LeaderContext leading, Channel channel, MemoryPool room, Overdraft.Claim claim) {
        this.claim = claim;
        this.queued = new Inbox(room);
        this.leading = leading;
        this.node = leading.node();
        this.channel = channel;
        this.attemptedAt = node.now();
    }

    static UpdateAttempt trialOf(LeaderContext leading, Message message) {
        return trialOf(leading, message, leading.node().limits().micros(Limit.MAX_DEADLINE_MS));
    }

    private static UpdateAttempt trialOf(LeaderContext leading, Message message, long allowedMicros) {
        return new UpdateAttempt(leading, message.stamp(), leading.node().now() + allowedMicros)
                .noEarlierThan(message.letter().dueMicros());
    }

    static Task.Maker taskOf(LeaderContext leading, Message message) {
        return Task.makerOf(message);
    }

    Channel channel() {
        return channel;
    }

    /** {@code received} is what the log has handled, and {@code inboxes} how many share the room. */
    void add(Message message, Deliver batch, NameSet received, int inboxes) {
        if (message.sequence() == batch.pruned() + 1) {
            first = message.name();
            disowned = batch.disowned();
        }
        lastSent = Math.max(lastSent, batch.sent());
        droppedUpTo = Math.max(droppedUpTo, batch.dropped() ? message.sequence() : 0);
        boolean standsBack = cause != null
                && !claim.isNextInLine()
                && message.sequence() > Math.max(makesRoom, skippedUpTo)
                && node.now() < gaveWayAt + inboxes * TURN_MICROS;
        queued.offer(
                message, (message.sequence() == nextAfter(received) && !standsBack) || message.sequence() == sought());
    }

    /** The number of the message to handle next. It is the one after the last, unless either end has gone back. */
    private long nextAfter(NameSet received) {
        return beginsAtFirst(received) ? first.sequence() : received.last().sequence() + 1;
    }

    private boolean beginsAtFirst(NameSet received) {
        return !received.has(first) || received.last().equals(disowned);
    }

    /** A message with the right number may be of a history that its sender has lost, or follow one that has yet to arrive. */
    private boolean isInTurn(Message message, NameSet received) {
        return message.previous().equals(received.last()) || (message.name().equals(first) && beginsAtFirst(received));
    }

    /** The message that a search for one that makes room has come to, or 0. */
    private long sought() {
        return search == null ? 0 : search.searchedUpTo() + 1;
    }

    /** Lets go of its messages once it is over. */
    void close() {
        queued.clear();
    }

    /** Why the next message waits, if it has been refused. */
    @Nullable
    Stalled stalled() {
        return cause == null
                ? null
                : new Stalled(channel, tried.sequence(), cause, search == null ? 0 : search.searchedUpTo(), need());
    }

    Stalled.Need need() {
        return cause == null ? Stalled.Need.NONE : claim.need();
    }

    /** Says so if the next message has been refused for long. */
    Stream<String> warnings() {
        return Stream.ofNullable(cause)
                .filter(_ -> node.now() - stuckSince >= WaitingQueue.STALLED_MICROS)
                .map(reason -> "messages from " + channel.from() + " wait, since " + reason);
    }

    /** Lets every message sent so far fail if it cannot run, and returns how many those are. */
    long skip() {
        if (cause == null) {
            return 0;
        }
        skippedUpTo = lastSent;
        return lastSent - tried.sequence() + 1;
    }

    @Override
    public boolean runsServiceCode() {
        return true;
    }

    @Override
    public boolean hasMovedOnIn(BlockBuilder builder) {
        return handledAt == builder.stamp();
    }

    @Override
    public boolean isStalled() {
        boolean oneOfTooMany = node.now() - attemptedAt >= node.limits().micros(Limit.HOLD_MS);
        return paused || cause != null || (trial == null ? oneOfTooMany : trial.hasLongAwaitedReads());
    }

    @Override
    public long frame() {
        return trial == null ? Long.MAX_VALUE : trial.frame();
    }

    @Override
    public long heldBytes() {
        return (path == null ? 0 : path.bytes()) + (trial == null ? 0 : trial.heldBytes());
    }

    /** It is over when the next message has never arrived. The sender repeats whatever came after a gap. */
    @Override
    public boolean attempt(BlockBuilder builder) {
        Catalog catalog = builder.run().catalog();
        // What comes for a shard that has been merged away is a late copy, or its sender will take it back.
        boolean elsewhere = catalog.groupOf(channel.to(), node.group()) != node.group()
                || MergedQueues.isMergedAway(catalog, builder.run().state(), channel.to());
        Reshard reshard = builder.reshard();
        attemptedAt = node.now();
        paused = false;
        if (elsewhere
                || !builder.gate().admits(Writer.WORK_UNDER_WAY, channel.to())
                || (reshard != null && reshard.stops(channel))) {
            paused = true;
            trial = null;
            cause = null;
            // The sender hears where the shard has gone, and sends them there.
            return elsewhere;
        }
        NameSet received = channel.received(builder.run().state());
        long next = nextAfter(received);
        queued.removeBefore(next);
        queued.trimAfter(Math.max(next, sought()));
        if (tried.sequence() != next) {
            cause = null;
            search = null;
        }
        if (search != null) {
            makesRoom = Math.max(makesRoom, search.advance(builder, queued, next));
            search = makesRoom > next ? null : search;
        }
        if (cause != null && node.now() < retryAt && queued.crowdsOthers()) {
            giveWay(next);
        }
        long start = next;
        for (Message message; (message = queued.get(next)) != null; next++) {
            received = next == start ? received : channel.received(builder.run().state());
            if (!isInTurn(message, received)) {
                // The sender repeats whatever is still its own.
                return true;
            }
            if (builder.isFull() || (node.now() < retryAt && !claim.mayDraw()) || !handle(builder, message, received)) {
                scoutBehind(builder, next);
                return false;
            }
            LostHistory.note(builder.writes(), received.last(), message, builder.stamp());
            queued.remove(next);
            handledAt = builder.stamp();
            path = null;
            trial = null;
            cause = null;
            search = null;
            stuckSince = 0;
            node.counters().increment(Counter.MESSAGES_HANDLED);
            Message handled = message;
            builder.whenLogged(() -> leading.acknowledgements().handled(handled, builder.stamp()));
            builder.whenDiscarded(() -> takeBack(handled));
        }
        return cause == null && next > Math.max(makesRoom, skippedUpTo);
    }

    /** Messages run in order, so without this each that needs the disk would take a block of its own. */
    private void scoutBehind(BlockBuilder builder, long next) {
        if (trial == null || !trial.awaitsRows() || scouts.stream().anyMatch(ColdRows.Wait::isLoading)) {
            return;
        }
        scouts.clear();
        for (Message later;
                scouts.size() < MOST_SCOUTED
                        && !builder.isFull()
                        && (later = queued.get(next + 1 + scouts.size())) != null; ) {
            scouts.add(leading.coldRows().new Wait());
            scouts.getLast().scout(builder, taskOf(leading, later), node.limits());
        }
    }

    /** Lets go of a message that must wait, which its sender repeats. Why it waits, and the search behind it, stay. */
    private void giveWay(long next) {
        if (queued.get(next) != null) {
            queued.remove(next);
            gaveWayAt = node.now();
        }
    }

    private void takeBack(Message message) {
        queued.put(message);
        trial = null;
        cause = null;
        search = null;
    }

    private boolean handle(BlockBuilder builder, Message message, NameSet received) {
        if (!tried.equals(message.name())) {
            claim.withdraw();
            needsLonger = false;
            wastedRounds = 0;
            path = null;
        }
        // A block that is discarded can make an earlier message the next again, and a trial is of one message only.
        if (trial == null || !tried.equals(message.name())) {
            trial = trialOf(
                            leading,
                            message,
                            (needsLonger ? 2 : 1) * node.limits().micros(Limit.MAX_DEADLINE_MS))
                    .retracing(path);
            path = null;
            tried = message.name();
        }
        if (received.has(message.name())) {
            // A callback would take the failure to mean that the handler has not run.
            return fail(builder, message.with(message.letter().withoutCallback()), inDoubt());
        }
        MessageName request = message.request();
        if (request != null && !channel.reversed().awaitsOutcomeOf(builder.run().state(), request)) {
            return fail(builder, message, strayOutcome());
        }
        Failure hold = leading.quarantine()
                .holdOf(Task.subjectOf(message), builder.run().catalog());
        if (hold != null) {
            return refused(builder, message, hold);
        }
        try {
            Addressee heir = Addressee.of(builder, node.limits(), channel.to(), node.group(), message.letter());
            if (heir == null || !heir.shard().equals(channel.to())) {
                return heir != null && passOn(builder, message, heir);
            }
            Addressee.requireAllRowsFor(builder, node.limits(), message);
            UpdateAttempt.Ready ready = trial.attempt(builder, taskOf(leading, message));
            if (ready == null) {
                trial.giveUpIfStuckOnLoan(channel.to() + "." + message.letter().method());
            }
            if (trial.rounds() > mostRounds()) {
                trial.letGo();
                return fail(builder, message, tooManyRounds(message));
            }
            Reshard reshard = builder.reshard();
            boolean draining = reshard != null && reshard.drains(channel);
            return ready != null
                    && (draining || !builder.holdsMessagesOf(ready.execution()))
                    && admit(builder, message, ready);
        } catch (Refusal e) {
            // One that has come this far may have too many rounds, which only a longer trial can show.
            needsLonger = trial.rounds() > mostRounds() / 4;
            path = trial.pathAfter(e.failure());
            wastedRounds += trial.wastedRounds();
            if (wastedRounds > mostRounds()) {
                return fail(builder, message, everChangingCalls(message));
            }
            return refused(builder, message, e.failure());
        }
    }

    /** Each round of calls takes a block, so no more fit in a handler's time, however idle the cluster is. */
    private long mostRounds() {
        return node.limits().micros(Limit.MAX_DEADLINE_MS) / node.settings().blockIntervalMicros();
    }

    private Failure inDoubt() {
        return new Failure(
                Code.CONFLICT,
                "it may have run already, since the group of " + channel.from()
                        + " has lost updates. Look in the data of " + channel.to()
                        + ": if it has run, drop it, and otherwise retry it. No callback is called for it");
    }

    private Failure strayOutcome() {
        return new Failure(
                Code.CONFLICT,
                "the callback was not called, since " + channel.to()
                        + " has had this message's outcome already, or does "
                        + "not remember sending it. Its group or that of " + channel.from() + " has lost updates");
    }

    private Failure tooManyRounds(Message message) {
        return new Failure(
                Code.OVER_BUDGET,
                channel.to() + "." + message.letter().method() + " makes more calls one after another than fit in "
                        + node.limits().describe(Limit.MAX_DEADLINE_MS) + ": start them together, with askEach");
    }

    private Failure everChangingCalls(Message message) {
        return new Failure(
                Code.OVER_BUDGET,
                channel.to() + "." + message.letter().method() + " has had to repeat over " + mostRounds()
                        + " calls, since their arguments change before it can finish. Start them together, with askEach, or"
                        + " put the time or the id that they need in the message");
    }

    /** A leader of 0.2.0 sends a timer to the shard that had its key when it was set. */
    private boolean passOn(BlockBuilder builder, Message message, Addressee heir) throws Refusal {
        if (message.letter().isUnrouted()) {
            throw new Refusal(
                    Code.SERVICE_ERROR,
                    "this timer fell due while its sender's code could not find its shard, " + heir.shard()
                            + ", so later timers may have overtaken it. Retry it if that does no harm");
        }
        return forward(builder, message, heir);
    }

    private boolean forward(BlockBuilder builder, Message message, Addressee heir) {
        builder.add(failed(builder, message, new Failure(Code.UNAVAILABLE, "passed on to " + heir.shard())), null);
        builder.post(new Channel(channel.to(), heir.shard()), heir.group(), message.letter());
        return true;
    }

    private boolean admit(BlockBuilder builder, Message message, UpdateAttempt.Ready ready) throws Refusal {
        boolean inTheWay = message.sequence() < makesRoom;
        try {
            leading.quota().checkHandler(builder, ready, message, message.sequence() <= makesRoom, claim);
        } catch (Refusal e) {
            if (search == null && !inTheWay) {
                search = new ShrinkSearch(leading);
            }
            throw e;
        }

        return commit(builder, new Item.Delivery(message, ready.inputs()), ready.execution());
    }

    /**
     * A passing refusal is retried, and so is a handler that a deployment has yet to bring. A lasting one is the message's
     * outcome, so that it blocks none behind it.
     */
    private boolean refused(BlockBuilder builder, Message message, Failure failure) {
        boolean undeployed = failure.code() == Code.NOT_FOUND;
        if (undeployed && isDropped(builder, message)) {
            // The operator has said what becomes of these, so none is kept.
            builder.add(failed(builder, message, failure), null);
            return true;
        }
        boolean foreign = undeployed || (Arguments.isOfAnotherRelease(failure) && !canRead(builder, message));
        if ((foreign ? mayBeDeployedSoon(builder) : failure.code().isPassing()) && message.sequence() > skippedUpTo) {
            return waitBecause(failure.message() + (foreign ? ": deploy again" : ""));
        }
        return fail(builder, message, failure);
    }

    /** If so, the value from another release was in one of its handler's calls. */
    private boolean canRead(BlockBuilder builder, Message message) {
        Task.Maker maker = taskOf(leading, message);
        try {
            var _ = builder.guarded(
                    maker.subject(), () -> maker.make(builder.run().catalog(), node.limits()));
            return true;
        } catch (Refusal e) {
            return false;
        }
    }

    /** With no deployment under way, a rollback has left the message behind, and it must not hold up its queue. */
    private boolean mayBeDeployedSoon(BlockBuilder builder) {
        List<Shard> service =
                builder.run().catalog().service(builder.run().catalog().serviceNameOf(channel.to()));
        return service == null
                || Candidates.hasOneFor(
                        builder.run().state(),
                        service.getFirst().placement().release().application());
    }

    /**
     * The sender's group judges a request, since this one may never have run the service, or be about to run it again. A
     * reply may come from a group that never knew the service, but is always to a request from before it was removed.
     */
    private boolean isDropped(BlockBuilder builder, Message message) {
        Leftovers.Service removed = Leftovers.of(builder.run().state()).serviceOf(channel.to());
        return message.sequence() <= droppedUpTo
                || (message.letter().reply() != null && removed != null && removed.dropped());
    }

    private boolean fail(BlockBuilder builder, Message message, Failure failure) {
        return commit(builder, failed(builder, message, failure), null);
    }

    private static Item.Delivery failed(BlockBuilder builder, Message message, Failure failure) {
        return new Item.Delivery(message, new Inputs(builder.stamp(), null, List.of(), failure));
    }

    /** A failure goes to the callback, or else is kept. If neither can be, the message stays where it is. */
    private boolean commit(BlockBuilder builder, Item.Delivery delivery, @Nullable Execution execution) {
        Message message = delivery.message();
        if (message.sequence() > skippedUpTo && delivery.inputs().failure() != null) {
            try {
                if (!leading.fences().admitFailure(builder, message)) {
                    return waitBecause("it fails, and a deployment must judge it first");
                }
            } catch (Refusal e) {
                return waitBecause(e.failure().message());
            }
        }
        Failure failure =
                message.letter().callback() == null ? delivery.inputs().failure() : null;
        if (failure != null) {
            Addressee owner = Addressee.ofSalvagedCallback(builder.run().catalog(), message, failure);
            if (owner != null) {
                return forward(builder, message, owner);
            }
            boolean skipped = message.sequence() <= skippedUpTo;
            long roomBytes = skipped && leading.quota().admitsSkipped(builder)
                    ? Long.MAX_VALUE
                    : node.settings().heapShareBytes(Limit.FAILED_MESSAGE_HEAP_PERCENT);
            var letters = new ErasedLetters(builder.run().state(), builder.run().catalog());
            var failed = new FailedMessage(
                    message.with(letters.stripArrived(channel.to(), message.letter())), failure, builder.stamp());
            if (!FailedMessages.keep(builder.writes(), failed, roomBytes)) {
                return waitBecause((skipped ? Stalled.SKIP_STOPPED + ": " : "") + "it fails, and "
                        + Topology.groupName(node.group())
                        + " has no room for more failed messages ("
                        + node.limits().describe(Limit.FAILED_MESSAGE_HEAP_PERCENT) + "), so retry or drop those: "
                        + failure.message().lines().findFirst().orElse(""));
            }
            node.counters().increment(Counter.MESSAGES_FAILED);
            builder.whenLogged(() -> node.host()
                    .serviceLog()
                    .unheard(channel.to() + "." + message.letter().method(), failure));
        }
        builder.add(delivery, execution);
        return true;
    }

    private boolean waitBecause(String reason) {
        claim.refused();
        trial = null;
        cause = reason;
        stuckSince = stuckSince == 0 ? node.now() : stuckSince;
        retryAt = node.now() + RETRY_MICROS;
        return false;
    }
}
