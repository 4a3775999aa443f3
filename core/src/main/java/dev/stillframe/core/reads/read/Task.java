package dev.stillframe.core.reads.read;

import dev.stillframe.core.reads.chain.Chain;
import dev.stillframe.core.reads.chain.Extras;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.metrics.Counter;

/** One piece of work on a lane, from its first step until its outcome. It takes steps when the lane gives it a turn. */
abstract sealed class Task permits ReadTask, InquiryTask {
    /** Who has brought the work. */
    enum Sender {
        /** A client of this node, or this node's own update. The work may still go to another node. */
        LOCAL,
        /** Another node, which would rather have the work back than wait long. */
        PEER
    }

    /** About the steps of a millisecond. Work that takes more starts again on a slow lane. */
    private static final long SHORT_EFFORT = 1_000_000;

    /** While long reads give way to updates, most are refused, so less is spent on finding out that one is long. */
    private static final long EFFORT_GIVING_WAY = SHORT_EFFORT / 4;

    /** How long work waits for a frame or a group before another node is given the chance. */
    static final long PATIENCE_MICROS = 100_000;

    /** A slow lane that is merely busy gives its own verdict within this time of a deadline. */
    private static final long GRACE_MICROS = 10_000;

    static final Failure NOT_REHEARSED =
            new Failure(Code.UNAVAILABLE, "a rehearsal takes nothing that clients' reads may need");

    final Lane lane;
    final OpenRead read;
    final Work work;
    final Sender sender;
    final long arrivedAt;
    final long deadlineAt;

    /** When the lane looks at it next, if it is still open. */
    long reviewAt;

    /** Whether it is in the lane's queue. */
    boolean ready;

    private boolean ended;
    private boolean handedOn;

    Task(Lane lane, OpenRead read) {
        this.lane = lane;
        this.read = read;
        this.work = read.work;
        this.sender = read.sender;
        this.arrivedAt = read.arrivedAt;
        this.deadlineAt = read.deadlineAt;
        this.reviewAt = Math.min(deadlineAt, arrivedAt + PATIENCE_MICROS);
    }

    /** Does what it can. Only this may run service code. */
    abstract void step();

    /** Hears that it has waited for another {@link #PATIENCE_MICROS}. */
    abstract void review();

    /** Why it has no outcome at its deadline. */
    abstract Failure lateness();

    /** Lets go of what it holds. */
    abstract void release();

    final void wake() {
        lane.schedule(this);
    }

    final boolean hasEnded() {
        return ended;
    }

    /** Whether a step could do anything for it. */
    final boolean isHere() {
        return !ended && !handedOn;
    }

    final void end(Outcome outcome) {
        if (!ended) {
            ended = true;
            release();
            lane.ended(this, outcome);
        }
    }

    final void refuse(Failure failure) {
        end(Outcome.refused(failure));
    }

    final long mostEffort() {
        if (lane.isSlow()) {
            return Extras.ANY_EFFORT;
        }
        boolean givesWay = lane.reads.node.precedence().isGivingWay(lane.now()) && !work.isOfUpdate();
        return givesWay ? EFFORT_GIVING_WAY : SHORT_EFFORT;
    }

    /**
     * Whether another node might get a chain that waits here any further. A peer must have its work back in time to do it,
     * whatever is wrong here. The exception is a call that has moved, which may be long wherever it is sent from.
     */
    final boolean isStuck(Chain chain) {
        return chain.trouble() != null || (isDueBack() && !chain.hasCallsAway());
    }

    /** Whether it is a peer's, and has used a quarter of its time. */
    final boolean isDueBack() {
        return sender == Sender.PEER && lane.now() - arrivedAt > (deadlineAt - arrivedAt) / 4;
    }

    /** Has a slow lane do the work from its start, so that short reads need not wait behind it. */
    final void handToSlowLane(Chain tooLong) {
        if (lane.intake.isBackstage()) {
            refuse(NOT_REHEARSED);
            return;
        }
        boolean givesWay = !work.isOfUpdate()
                && !lane.reads.node.precedence().isBystander(tooLong.enteredGroups(), tooLong.rowBytes(), lane.now());
        handedOn = true;
        release();
        reviewAt = deadlineAt + GRACE_MICROS;
        Reads reads = lane.reads;
        reads.node.counters().increment(Counter.LONG_READS);
        lane.toReplica(() -> followedBy(reads.assignments.assignSlow(
                work, sender, deadlineAt, givesWay, outcome -> lane.post(() -> end(outcome)))));
    }

    /** On the replica's thread: hears what has taken its place. */
    void followedBy(OpenRead successor) {}
}
