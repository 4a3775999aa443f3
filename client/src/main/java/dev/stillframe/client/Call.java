package dev.stillframe.client;

import dev.stillframe.client.throttle.Throttle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** One read or update, through as many attempts as its deadline allows. */
final class Call {
    /** How long the first attempt may take. It doubles whenever that proves too short. */
    static final long FIRST_PATIENCE_MS = 1_000;

    /** The most that a cluster allows by default. */
    static final long MAX_PATIENCE_MS = 5_000;

    /** A request gets more for its upload, as over a link this slow. A node's time begins only once it has all of it. */
    static final long SLOWEST_BYTES_PER_MS = 8;

    /** A retry with less time than this would only get a healthy node blamed. */
    private static final long MIN_RETRY_MS = 20;

    /** A node that is busy, or waits for a leader, needs this long to refuse an update. A shorter attempt would end in doubt. */
    private static final long MIN_BUSY_RETRY_MS = 250;

    /** An attempt that takes this long to fail has stalled. */
    static final long STALL_MS = FIRST_PATIENCE_MS / 2;

    /** No cluster keeps idempotency keys for less. */
    private static final long LEAST_KEY_LIFE_MS = 305_000;

    private static final long FIRST_PAUSE_MS = 4;
    private static final long MAX_PAUSE_MS = 500;

    /** The client's side of a call. */
    interface Sender {
        /** The wait begins anew once an update has its ticket, but never lasts beyond {@code mostMs} from now. */
        Flight send(Address node, long waitMs, long mostMs);

        int requestBytes();

        /** The reply, unless it does not fit the token that was sent. */
        default Attempt checked(Attempt reply) {
            return reply;
        }

        /** Hears an answer or a service's refusal. */
        void heard(Address node, Token token);

        /** Hears any refusal, before the call is tried again. */
        default void refused(Attempt.Refused refusal) {}
    }

    private record Ended(Nodes.Node node, Attempt attempt) {}

    private final Nodes nodes;
    private final Pace pace;
    private final Sender sender;
    private final @Nullable String idempotencyKey;
    private final Stopwatch clock;
    private final long deadlineMs;
    private final long minBusyRetryMs;
    private final List<Nodes.Node> stalledOn = new ArrayList<>();
    private Nodes.@Nullable Node lastTried;
    private long patienceMs = FIRST_PATIENCE_MS;
    private long pauseMs = FIRST_PAUSE_MS;
    private boolean patient;
    private @Nullable String readerKey;

    /** Whether an attempt may have run, or may still. Only the service's own verdict can undo that. */
    private boolean inDoubt;

    /** Whether a refusal has come through a proxy, and so says nothing of the proxy's other tries. */
    private boolean unsettled;

    /** @param idempotencyKey null for a read */
    Call(Nodes nodes, Pace pace, Sender sender, @Nullable String idempotencyKey, Duration deadline) {
        this(nodes, pace, sender, idempotencyKey, deadline, new Stopwatch());
    }

    Call(Nodes nodes, Pace pace, Sender sender, @Nullable String idempotencyKey, Duration deadline, Stopwatch clock) {
        this.nodes = nodes;
        this.pace = pace;
        this.sender = sender;
        this.idempotencyKey = idempotencyKey;
        this.clock = clock;
        this.deadlineMs = clock.elapsedMs() + deadline.toMillis();
        this.minBusyRetryMs = Math.clamp(deadline.toMillis() / 4, MIN_RETRY_MS, MIN_BUSY_RETRY_MS);
    }

    /** A node goes on with a request for a table that its client has given up, so to ask again would only add to its work. */
    Attempt.Answered runPatiently() {
        patienceMs = MAX_PATIENCE_MS;
        patient = true;
        return run();
    }

    /** For a read whose first attempt goes to the reader that a key picks, if it has one. */
    Call keyedBy(@Nullable String key) {
        readerKey = key;
        return this;
    }

    Attempt.Answered run() {
        return conclude(end());
    }

    /** Throws unless the call was answered. */
    Attempt.Answered conclude(Attempt last) {
        if (last instanceof Attempt.Refused refused) {
            throw exception(refused);
        }
        return (Attempt.Answered) last;
    }

    boolean isUnsettled() {
        return unsettled;
    }

    /** Hears that no try has run, and that none can. */
    void settle() {
        inDoubt = false;
        unsettled = false;
    }

    /** Another call in what is left of this one's time. */
    Call followedBy(Sender next) {
        return new Call(nodes, pace, next, idempotencyKey, Duration.ofMillis(remainingMs()), clock);
    }

    /** The answer, or else the last refusal. */
    Attempt end() {
        while (true) {
            long leftMs = remainingMs();
            Ended ended = attempt();
            boolean stalled = leftMs - remainingMs() >= STALL_MS;
            Nodes.Node node = ended.node();
            if (ended.attempt() instanceof Attempt.Answered answered) {
                nodes.served(node);
                pace.answered();
                sender.heard(node.address, answered.token());
                return answered;
            }
            Attempt.Refused failure = judge(nodes, node, ended.attempt(), stalled);
            inDoubt |=
                    ended.attempt() instanceof Attempt.Lost lost ? lost.sent() : failure.code() == Code.OUTCOME_UNKNOWN;
            unsettled |= failure.proxied() && idempotencyKey != null;
            if (failure.token() != null) {
                // The update is in the log under its key, so this is what became of every attempt.
                settle();
                sender.heard(node.address, failure.token());
            }
            sender.refused(failure);
            if (stalled) {
                stalledOn.add(node);
            }
            if (failure.code() == Code.DEADLINE || failure.code() == Code.OUTCOME_UNKNOWN) {
                patienceMs = Math.min(2 * patienceMs, MAX_PATIENCE_MS + sender.requestBytes() / SLOWEST_BYTES_PER_MS);
            }
            if (!failure.code().isWorthRetrying()
                    || failure.equals(ReplyChecks.RAN_WITHOUT_KEY)
                    || !backOff(failure.code(), minRetryMsAfter(ended.attempt()))) {
                return failure;
            }
        }
    }

    /** Asks one node. A read that it keeps for unusually long goes to a second too, and the first answer stands. */
    private Ended attempt() {
        Nodes.Node node = readerKey != null && lastTried == null
                ? nodes.pickFor(readerKey)
                : nodes.pickAfter(lastTried, stalledOn);
        // A retry has been rationed already.
        boolean newRead = idempotencyKey == null && !patient && lastTried == null;
        lastTried = node;
        if (newRead && !nodes.admitsRead(node)) {
            return new Ended(node, Attempt.Refused.HELD_BACK);
        }
        Flight first = sender.send(node.address, Math.clamp(remainingMs(), 1, patienceMs), remainingMs());
        if (idempotencyKey != null) {
            return new Ended(node, await(first));
        }
        // Two uploads that share a slow link would both be too slow.
        long hedgeMs = Math.max(pace.hedgeMs(), sender.requestBytes() / SLOWEST_BYTES_PER_MS);
        first.awaitEither(first, Math.min(hedgeMs, first.remainingMs()));
        boolean late = !first.hasEnded() && first.remainingMs() > MIN_RETRY_MS;
        Nodes.Node spare = late && pace.spend() ? nodes.pickBeside(node) : null;
        Ended ended = spare == null ? new Ended(node, await(first)) : race(node, first, spare);
        if (ended.attempt() instanceof Attempt.Answered) {
            pace.readTook(first.elapsedMs());
        }
        return ended;
    }

    private Ended race(Nodes.Node slow, Flight first, Nodes.Node spare) {
        Flight second = sender.send(spare.address, first.remainingMs(), remainingMs());
        first.awaitEither(second, first.remainingMs());
        if (second.hasEnded() && !first.hasEnded() && await(second) instanceof Attempt.Answered answered) {
            first.abandon();
            nodes.refused(slow);
            return new Ended(spare, answered);
        }
        Attempt attempt = await(first);
        second.abandon();
        return new Ended(slow, attempt);
    }

    /** Holds a failed attempt against its node, as far as that is to blame, and gives it as a refusal. */
    static Attempt.Refused judge(Nodes nodes, Nodes.Node node, Attempt failed, boolean stalled) {
        if (failed instanceof Attempt.Lost lost) {
            if (lost.timedOut() || stalled) {
                nodes.silent(node);
            } else {
                nodes.unreachable(node);
            }
            return Attempt.Refused.byClient(
                    lost.timedOut() ? Code.DEADLINE : Code.UNAVAILABLE, node.address.url() + ": " + lost.message());
        }
        var refused = (Attempt.Refused) failed;
        switch (refused.code()) {
            case OVERLOADED -> nodes.overloaded(node);
            case UNAVAILABLE, OUTCOME_UNKNOWN -> {
                if (stalled) {
                    nodes.stalled(node);
                } else {
                    nodes.refused(node);
                }
            }
            default -> nodes.served(node);
        }
        if (refused.reason().equals(Throttle.REASON)) {
            nodes.refusedRead(node);
        }
        return refused;
    }

    private long minRetryMsAfter(Attempt last) {
        if (unsettled) {
            // The last refusal must leave time to settle it.
            return 2 * minBusyRetryMs;
        }
        boolean busy = last instanceof Attempt.Refused refused && refused.code() != Code.CONFLICT;
        return busy && idempotencyKey != null && !inDoubt ? minBusyRetryMs : MIN_RETRY_MS;
    }

    /**
     * Returns whether to try again. Where the cluster is short of time, a retry needs the client's pace to allow it. Otherwise the caller
     * hears the refusal now, since calls that waited would pile up. But an update in doubt has no refusal to give.
     */
    private boolean backOff(Code code, long minRetryMs) {
        boolean rationed = code == Code.OVERLOADED || code == Code.DEADLINE;
        while (pause(minRetryMs)) {
            if (!rationed || pace.spend()) {
                return true;
            }
            if (!pace.queues() && !(inDoubt && idempotencyKey != null)) {
                return false;
            }
        }
        return false;
    }

    /** Waits a random while, so that clients do not return in step. Returns whether any time is left. */
    private boolean pause(long minRetryMs) {
        long spareMs = remainingMs() - minRetryMs;
        if (spareMs <= 0) {
            return false;
        }
        try {
            Thread.sleep(Math.min(spareMs, ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs)));
            pauseMs = Math.min(2 * pauseMs, MAX_PAUSE_MS);
            return remainingMs() > 0;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    /** A table's answer cannot end inside a block, so it may take however long the link needs. */
    private Attempt await(Flight flight) {
        return sender.checked(flight.await(patient ? Long.MAX_VALUE : remainingMs()));
    }

    long remainingMs() {
        return deadlineMs - clock.elapsedMs();
    }

    /** Whether it began so long ago that its group may no longer know that it ran. */
    boolean mayBeForgotten() {
        return clock.elapsedMs() >= LEAST_KEY_LIFE_MS;
    }

    private CallException exception(Attempt.Refused last) {
        CallException plain = last.exception(idempotencyKey);
        if (idempotencyKey == null || !(inDoubt || unsettled) || last.code() == Code.OUTCOME_UNKNOWN) {
            return plain;
        }
        String doubt = inDoubt ? "an attempt may have taken effect" : "a proxy may have made several attempts";
        String reason = doubt + ", and the last one ended in " + plain.getMessage();
        return new CallException(Code.OUTCOME_UNKNOWN, reason, idempotencyKey, plain);
    }
}
