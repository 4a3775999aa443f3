package dev.stillframe.core.updates.lead;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.frame.Seals;
import dev.stillframe.core.runtime.link.Route;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Identity;
import dev.stillframe.core.updates.submit.Forward;
import dev.stillframe.core.updates.submit.Redirect;
import dev.stillframe.core.updates.submit.Settled;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * What one term's leader has made of each forwarded command. It holds replies until they may go out, and answers a
 * repeated command as it did the first. It outlives the term, to tell senders which commands never got into the log.
 */
public final class Replies {
    private static final int MOST_KEPT_BYTES = 1024;

    /** How long after a ticket's deadline its sender still listens, and how often overdue replies are searched for such. */
    private static final long LISTENING_MICROS = 80_000;

    private static final long SEARCH_MICROS = 20_000;

    /** A command that was taken, and what has become of it. */
    static final class Taken {
        /** Null once it has had its reply. What is left outlives many collections, so it is kept small. */
        @Nullable
        Ticket waiting;

        long deadlineAt;
        boolean proposed;

        /** The time that its first copy allowed. */
        final int allowedMicros;

        @Nullable
        Settled reply;

        Taken(Ticket ticket) {
            this.waiting = ticket;
            this.deadlineAt = ticket.deadlineAt();
            this.allowedMicros = Math.clamp(ticket.forward().allowedMicros(), 0, Integer.MAX_VALUE);
        }
    }

    private record Held(long stamp, Taken taken, Response response, Settled.@Nullable Place place)
            implements Comparable<Held> {
        @Override
        public int compareTo(Held other) {
            return Long.compare(stamp, other.stamp);
        }
    }

    private final Node node;
    private final Leaders leaders;
    private final long term;

    /** In order of arrival, which is near enough to the order of expiry. */
    private final SequencedMap<Identity.Attempt, Taken> taken = new LinkedHashMap<>();

    private final Answered answered = new Answered();

    /** By their refusal. An overloaded leader has more of these than of all others. */
    private final Map<Failure, Answered> turnedAway = new LinkedHashMap<>();

    private final PriorityQueue<Held> held = new PriorityQueue<>();
    private final PriorityQueue<Held> barriers = new PriorityQueue<>();
    private long forgottenUpTo;
    private int waitingCount;
    private long heldBytes;
    private long searchAt = Long.MIN_VALUE;

    /** {@code term} is the one that this node leads, or 0 if it has led none since it started. */
    public Replies(Node node, Leaders leaders, long term) {
        this.node = node;
        this.leaders = leaders;
        this.term = term;
    }

    /** Tells a sender that this node does not lead the term that it named. */
    public void redirect(Route route, Forward forward) {
        boolean neverProposed = forward.term() == term && !mayHaveProposed(forward.attempt());
        node.outbox()
                .send(
                        route,
                        new Redirect(
                                forward.attempt(),
                                forward.term(),
                                neverProposed,
                                leaders.node(node.group()),
                                leaders.term(node.group())));
    }

    /** Returns whether a command needs a job, which it does not if an earlier copy has one or has had its reply. */
    public boolean take(Ticket ticket) {
        Taken known = taken.get(ticket.attempt());
        Failure refusal = known == null ? earlierRefusalOf(ticket.attempt()) : null;
        if (refusal != null) {
            node.outbox().send(ticket.route(), new Settled(ticket.attempt(), term, 0, refusal));
            return false;
        }
        boolean hasReceipt = known == null && answered.contains(ticket.attempt());
        if (known == null && !hasReceipt && ticket.attempt().expires() <= forgottenUpTo) {
            node.outbox().send(ticket.route(), new Settled(ticket.attempt(), term, 0, expired()));
            return false;
        }
        if (known == null) {
            var command = new Taken(ticket);
            command.proposed = hasReceipt;
            ticket.taken = command;
            taken.put(ticket.attempt(), command);
            waitingCount++;
            return true;
        }
        ticket.taken = known;
        known.deadlineAt = ticket.deadlineAt();
        if (known.reply != null) {
            node.outbox().send(ticket.route(), known.reply);
            return false;
        }
        // A reply too large to keep is made again from its receipt.
        boolean again = known.waiting == null;
        known.waiting = ticket;
        waitingCount += again ? 1 : 0;
        return again;
    }

    /** Whether only a receipt can tell if an earlier copy of a command took effect. */
    public boolean mayHaveRun(Ticket ticket) {
        return ticket.forward().inDoubt() || takenFor(ticket).proposed;
    }

    public void refuse(Ticket ticket, Failure failure) {
        reply(takenFor(ticket), 0, failure, null, Topology.NO_GROUP);
    }

    /** The same for an update that has not begun, with a refusal that many share. A later copy gets it too, and so cannot run. */
    public void turnAway(Ticket ticket, Failure failure) {
        refuse(ticket, failure);
        if (isOutlivedByReceipt(ticket)) {
            turnedAway.computeIfAbsent(failure, _ -> new Answered()).add(ticket.attempt());
            taken.remove(ticket.attempt());
        }
    }

    private @Nullable Failure earlierRefusalOf(Identity.Attempt attempt) {
        for (Map.Entry<Failure, Answered> refused : turnedAway.entrySet()) {
            if (refused.getValue().contains(attempt)) {
                return refused.getKey();
            }
        }
        return null;
    }

    /** Refuses an update whose shard is not here, and names the group to ask next. */
    public void sendOn(Ticket ticket, int group) {
        var failure = new Failure(Code.UNAVAILABLE, "the shard has moved to " + Topology.groupName(group));
        reply(takenFor(ticket), 0, failure, null, group);
    }

    /** Replies once every group has sealed the stamp. */
    void hold(Ticket ticket, long stamp, Response response, Settled.@Nullable Place place) {
        Taken command = takenFor(ticket);
        command.proposed = true;
        held.add(new Held(stamp, command, response, place));
        heldBytes += bytesOf(response);
    }

    /** Replies once this group has sealed the stamp. */
    void passBarrier(Ticket ticket, long stamp, Answer answer) {
        barriers.add(new Held(stamp, takenFor(ticket), answer, null));
    }

    /** Refuses once this group has sealed the stamp. If the term ends first, the next leader judges the command anew. */
    void refuseOnceSealed(Ticket ticket, long stamp, Failure failure) {
        barriers.add(new Held(stamp, takenFor(ticket), failure, null));
    }

    /** The commands that have had no reply yet. */
    public int waitingCount() {
        return waitingCount;
    }

    /** Those of them that are not in the log either. */
    public int unfinishedCount() {
        return waitingCount - heldCount();
    }

    public long heldBytes() {
        return heldBytes;
    }

    private static long bytesOf(Response response) {
        return response instanceof Answer answer ? HeapBytes.of(answer.json().length) : 0;
    }

    /** Whether it is a further copy of a command whose reply is on its way, as that is for long from a late group. */
    public boolean isAnswered(Ticket ticket) {
        return takenFor(ticket).proposed && answered.contains(ticket.attempt());
    }

    private boolean isAnswered(Taken command) {
        return command.waiting != null && isAnswered(command.waiting);
    }

    public int heldCount() {
        return held.size();
    }

    public void turn(Seals hold, long ownSeal) {
        while (!barriers.isEmpty() && barriers.element().stamp() <= ownSeal) {
            Held passed = barriers.remove();
            long stamp = passed.response() instanceof Failure ? 0 : passed.stamp();
            reply(passed.taken(), stamp, passed.response(), null, Topology.NO_GROUP);
        }
        while (!held.isEmpty() && hold.release(held.element().stamp())) {
            heldBytes -= bytesOf(held.element().response());
            release(held.remove());
        }
        if (!held.isEmpty() && hold.isHoldOverdue() && node.timers().isDue(searchAt)) {
            searchAt = node.now() + SEARCH_MICROS;
            node.timers().wakeAt(searchAt);
            if (held.stream().anyMatch(reply -> reply.stamp() <= ownSeal && isLastChanceOf(reply.taken(), hold))) {
                hold.endHold();
            }
        }
    }

    /** One that has spent most of its time on other things is no reason to fail every read that joins this group with another. */
    private boolean isLastChanceOf(Taken command, Seals hold) {
        return command.deadlineAt <= node.now()
                && node.now() < command.deadlineAt + LISTENING_MICROS
                && command.allowedMicros <= 2 * hold.waitedMicros()
                && !isAnswered(command);
    }

    /** Forgets commands as a block forgets their receipts. */
    public void expire(long upTo) {
        forgottenUpTo = Math.max(forgottenUpTo, answered.forget(upTo));
        turnedAway.values().forEach(refused -> forgottenUpTo = Math.max(forgottenUpTo, refused.forget(upTo)));
        while (!taken.isEmpty() && mayForget(taken.firstEntry(), upTo)) {
            forgottenUpTo =
                    Math.max(forgottenUpTo, taken.pollFirstEntry().getKey().expires());
        }
    }

    /** Ends the term. The next leader replies from the receipts of whatever was committed. */
    public void abdicate() {
        for (Taken command : taken.values()) {
            if (command.waiting != null) {
                redirect(command.waiting.route(), command.waiting.forward());
            }
        }
        held.clear();
        heldBytes = 0;
        barriers.clear();
    }

    /** Its receipt may be gone, so nobody can say whether an earlier copy took effect. */
    public static Failure expired() {
        return new Failure(
                Code.OUTCOME_UNKNOWN, "the request outlived its receipt: retry with the same idempotency key");
    }

    private boolean mayHaveProposed(Identity.Attempt attempt) {
        Taken known = taken.get(attempt);
        return known == null ? attempt.expires() <= forgottenUpTo || answered.contains(attempt) : known.proposed;
    }

    /** A sender whose clock is far behind is still waiting for an attempt that had expired when it came. */
    private boolean mayForget(Map.Entry<Identity.Attempt, Taken> command, long upTo) {
        return command.getKey().expires() <= upTo && command.getValue().deadlineAt <= node.now();
    }

    private static Taken takenFor(Ticket ticket) {
        return Objects.requireNonNull(ticket.taken, "a command has a job, and was never taken");
    }

    private void release(Held reply) {
        reply(reply.taken(), reply.stamp(), reply.response(), reply.place(), Topology.NO_GROUP);
    }

    private void reply(Taken command, long stamp, Response response, Settled.@Nullable Place place, int movedTo) {
        Ticket ticket = Objects.requireNonNull(command.waiting);
        Settled settled = new Settled(ticket.attempt(), term, stamp, response, place, movedTo);
        node.outbox().send(ticket.route(), settled);
        command.waiting = null;
        waitingCount--;
        command.reply = response instanceof Answer answer && answer.json().length > MOST_KEPT_BYTES ? null : settled;
        if (place != null && isOutlivedByReceipt(ticket)) {
            answered.add(ticket.attempt());
            taken.remove(ticket.attempt());
        }
    }

    /** It is not if its sender's clock is far behind, or idempotency keys are kept for only a moment. */
    private boolean isOutlivedByReceipt(Ticket ticket) {
        long leftMicros = ticket.attempt().expires() - node.clock().now();
        return leftMicros > ticket.deadlineAt() - node.now()
                && 2 * leftMicros < node.limits().micros(Limit.IDEMPOTENCY_MS);
    }
}
