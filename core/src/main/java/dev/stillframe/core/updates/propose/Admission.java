package dev.stillframe.core.updates.propose;

import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.lead.Job;
import java.util.HashSet;
import java.util.Set;

/**
 * Chooses the clients' updates that a leader refuses, so that the rest are served in time. Those that wait for their turn
 * and those that wait for something else are bounded apart, so that neither kind keeps the other out.
 *
 * <p>What an update costs is known only once it has run, so the leader's pace is a guess. It may therefore refuse only an update
 * that is new, and only after a last chance to prove cheaper than those ahead of it.
 */
final class Admission {
    static final Failure TOO_MANY = Overload.UPDATE_QUEUE.failure("the leader has more updates than it can run");

    private static final Failure TOO_MANY_WAIT = Overload.WAITING_CALLS.failure(
            "too many updates already wait for a slow group, a busy row or a paused shard");

    /** When its last block had no room for this many, a saturated leader refuses updates, which would only grow late. */
    private static final int MOST_LEFT_OVER = 1_000;

    /** So it does when they would fill this many blocks like the last. Costly ones do that long before they are so many. */
    private static final int MOST_BLOCKS_BEHIND = 32;

    /** A shorter backlog is only a burst. */
    private static final long OVERRUN_MICROS = 300_000;

    /** The time over which the leader's pace is measured. */
    private static final long PACE_MICROS = 200_000;

    /** For how long an update is new. That is three measurements, and leaves time to refuse it within a second. */
    private static final long NEW_MICROS = 650_000;

    /** How long the updates that would be late go first. Thousands of cheap ones take no longer. */
    private static final long LAST_CHANCE_MICROS = 100_000;

    /** How long an update may be expected to wait for its first turn. */
    private static final long EXPECTED_QUEUE_MICROS = 2_000_000;

    /** How long it may wait if that proves wrong, which is therefore how long an overload can outlast its cause. */
    private static final long LONGEST_QUEUE_MICROS = 2_700_000;

    /** What a verdict may take beyond its sender's margin, behind the blocks that a busy group has yet to reproduce. */
    private static final long VERDICT_MICROS = 200_000;

    /** One long run says little about the next few. */
    private static final int LEAST_JUDGED_BY_PACE = 32;

    /** Each holds a client's connection, and a node may have only 2,048. */
    private static final int MOST_WAITING_LONG = 512;

    /** A settlement makes a refusal certain and runs no method, so this many a second get in while updates do not. */
    private static final int SETTLEMENTS_PER_SECOND = 2_000;

    private final Node node;
    private final Ration settlements;
    private final JobQueue updates;

    /** Since when each block has left too many updates over, or 0. */
    private long overrunSince;

    /** Since when {@link #started} counts, or 0 unless each block since has left jobs over. */
    private long pacedSince;

    /** It belongs to whoever has the jobs. */
    private int started;

    /** The updates that are having their last chance, since {@link #pacedSince}. */
    private final Set<CallJob> late = new HashSet<>();

    /** The next cut refuses those that are left. It is offered to many, which does not show that the leader has caught up. */
    private boolean refusing;

    /** When the queue was last judged. What has arrived since is new, however long a block has taken. */
    private long judgedAt;

    private long reviewedAt;

    Admission(Node node, JobQueue updates) {
        this.node = node;
        this.updates = updates;
        this.settlements = new Ration(SETTLEMENTS_PER_SECOND, 1_000_000, node.now());
    }

    /** Whether an update that arrives now is one too many. */
    boolean isShutTo(Request update) {
        return isShut() && !(update.settles() && settlements.take(1, node.now()));
    }

    private boolean isShut() {
        return overrunSince != 0 && (node.load().isSaturated() || node.now() - overrunSince >= OVERRUN_MICROS);
    }

    /** Hears that an update has its first turn. */
    void noteStart() {
        started++;
    }

    /** After each cut, which was offered to {@code attempted} jobs and had no room for {@code leftOver} that could run. */
    void review(int attempted, int leftOver) {
        boolean overrun = leftOver >= MOST_LEFT_OVER || (attempted > 0 && leftOver > attempted * MOST_BLOCKS_BEHIND);
        if (overrun || !refusing || leftOver == 0) {
            overrunSince = !overrun ? 0 : overrunSince != 0 ? overrunSince : node.now();
        }
        refusing = false;
        if (leftOver > 0) {
            shedOverdue();
        }
        reviewedAt = node.now();
        if (leftOver == 0) {
            pacedSince = 0;
            late.clear();
        } else if (pacedSince == 0 || node.now() - pacedSince >= (late.isEmpty() ? PACE_MICROS : LAST_CHANCE_MICROS)) {
            if (!late.isEmpty()) {
                refuseLate();
            } else if (pacedSince != 0) {
                judge((node.now() - pacedSince) / Math.max(1, started));
            }
            updates.bringForward(Admission::isShed);
            pacedSince = node.now();
            started = 0;
        }
        if (updates.size() > MOST_WAITING_LONG) {
            shedWaiting();
        }
    }

    /** Their answers must not wait for a judgement, or behind those that have their last chance. */
    private void shedOverdue() {
        long now = node.now();
        long nextReviewAt = now + Math.min(now - reviewedAt, PACE_MICROS);
        boolean any = false;
        for (Job job : updates.jobs()) {
            if (job instanceof CallJob call
                    && call.awaitsFirstTurn()
                    && (latestTurnAt(call) <= now || nextReviewAt - call.arrivedAt() > LONGEST_QUEUE_MICROS)) {
                call.shed(TOO_MANY);
                any = true;
            }
        }
        if (any) {
            updates.bringForward(Admission::isShed);
        }
    }

    private void judge(long microsEach) {
        long newSince = Math.min(judgedAt, node.now() - NEW_MICROS);
        judgedAt = node.now();
        long ahead = 0;
        for (Job job : updates.jobs()) {
            if (job instanceof CallJob call && call.awaitsFirstTurn()) {
                long turnAt = node.now() + LAST_CHANCE_MICROS + ahead * microsEach;
                if (call.arrivedAt() >= newSince
                        && ahead >= LEAST_JUDGED_BY_PACE
                        && turnAt > Math.min(call.arrivedAt() + EXPECTED_QUEUE_MICROS, latestTurnAt(call))) {
                    late.add(call);
                } else {
                    ahead++;
                }
            }
        }
        // They overtake none that has begun, since a claim binds only the updates behind it.
        updates.bringForward(late::contains, job -> job instanceof CallJob call && call.awaitsFirstTurn());
    }

    /** After this, neither its answer nor its refusal might reach its sender in time. */
    private static long latestTurnAt(CallJob call) {
        return call.deadlineAt() - Math.clamp((call.deadlineAt() - call.arrivedAt()) / 4, 0, VERDICT_MICROS);
    }

    private void refuseLate() {
        late.removeIf(call -> !call.awaitsFirstTurn());
        late.forEach(call -> call.shed(TOO_MANY));
        refusing = !late.isEmpty();
        late.clear();
    }

    private void shedWaiting() {
        int waiting = 0;
        for (Job job : updates.jobs()) {
            if (job instanceof CallJob call && call.hasWaitedLong() && ++waiting > MOST_WAITING_LONG) {
                call.shed(TOO_MANY_WAIT);
            }
        }
        if (waiting > MOST_WAITING_LONG) {
            updates.bringForward(Admission::isShed);
        }
    }

    private static boolean isShed(Job job) {
        return job instanceof CallJob call && call.isShed();
    }
}
