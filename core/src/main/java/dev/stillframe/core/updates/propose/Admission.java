package dev.stillframe.core.updates.propose;

import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.node.Node;

/**
 * Chooses the clients' updates that a leader refuses, so that the rest are served in time. Those that wait for their turn
 * and those that wait for something else are bounded apart, so that neither kind keeps the other out.
 */
final class Admission {
    static final Failure TOO_MANY = new Failure(Code.OVERLOADED, "the leader has more updates than it can run");

    private static final Failure TOO_MANY_WAIT = new Failure(
            Code.OVERLOADED, "too many updates already wait for a slow group, a busy row or a paused shard");

    /** When its last block had no room for this many, a saturated leader refuses updates, which would only grow late. */
    private static final int MOST_LEFT_OVER = 1_000;

    /** So it does when they would fill this many blocks like the last. Costly ones do that long before they are so many. */
    private static final int MOST_BLOCKS_BEHIND = 32;

    /** A shorter backlog is only a burst. It is also the time over which the leader's pace is measured. */
    private static final long OVERRUN_MICROS = 300_000;

    /** How long an update may wait for its first turn, which is therefore how long an overload outlasts its cause. */
    private static final long LONGEST_QUEUE_MICROS = 2_000_000;

    /** One long run says little about the next few. */
    private static final int LEAST_JUDGED_BY_PACE = 32;

    /** Each holds a client's connection, and a node may have only 2,048. */
    private static final int MOST_WAITING_LONG = 512;

    private final Node node;
    private final JobQueue updates;

    /** Since when each block has left too many updates over, or 0. */
    private long overrunSince;

    /** Since when {@link #started} counts, or 0 unless each block since has left jobs over. */
    private long pacedSince;

    /** It belongs to whoever has the jobs. */
    private int started;

    Admission(Node node, JobQueue updates) {
        this.node = node;
        this.updates = updates;
    }

    /** Whether an update that arrives now is one too many. */
    boolean isShut() {
        return overrunSince != 0 && (node.load().isSaturated() || node.now() - overrunSince >= OVERRUN_MICROS);
    }

    /** Hears that an update has its first turn. */
    void noteStart() {
        started++;
    }

    /** After each cut, which was offered to {@code attempted} jobs and had no room for {@code leftOver} that could run. */
    void review(int attempted, int leftOver) {
        boolean overrun = leftOver >= MOST_LEFT_OVER || (attempted > 0 && leftOver > attempted * MOST_BLOCKS_BEHIND);
        overrunSince = !overrun ? 0 : overrunSince != 0 ? overrunSince : node.now();
        if (leftOver == 0) {
            pacedSince = 0;
        } else if (pacedSince == 0 || node.now() - pacedSince >= OVERRUN_MICROS) {
            if (pacedSince != 0) {
                shedLate((node.now() - pacedSince) / Math.max(1, started));
            }
            pacedSince = node.now();
            started = 0;
        }
        if (updates.size() > MOST_WAITING_LONG) {
            shedWaiting();
        }
    }

    private void shedLate(long microsEach) {
        long ahead = 0;
        for (Job job : updates.jobs()) {
            if (job instanceof CallJob call && call.awaitsFirstTurn()) {
                long turnAt = node.now() + (ahead < LEAST_JUDGED_BY_PACE ? 0 : ahead * microsEach);
                if (turnAt > Math.min(call.arrivedAt() + LONGEST_QUEUE_MICROS, call.deadlineAt())) {
                    call.shed(TOO_MANY);
                } else {
                    ahead++;
                }
            }
        }
        updates.bringForward(Admission::isShed);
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
