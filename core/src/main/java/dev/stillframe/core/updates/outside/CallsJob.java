package dev.stillframe.core.updates.outside;

import dev.stillframe.core.across.message.CallQueue;
import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.across.message.TimerSorting;
import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.across.outside.CallRequest;
import dev.stillframe.core.across.outside.Endpoints;
import dev.stillframe.core.across.outside.OutsideCall;
import dev.stillframe.core.across.outside.ReplyBody;
import dev.stillframe.core.base.cluster.Endpoint;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.group.ledger.Skew;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Result;
import dev.stillframe.core.runtime.host.OutsideReply;
import dev.stillframe.core.runtime.host.OutsideRequest;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.WriteGate.Writer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One block's work on outside calls: it stores how tries have ended, and begins those that are due. The block that sends a call's
 * outcome to its callback also ends the call, so that happens once, whoever leads.
 */
final class CallsJob implements Job {
    /** Of ends, and again of beginnings. The rest of a block is for updates. */
    private static final int MOST_PER_BLOCK = 256;

    private static final long FIRST_WAIT_MICROS = 1_000_000;
    private static final long LONGEST_WAIT_MICROS = 600_000_000;

    /** How long a try may wait for its block's certificate. */
    private static final long COMMIT_MICROS = 2_000_000;

    /** For the other fields of a row in which a callback keeps a reply. */
    private static final int ROW_MARGIN_BYTES = 256;

    private final Node node;
    private final Deque<Dialer.Ended> ended;
    private final Function<String, EndpointLoad> loads;
    private final Consumer<Attempt> logged;
    private final ParkedEnds parked = new ParkedEnds();
    private int turns;

    CallsJob(Node node, Deque<Dialer.Ended> ended, Function<String, EndpointLoad> loads, Consumer<Attempt> logged) {
        this.node = node;
        this.ended = ended;
        this.loads = loads;
        this.logged = logged;
    }

    static long timeOf(BlockBuilder builder) {
        return Skew.of(builder.run().state().get(Skew.key())).timeAt(builder.stamp());
    }

    /** While a resharding sorts the timers, a call may lie in another shard than its callback needs. */
    static boolean mayChange(BlockBuilder builder, String shard) {
        TimerSorting sorting = TimerSorting.of(builder.run().state());
        return builder.gate().admits(Writer.NEW_WORK, shard) && (sorting == null || !sorting.covers(shard));
    }

    @Override
    public boolean attempt(BlockBuilder builder) {
        if (builder.run().catalog().isQuarantined()) {
            return true;
        }
        storeEnds(builder);
        beginDue(builder);
        return ended.isEmpty();
    }

    @Override
    public boolean isStalled() {
        return true;
    }

    private void storeEnds(BlockBuilder builder) {
        int left = MOST_PER_BLOCK;
        for (String shard : parked.shards()) {
            for (Dialer.Ended end;
                    left > 0 && !builder.isFull() && !mustWait(builder, shard) && (end = parked.first(shard)) != null;
                    left--) {
                store(builder, end);
                ParkedEnds.Parked stored = parked.removeFirst(shard);
                if (stored.keepsPlace()) {
                    builder.whenLogged(() -> count(stored.end().attempt(), -1));
                }
                builder.whenDiscarded(() -> parked.add(stored));
            }
        }
        for (; left > 0 && !ended.isEmpty() && !builder.isFull(); left--) {
            // It stays in the queue until nothing can miss a page any more.
            Dialer.Ended end = ended.element();
            if (mustWait(builder, end.attempt().shard())) {
                if (parked.park(ended.remove())) {
                    count(end.attempt(), -1);
                }
            } else {
                store(builder, end);
                ended.remove();
                builder.whenLogged(() -> count(end.attempt(), -1));
                builder.whenDiscarded(() -> ended.addFirst(end));
            }
        }
    }

    /** Whether a shard's calls are still here, but cannot end now. */
    private boolean mustWait(BlockBuilder builder, String shard) {
        return builder.run().catalog().isShard(shard)
                && !mayEnd(builder, shard)
                && !Move.isPartial(builder.run().state(), shard);
    }

    /** If the call has gone to another shard or group, it is tried again there. */
    private void store(BlockBuilder builder, Dialer.Ended end) {
        Attempt attempt = end.attempt();
        Timer timer = Timer.find(builder.run().state(), attempt.shard(), attempt.id());
        if (timer == null || !builder.run().catalog().isShard(attempt.shard())) {
            return;
        }
        OutsideCall call = timer.call();
        if (call.failed()
                || call.tries() != attempt.number()
                || !call.idempotencyKey(timer.id()).equals(attempt.request().idempotencyKey())) {
            return;
        }
        builder.want();
        // The callback must be able to store its outcome beside its context.
        long roomBytes = node.limits().get(Limit.VALUE_BYTES) - timer.letter().argument().length - ROW_MARGIN_BYTES;
        OutsideReply reply = Verdict.fitted(end.reply(), Math.max(roomBytes, ROW_MARGIN_BYTES));
        switch (Verdict.of(reply, attempt.wasInDoubt())) {
            case Verdict.Succeeded(String body) -> {
                timer.remove(builder.writes());
                tell(builder, timer, ReplyBody.of(body));
                builder.whenLogged(() -> node.counters().increment(Counter.OUTSIDE_CALLS_SUCCEEDED));
            }
            case Verdict.Failed failed -> fail(builder, timer, failed);
            case Verdict.TryAgain again -> {
                long waitMicros = Math.max(backoffMicros(call.tries()), again.leastWaitMs() * 1000);
                long nextMicros = Math.min(
                        timeOf(builder) + waitMicros,
                        endOf(call, attempt.request().endpoint()));
                timer.change(builder.writes(), call.waitingUntil(nextMicros, again.inDoubt(), again.problem()));
            }
        }
    }

    private long backoffMicros(int tries) {
        long micros = Math.min(LONGEST_WAIT_MICROS, FIRST_WAIT_MICROS << Math.min(tries - 1, 20));
        return micros - node.host().random().nextLong(micros / 4);
    }

    private static long endOf(OutsideCall call, Endpoint endpoint) {
        return call.madeMicros() + endpoint.giveUpMs() * 1000;
    }

    /** The queues take turns, a call at a time. */
    private void beginDue(BlockBuilder builder) {
        Rows state = builder.run().state();
        List<CallQueue> all = CallQueue.all(state);
        if (all.isEmpty()) {
            return;
        }
        Endpoints endpoints = Endpoints.of(state);
        long history = Endpoints.historyOf(state);
        long now = timeOf(builder);
        Collections.rotate(all, turns++);
        Deque<CallQueue> queues = new ArrayDeque<>(all);
        queues.removeIf(queue -> endpoints.fateOf(queue.name()) == Endpoints.Fate.HELD
                || parked.first(queue.shard()) != null
                || !mayEnd(builder, queue.shard()));
        for (int left = MOST_PER_BLOCK; left > 0 && !queues.isEmpty() && !builder.isFull(); ) {
            CallQueue queue = queues.remove();
            // The tries that are under way may still tell what became of their calls.
            boolean failsAll = endpoints.fateOf(queue.name()) == Endpoints.Fate.CALLED_OFF
                    && loads.apply(queue.name()).tries() == 0;
            Timer timer = queue.firstDue(state, failsAll ? Long.MAX_VALUE : now);
            if (timer != null && advance(builder, endpoints, history, timer, now)) {
                builder.want();
                queues.add(queue);
                left--;
            }
        }
    }

    /** Takes a call from the head of its queue, or returns false. */
    private boolean advance(BlockBuilder builder, Endpoints endpoints, long history, Timer timer, long now) {
        OutsideCall call = timer.call();
        CallRequest request = call.request();
        Endpoint endpoint = endpoints.find(request.endpoint());
        boolean inDoubt = call.isDoubtedIn(history);
        if (call.failed()) {
            timer.remove(builder.writes());
        } else if (endpoint == null || endpoints.birthOf(endpoint.name()) != call.birth() || !request.suits(endpoint)) {
            fail(builder, timer, Verdict.ended(Code.NOT_FOUND, inDoubt, "its endpoint was removed"));
        } else if (now >= endOf(call, endpoint)) {
            String last = call.problem().isEmpty() ? "" : ", and at the last try " + call.problem();
            fail(builder, timer, Verdict.ended(Code.UNAVAILABLE, inDoubt, "its time is up" + last));
        } else if (!loads.apply(call.queue()).hasRoom(endpoint)) {
            return false;
        } else if (loads.apply(call.queue()).crowdsOthers(endpoint, request.customer())) {
            timer.change(builder.writes(), call.waitingUntil(now + FIRST_WAIT_MICROS, inDoubt, call.problem()));
        } else {
            timer.change(builder.writes(), call.tryingUntil(now + 2 * COMMIT_MICROS + endpoint.timeoutMs() * 1000L));
            begin(builder, timer, call, endpoint, inDoubt);
        }
        return true;
    }

    private void begin(BlockBuilder builder, Timer timer, OutsideCall call, Endpoint endpoint, boolean inDoubt) {
        CallRequest asked = call.request();
        var request = new OutsideRequest(
                endpoint,
                call.idempotencyKey(timer.id()),
                asked.method(),
                asked.target(),
                asked.customer(),
                asked.headers(),
                asked.body());
        var attempt = new Attempt(
                timer.channel().from(),
                call.queue(),
                timer.id(),
                call.tries() + 1,
                inDoubt,
                request,
                builder.stamp(),
                node.now() + COMMIT_MICROS);
        count(attempt, 1);
        builder.whenDiscarded(() -> count(attempt, -1));
        builder.whenLogged(() -> logged.accept(attempt));
    }

    private void count(Attempt attempt, int more) {
        loads.apply(attempt.queue()).count(attempt.request(), more);
    }

    private void fail(BlockBuilder builder, Timer timer, Verdict.Failed failed) {
        boolean unknown = failed.failure().code() == Code.OUTCOME_UNKNOWN;
        timer.change(builder.writes(), timer.call().failedAt(timeOf(builder), unknown, failed.problem()));
        tell(builder, timer, failed.failure());
        builder.whenLogged(() -> node.counters().increment(Counter.OUTSIDE_CALLS_FAILED));
    }

    private void tell(BlockBuilder builder, Timer timer, Result outcome) {
        if (timer.call().failed()) {
            throw new IllegalStateException("the callback of the outside call " + timer.id() + " would run twice");
        }
        String shard = timer.channel().from();
        builder.post(new Channel(shard, shard), node.group(), timer.letter().telling(outcome));
    }

    /** Callbacks get only a share of their shard's queue, so that they refuse no client's message. */
    private boolean mayEnd(BlockBuilder builder, String shard) {
        Channel.Backlog queue = new Channel(shard, shard).backlog(builder.run().state());
        return builder.run().catalog().isShard(shard)
                && mayChange(builder, shard)
                && queue.count() <= node.limits().get(Limit.QUEUED_MESSAGES) / 4
                && queue.bytes() <= node.limits().get(Limit.QUEUED_MESSAGE_BYTES) / 4;
    }
}
