package dev.stillframe.core.updates.submit;

import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.frame.Crowd;
import dev.stillframe.core.runtime.frame.Horizon;
import dev.stillframe.core.runtime.frame.Leaders;
import dev.stillframe.core.runtime.frame.Tokens;
import dev.stillframe.core.runtime.host.KeyRights;
import dev.stillframe.core.runtime.link.Ration;
import dev.stillframe.core.runtime.link.Route;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Identity;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The commands that this node has sent to leaders. Each goes again to every new leader until it is settled, and its
 * receipt keeps it from running twice, so a change of leader costs a client time only.
 */
public final class Submissions {
    /** Hears how a command ended, and the stamp of its block, or 0. */
    @FunctionalInterface
    public interface Done {
        void settled(Response response, long stamp);
    }

    private static final long RESEND_MICROS = 100_000;
    private static final long REVIEW_MICROS_EACH = 5;
    private static final long STALL_MICROS = 500_000;
    private static final long PROBE_MICROS = 25_000;
    private static final long SHUN_MICROS = 200_000;

    /** In a crowd, a leader gets each node's updates together, a quarter of an interval before the tick. A shorter interval gathers too few. */
    private static final long LEAST_GATHERING_MICROS = 10_000;

    /** An update is gathered only if it has more intervals than this to spare. */
    private static final int GATHERING_INTERVALS = 4;

    /** So many are worth a batch at any time, and would keep a leader busy past its tick. */
    private static final int BATCH = 128;

    /** How often a group that has a queue of this node's commands gets a second copy of one that is not known to be lost. */
    private static final long COPY_MICROS = 2_000;

    private static final class Submission {
        final long number;
        final int group;
        final Command command;
        final long keyMark;
        final long after;
        final long deadlineAt;
        final Done done;
        Identity.@Nullable Attempt attempt;
        long term;
        int sends;
        long sentAt;
        long retryAt;
        boolean excused;
        boolean redirected;

        /** Whether the copy sent in {@link #term} may be in the log. */
        boolean inDoubt;

        boolean earlierInDoubt;

        /** How many earlier terms' copies may be in the log. */
        int earlierCopies;

        /** An answer that did not end it. It says what was done, whereas the latest copy may find nothing left to do. */
        @Nullable
        Settled earlierAnswer;

        Submission(long number, int group, Command command, long keyMark, long after, long deadlineAt, Done done) {
            this.number = number;
            this.group = group;
            this.command = command;
            this.keyMark = keyMark;
            this.after = after;
            this.deadlineAt = deadlineAt;
            this.done = done;
        }

        /** A command about messages or timers has no receipt, so its latest copy would take what came after an earlier one's reply. */
        boolean isEndedBy(Settled settled) {
            return settled.term() == term || (settled.stamp() > 0 && !(command instanceof Command.Messages));
        }

        /** Whether such a command may have taken more than one reply tells. */
        boolean isMiscountedBy(Settled last) {
            return command instanceof Command.Messages messages
                    && !messages.triage().isRepeatable()
                    && earlierCopies > 0
                    && !(earlierCopies == 1 && earlierAnswer != null && Triage.tookNone(last.response()));
        }
    }

    /** The calls of one read that wait for one group's next block. */
    private record Round(int group, long deadlineAt) {}

    private final Node node;
    private final Tokens tokens;
    private final Leaders leaders;
    private final Horizon horizon;

    private final Map<Long, Submission> open = new LinkedHashMap<>();
    private final List<Submission> unsent = new ArrayList<>();

    /** The barriers that have not been sent yet, so that any block which passes one is later than whoever joins it. */
    private final Map<Round, List<Consumer<@Nullable Failure>>> unsentRounds = new HashMap<>();

    private final int[] counts;
    private final long[] settledAt;

    /** By group, since when some command has been open. */
    private final long[] openSince;

    /** By group, when the youngest command that one copy has settled was sent. Links keep their order, so earlier ones may be lost. */
    private final long[] passedUpTo;

    private final Ration copies = new Ration(RESEND_MICROS);
    private final long[] shunnedUntil;
    private final long[] probeAt;

    /** Until then, no command needs anything unless a leader changes. */
    private long reviewAt = Long.MAX_VALUE;

    /** Some command waits for the cluster clock to be set. */
    private boolean awaitsClock;

    private long restUntil;
    private long reviewedEpoch;
    private long reviewedLeaders;
    private long sendAt;
    private long nextNumber;
    private long bytes;
    private int rotation;

    public Submissions(Node node, Tokens tokens, Leaders leaders, Horizon horizon) {
        this.node = node;
        this.tokens = tokens;
        this.leaders = leaders;
        this.horizon = horizon;
        this.nextNumber = node.host().random().nextLong();
        this.counts = new int[node.settings().groupRoom()];
        this.settledAt = new long[counts.length];
        this.passedUpTo = new long[counts.length];
        this.openSince = new long[counts.length];
        this.shunnedUntil = new long[node.settings().nodeRoom()];
        this.probeAt = new long[node.settings().groupRoom()];
    }

    /** {@code done} is called once, by the deadline. */
    public void submit(int group, Command command, long after, long deadlineAt, Done done) {
        submit(group, command, KeyRights.NO_MARK, after, deadlineAt, done);
    }

    /** The same for a client, whose key the leader judges again. */
    public void submit(int group, Command command, long keyMark, long after, long deadlineAt, Done done) {
        // Only a call or a barrier can rightly name a group that this node has yet to hear of.
        if (!(command instanceof Command.Call || command instanceof Command.Barrier)
                && !node.topology().hasGroup(group)) {
            done.settled(new Failure(Code.BAD_REQUEST, "there is no group " + Topology.groupName(group)), 0);
            return;
        }
        hold(command.bytes());
        restUntil = Math.min(restUntil, deadlineAt);
        var submission = new Submission(nextNumber++, group, command, keyMark, after, deadlineAt, done);
        open.put(submission.number, submission);
        countIn(group);

        long waitMicros = command instanceof Command.Call ? microsToGather(deadlineAt) : 0;
        enqueue(submission, waitMicros);
    }

    private void enqueue(Submission submission, long waitMicros) {
        sendAt = unsent.isEmpty() ? node.now() + waitMicros : Math.min(sendAt, node.now() + waitMicros);
        unsent.add(submission);
    }

    public int count() {
        return open.size();
    }

    private void countIn(int group) {
        if (counts[group]++ == 0) {
            openSince[group] = node.now();
        }
    }

    /** Whether a group has had commands to settle for longer than a change of leader takes, and has neither settled one nor gone on sealing. */
    public boolean isStalled(int group) {
        return counts[group] > 0
                && node.now() - Math.max(openSince[group], settledAt[group]) >= STALL_MICROS
                && horizon.isLagging(group);
    }

    /** Whether this node's thread is full, or one that every block waits for. */
    boolean isStrained() {
        return horizon.crowd() == Crowd.JAMMED || node.load().isSaturated();
    }

    public long count(int group) {
        return counts[group];
    }

    public long bytes(int group) {
        return open.values().stream()
                .filter(submission -> submission.group == group)
                .mapToLong(submission -> submission.command.bytes())
                .sum();
    }

    public long bytes() {
        return bytes;
    }

    public void receive(Settled settled) {
        Submission submission = open.get(settled.attempt().number());
        if (submission != null && submission.isEndedBy(settled)) {
            settledAt[submission.group] = node.now();
            if (submission.sends == 1 && settled.stamp() > 0) {
                passedUpTo[submission.group] = Math.max(passedUpTo[submission.group], submission.sentAt);
            }

            if (node.topology().hasGroup(settled.movedTo())) {
                sendOn(settled.attempt().number(), submission, settled.movedTo());
            } else if (submission.isMiscountedBy(settled)) {
                end(settled.attempt().number(), uncounted(submission), 0);
            } else {
                Settled told = submission.earlierAnswer != null && settled.response() instanceof Answer
                        ? submission.earlierAnswer
                        : settled;
                end(settled.attempt().number(), told.reply(tokens, submission.after), settled.stamp());
            }
        } else if (submission != null && settled.stamp() > 0 && settled.response() instanceof Answer) {
            submission.earlierAnswer = settled;
        }
    }

    /**
     * Makes a new attempt in the group that a shard has moved to. The old group keeps the receipts of attempts, so none has run
     * there. Those of idempotency keys went with the shard, so only the new group can tell.
     */
    private void sendOn(long number, Submission old, int group) {
        var next = new Submission(nextNumber++, group, old.command, old.keyMark, old.after, old.deadlineAt, old.done);
        next.earlierInDoubt =
                old.command instanceof Command.Call call && call.request().idempotencyKey() != null;
        open.remove(number);
        open.put(next.number, next);
        counts[old.group]--;
        countIn(group);
        enqueue(next, 0);
    }

    public void receive(Redirect redirect) {
        leaders.learn(redirect.leader(), redirect.leaderTerm());
        Submission submission = open.get(redirect.attempt().number());
        if (submission != null && redirect.term() > 0 && redirect.term() == submission.term) {
            submission.redirected = true;
            enqueue(submission, 0);
            submission.inDoubt &= !redirect.neverProposed();
        }
    }

    /** Has a group commit a block, and gives null or why it did not. */
    public void barrier(int group, long deadlineAt, Consumer<@Nullable Failure> done) {
        List<Consumer<@Nullable Failure>> waiting =
                unsentRounds.computeIfAbsent(new Round(group, deadlineAt), _ -> new ArrayList<>());
        waiting.add(done);
        if (waiting.size() == 1) {
            submit(group, new Command.Barrier(), 0, deadlineAt, (response, _) -> {
                Failure failed =
                        response instanceof Failure failure ? new Failure(Code.UNAVAILABLE, failure.message()) : null;
                waiting.forEach(each -> each.accept(failed));
            });
        }
    }

    /** Has a group commit a block, and say when it was down. */
    public void askTestimony(int group, long deadlineAt, Consumer<Response> done) {
        submit(group, new Command.Barrier(true), 0, deadlineAt, (response, _) -> done.accept(response));
    }

    /** A command sent to a dead leader would stay in doubt until the next is elected, so none is for a while. */
    public void linkDown(int peer) {
        shunnedUntil[peer] = node.now() + SHUN_MICROS;
    }

    public void turn() {

        if (!unsent.isEmpty() && (unsent.size() >= BATCH || node.timers().isDue(sendAt))) {
            flush(unsent);
        }
        if (!open.isEmpty()
                && ((awaitsClock && node.clock().isSet())
                        || leaders.version() != reviewedLeaders
                        || node.topology().epoch() != reviewedEpoch
                        || node.timers().isDue(Math.max(reviewAt, restUntil)))) {
            reviewedLeaders = leaders.version();
            reviewedEpoch = node.topology().epoch();
            reviewAt = Long.MAX_VALUE;
            awaitsClock = false;
            unsent.clear();
            List.copyOf(open.values()).forEach(this::review);
            // A review of thousands must not be all that an overloaded node does.
            restUntil = node.now() + REVIEW_MICROS_EACH * open.size();
            node.timers().wakeAt(Math.max(reviewAt, restUntil));
        }
    }

    private void flush(List<Submission> waiting) {
        List<Submission> due = List.copyOf(waiting);
        waiting.clear();
        for (Submission submission : due) {
            if (open.containsKey(submission.number)) {
                review(submission);
            }
        }
    }

    /** Whether an update has time to wait for the next batch, at any interval. */
    public static boolean mayAlwaysGather(Request update, Limits limits) {
        long longest =
                Math.max(limits.micros(Limit.BLOCK_INTERVAL_MS), 2 * limits.micros(Limit.CROWDED_BLOCK_INTERVAL_MS));
        return update.allowedMicros(limits) > GATHERING_INTERVALS * longest;
    }

    /** Whether some updates wait for their batch. A turn comes when that is due, and any that arrive until then would only join it. */
    public boolean isGathering() {
        return !unsent.isEmpty();
    }

    private long microsToGather(long deadlineAt) {
        long interval = horizon.blockIntervalMicros();
        boolean gathers = horizon.isCrowded() && deadlineAt - node.now() > GATHERING_INTERVALS * interval;
        long untilTick = interval - node.clock().now() % interval;
        if (gathers && horizon.crowd() == Crowd.BUSY && interval < LEAST_GATHERING_MICROS) {
            // No update misses a tick by this, since all go at once while the leader's round may be beginning.
            return untilTick > interval / 3
                    ? untilTick - interval / 3
                    : untilTick > interval / 16 ? 0 : untilTick + interval * 2 / 3;
        }
        // Those that just missed the first batch go in a second. Any later would likely miss the tick too.
        long first = interval / 4;
        long lead = untilTick >= first ? first : untilTick >= first / 2 ? first / 2 : first - interval;
        return gathers && interval >= LEAST_GATHERING_MICROS ? untilTick - lead : 0;
    }

    private void review(Submission submission) {
        if (submission.command instanceof Command.Barrier) {
            unsentRounds.remove(new Round(submission.group, submission.deadlineAt));
        }
        if (submission.deadlineAt <= node.now() || !node.topology().hasGroup(submission.group)) {
            end(submission.number, timedOut(submission), 0);
            return;
        }
        awaitsClock |= !node.clock().isSet();
        long dueAt = node.clock().isSet() && pursue(submission) ? submission.retryAt : node.now() + PROBE_MICROS;
        reviewAt = Math.min(reviewAt, Math.min(dueAt, submission.deadlineAt));
    }

    /** Returns whether the command is now with the leader of the newest term. */
    private boolean pursue(Submission submission) {
        if (submission.attempt == null) {
            long expires = node.clock().now() + submission.deadlineAt - node.now() + Identity.Attempt.SLACK_MICROS;
            submission.attempt = new Identity.Attempt(expires, submission.number);
        }
        long term = leaders.term(submission.group);
        int leader = leaders.node(submission.group);
        if (term > submission.term && node.timers().isDue(shunnedUntil[leader])) {
            submission.earlierInDoubt |= submission.inDoubt;
            submission.earlierCopies += submission.inDoubt ? 1 : 0;
            submission.inDoubt = true;
            submission.redirected = false;
            submission.term = term;
            submission.sends = 0;
            send(submission, submission.attempt, leader);
        } else if (term != submission.term || term == 0 || submission.redirected) {
            probe(submission.group, submission.attempt);
            return false;
        } else if (node.timers().isDue(submission.retryAt) && !excuse(submission)) {

            send(submission, submission.attempt, leader);
            probe(submission.group, submission.attempt);
        }
        return true;
    }

    /**
     * A busy leader is slow, not gone, and second copies would only make it slower. It shows that by settling other commands, or by
     * having many from here, of which it has passed over none.
     */
    private boolean excuse(Submission submission) {
        if (!node.outbox()
                .routes()
                .mayRepeat(leaders.node(submission.group), submission.command.bytes(), submission.sentAt)) {
            submission.retryAt = node.now() + RESEND_MICROS;
            node.timers().wakeAt(submission.retryAt);
            probe(submission.group, Objects.requireNonNull(submission.attempt));
            return true;
        }
        if (horizon.isCrowded()
                && counts[submission.group] > BATCH
                && submission.sentAt >= passedUpTo[submission.group]) {
            if (copies.hasRoom(node.now())) {
                copies.spend(COPY_MICROS, node.now());
            } else {
                submission.retryAt = node.now() + RESEND_MICROS;
                return true;
            }
        }
        if (submission.excused || !horizon.isCrowded() || node.now() - settledAt[submission.group] >= RESEND_MICROS) {
            return false;
        }
        submission.excused = true;
        submission.retryAt = node.now() + 2 * RESEND_MICROS;
        node.timers().wakeAt(submission.retryAt);
        return true;
    }

    private void send(Submission submission, Identity.Attempt attempt, int leader) {
        // The leader gives up a little sooner, so that its refusal, which is certain, beats this node's doubt.
        long left = submission.deadlineAt - node.now();
        long allowed = left - Math.min(left / 4, RESEND_MICROS);
        Route route = submission.sends > 0 && submission.sends % 2 == 0 ? detourTo(leader) : routeTo(leader);
        node.outbox()
                .send(
                        route,
                        new Forward(
                                attempt,
                                submission.term,
                                submission.earlierInDoubt,
                                submission.after,
                                allowed,
                                wayBack(route),
                                submission.keyMark,
                                submission.command));
        submission.sentAt = node.now();
        submission.retryAt =
                node.now() + (RESEND_MICROS << Math.min(submission.sends++, 2)) + submission.command.bytes() / 8;
        node.timers().wakeAt(submission.retryAt);
    }

    private void probe(int group, Identity.Attempt attempt) {
        if (node.timers().isDue(probeAt[group])) {
            probeAt[group] = node.now() + PROBE_MICROS;
            node.timers().wakeAt(probeAt[group]);
            int replica = node.host().random().nextInt(node.topology().voting());
            int target = node.topology().node(group, replica);
            // In a group of one, no other replica can say who leads.
            Route route = node.topology().voting() == 1 ? node.outbox().routes().to(target) : routeTo(target);
            node.outbox()
                    .send(
                            route,
                            new Forward(
                                    attempt, 0, false, 0, 0, wayBack(route), KeyRights.NO_MARK, new Command.Barrier()));
        }
    }

    /** A replica that its own group reaches slowly, or not at all, goes there by way of another group's leader. */
    private Route routeTo(int target) {
        Topology topology = node.topology();
        List<Integer> groups = topology.groupNumbers();
        if (groups.size() == 1
                || !topology.areSiblings(target, node.self())
                || target == node.self()
                || horizon.isInTouch()) {
            return Route.direct(target);
        }
        rotation = (rotation + 1) % (groups.size() - 1);
        return new Route(
                target, leaders.node(groups.get((groups.indexOf(node.group()) + 1 + rotation) % groups.size())));
    }

    /** For a command that has twice had no reply. Only the link between this node and the leader may be down. */
    private Route detourTo(int leader) {
        Topology topology = node.topology();
        List<Integer> others = IntStream.range(0, topology.voting())
                .mapToObj(replica -> topology.node(topology.groupOf(leader), replica))
                .filter(other -> other != leader && other != node.self())
                .toList();
        if (others.isEmpty()) {
            Route found = node.outbox().routes().to(leader);
            if (found.detour() != leader) {
                return found;
            }
            others = topology.nodeNumbers().stream()
                    .filter(other -> topology.holderOf(other) != topology.holderOf(leader)
                            && topology.holderOf(other) != topology.holderOf(node.self()))
                    .toList();
        }
        return others.isEmpty() || leader == node.self()
                ? routeTo(leader)
                : new Route(leader, others.get(node.host().random().nextInt(others.size())));
    }

    private int wayBack(Route route) {
        return route.detour() == route.node() ? node.self() : route.detour();
    }

    private Failure timedOut(Submission submission) {
        String group = Topology.groupName(submission.group);
        if (submission.command instanceof Command.Barrier || !(submission.inDoubt || submission.earlierInDoubt)) {
            return new Failure(
                    Code.UNAVAILABLE, group + " has no leader that can be reached, with a majority behind it");
        }
        return new Failure(
                Code.OUTCOME_UNKNOWN,
                group + " did not reply in time, and may yet commit this: retry with the same idempotency key");
    }

    private static Failure uncounted(Submission submission) {
        return new Failure(
                Code.OUTCOME_UNKNOWN,
                Topology.groupName(submission.group)
                        + " changed its leader meanwhile, and may have done this without counting it: list what is left");
    }

    private void end(long number, Response response, long stamp) {
        Submission submission = Objects.requireNonNull(open.remove(number));
        counts[submission.group]--;
        hold(-submission.command.bytes());
        submission.done.settled(response, stamp);
    }

    private void hold(long moreBytes) {
        bytes += moreBytes;
        node.memory().holds(Memory.Holder.SUBMISSIONS, bytes);
    }
}
