package dev.stillframe.core.updates.propose;

import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.runtime.node.Precedence;
import dev.stillframe.core.updates.lead.Job;
import dev.stillframe.core.updates.lead.LeaderContext;
import dev.stillframe.core.updates.lead.Ticket;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * The one place where a leader refuses clients' updates because it has too many, so that the rest are served in time.
 *
 * <p>A leader that has been behind for a moment holds one <em>trial</em> after another, in which it runs a sample of what waits. By the
 * end of its first whole trial, an update has begun, is promised a turn, or is refused. A method that has had too many then gets a
 * <em>quota</em>: only a little of its work may wait, and the rest is refused as it arrives. A promise is broken only if the leader
 * slows down after making it.
 *
 * <p>An update that has not begun, and cannot have run before, is refused without a block. For the replica's thread.
 */
final class Admission {
    static final Failure TOO_MANY = Overload.UPDATE_QUEUE.failure("the leader has more updates than it can run");

    private static final Failure TOO_MANY_WAIT = Overload.WAITING_CALLS.failure(
            "too many updates already wait for a slow group, a busy row or a paused shard");

    /** Being behind for less is only a hiccup, and keeping up for less is only a pause. */
    private static final long MOMENT_MICROS = 100_000;

    private static final long TRIAL_MICROS = 200_000;

    /** How long an update may be expected to wait for its turn. */
    private static final long EXPECTED_WAIT_MICROS = 1_800_000;

    /** How long it may wait if that proves wrong, which is therefore how long an overload can outlast its cause. */
    private static final long LONGEST_WAIT_MICROS = 2_700_000;

    /** The least that is allowed for a reply's way through a block, beyond its sender's margin. */
    private static final long REPLY_MICROS = 200_000;

    /** A quota is the work of two full blocks, so that the leader never lacks any and nobody waits long. */
    private static final double QUOTA_MICROS = 60_000;

    private static final int LEAST_QUOTA = 3;

    /** A line this long is too many as well, however cheap they are, since each holds a client's connection. */
    private static final int MOST_QUOTA = 3_000;

    /** Of the updates that have begun and wait for something else. They are bounded apart, so that they keep out no others. */
    private static final int MOST_WAITING_LONG = 512;

    /** A settlement makes a refusal certain and runs no method, so this many a second get in while updates do not. */
    private static final int SETTLEMENTS_PER_SECOND = 2_000;

    /** For so long after a refusal, an update that outwaits a trial makes long reads give way, so that their return costs no update. */
    private static final long WARY_MICROS = 30_000_000;

    /** How many of one method's updates may wait unpromised, and how many do. */
    private static final class Quota {
        double microsEach;
        int waiting;

        /** They have been admitted, and have yet to reach the waiting room. */
        int coming;

        boolean hasRefused = true;
    }

    private final LeaderContext leading;
    private final Node node;
    private final Ration settlements;
    private final JobQueue updates;
    private final WaitingRoom room;
    private final Map<MethodLine.Method, Quota> quotas = new LinkedHashMap<>();

    /** Since when the leader has been behind, or 0. */
    private long behindSince;

    private long lastBehindAt;
    private long trialBegunAt;
    private long reviewedAt;
    private long refusedAt = Long.MIN_VALUE;
    private long askForWayAt = Long.MIN_VALUE;
    private int leftOver;

    Admission(LeaderContext leading, JobQueue updates) {
        this.leading = leading;
        this.node = leading.node();
        this.updates = updates;
        this.room = new WaitingRoom(new SplittableRandom(node.now()));
        this.settlements = new Ration(SETTLEMENTS_PER_SECOND, 1_000_000, node.now());
    }

    /** Whether an update that has just arrived may wait for a turn. If not, it has been refused. An open block may be running. */
    boolean admits(Ticket ticket, Request update) {
        Quota quota = quotas.isEmpty() ? null : quotas.get(MethodLine.Method.of(update));
        boolean overQuota = quota != null && quota.waiting + quota.coming >= sizeOf(quota);
        // Consensus comes first, and cannot wait for a trial.
        boolean swamped = (leftOver + leading.seals().waitingCount() >= MOST_QUOTA
                        && node.load().isSaturated())
                || leading.replies().unfinishedCount() >= Proposer.MOST_COMMANDS - MOST_QUOTA;
        if ((overQuota || swamped)
                && !leading.replies().mayHaveRun(ticket)
                && !(update.settles() && settlements.take(1, node.now()))) {
            leading.replies().turnAway(ticket, TOO_MANY);
            refusedAt = node.now();
            if (quota != null) {
                quota.hasRefused = true;
            }
            return false;
        }
        if (quota != null) {
            quota.coming++;
        }
        return true;
    }

    /** Between open blocks, as are the methods below. */
    void add(CallJob call) {
        Quota quota = quotas.isEmpty() ? null : quotas.get(call.method());
        if (quota != null) {
            quota.coming = Math.max(0, quota.coming - 1);
            quota.waiting++;
        }
        room.add(call);
        updates.addTurnOf(room);
    }

    void forEachWaiting(Consumer<Job> action) {
        room.forEach(action);
    }

    /** After each open block, which had no room for so many jobs that could run. */
    void review(boolean full, int jobsLeftOver) {
        long now = node.now();
        leftOver = jobsLeftOver;
        if (leftOver > 0 || (room.isTrying() && full)) {
            behindSince = behindSince == 0 ? now : behindSince;
            lastBehindAt = now;
        } else if (!room.isTrying() || now - lastBehindAt >= MOMENT_MICROS) {
            behindSince = 0;
            room.stopTrying();
            quotas.clear();
        }
        if (leftOver > 0) {
            refuseOverdue(now + Math.min(now - reviewedAt, TRIAL_MICROS));
        }
        if (room.isTrying()
                ? now - trialBegunAt >= TRIAL_MICROS
                : behindSince != 0 && now - behindSince >= MOMENT_MICROS) {
            holdNextTrial();
        }
        quotas.forEach((method, quota) -> quota.waiting = room.unpromised(method));
        reviewedAt = now;
        if (updates.size() > MOST_WAITING_LONG) {
            shedWaiting();
        }
    }

    /** Its followers must reproduce and store each block, so their reads hold it up as much as its own. */
    private void askForWay() {
        askForWayAt = node.now() + Precedence.HOLD_MICROS / 4;
        node.precedence().giveWay(node.group(), node.now());
        for (int sibling : node.topology().nodesOf(node.group())) {
            if (sibling != node.self()) {
                node.send(sibling, new GiveWay());
            }
        }
    }

    private int sizeOf(Quota quota) {
        return Math.clamp((long) (QUOTA_MICROS / quota.microsEach / quotas.size()), LEAST_QUOTA, MOST_QUOTA);
    }

    private void holdNextTrial() {
        long now = node.now();
        long replyMicros = replyMicros();
        quotas.values().removeIf(quota -> !quota.hasRefused);
        room.endTrial(
                now - trialBegunAt,
                call -> Math.min(call.arrivedAt() + EXPECTED_WAIT_MICROS, latestTurnAt(call, replyMicros)) - now,
                (method, microsEach, waiting, refused) -> {
                    if (!refused.isEmpty() || waiting >= MOST_QUOTA || quotas.containsKey(method)) {
                        quotas.computeIfAbsent(method, _ -> new Quota()).microsEach = microsEach;
                    }
                    refuse(refused);
                });
        quotas.values().forEach(quota -> quota.hasRefused = false);
        // Trials alone show no overload, since a light load of updates that each fill a block keeps them going.
        boolean overloaded = refusedAt >= trialBegunAt || (room.hasPromised() && refusedAt > now - WARY_MICROS);
        if (overloaded && now >= askForWayAt) {
            askForWay();
        }
        room.beginTrial();
        trialBegunAt = now;
    }

    private void refuseOverdue(long nextReviewAt) {
        long replyMicros = replyMicros();
        refuse(room.take(call -> latestTurnAt(call, replyMicros) <= node.now()
                || nextReviewAt - call.arrivedAt() > LONGEST_WAIT_MICROS));
    }

    /** How long a block that is cut now may take to be certified, going by those that are on their way. */
    private long replyMicros() {
        long uncertifiedMicros =
                node.clock().now() - leading.ledger().certified().stamp();
        return 2 * Math.min(uncertifiedMicros, node.now() - behindSince);
    }

    /** After this, its reply might not reach its sender in time. */
    private static long latestTurnAt(CallJob call, long replyMicros) {
        long quarter = Math.max(0, call.deadlineAt() - call.arrivedAt()) / 4;
        return call.deadlineAt() - Math.clamp(replyMicros, Math.min(quarter, REPLY_MICROS), 3 * quarter);
    }

    /** They have left the waiting room. One that may have run before needs a turn all the same, to look for its receipt. */
    private void refuse(List<CallJob> calls) {
        updates.removeTurns(calls.size());
        for (CallJob call : calls) {
            refusedAt = node.now();
            if (!call.turnAway(TOO_MANY)) {
                call.shed(TOO_MANY);
                updates.putFirst(List.of(call));
            }
        }
    }

    private void shedWaiting() {
        int waiting = 0;
        for (Job job : updates.jobs()) {
            if (job instanceof CallJob call && call.hasWaitedLong() && ++waiting > MOST_WAITING_LONG) {
                call.shed(TOO_MANY_WAIT);
            }
        }
        if (waiting > MOST_WAITING_LONG) {
            updates.bringForward(job -> job instanceof CallJob call && call.isShed());
        }
    }
}
