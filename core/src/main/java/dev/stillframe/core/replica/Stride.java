package dev.stillframe.core.replica;

import dev.stillframe.core.group.certify.Certifier;
import dev.stillframe.core.reads.read.Reads;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.propose.Proposer;

/**
 * What a replica {@linkplain Replication#isInStride in stride} does for each event of a block's round, in place of a whole turn. A
 * step does only what the block waits for, in the order of a turn, and leaves the rest to the turn that its tick or its commit
 * brings. Wherever anything is unusual, it asks for a turn at once.
 */
final class Stride {
    private final Node node;
    private final Replication replication;
    private final Reads reads;
    private final Lull lull;

    /** Whether a message has come for which a step may be enough. */
    private boolean stepDue;

    /** Whether it has sent something that should not wait for the turns of the node's seats. */
    private boolean pressing;

    Stride(Node node, Replication replication, Reads reads, Lull lull) {
        this.node = node;
        this.replication = replication;
        this.reads = reads;
        this.lull = lull;
    }

    /** Hears of a finding, or of a leader's message to a follower, and returns whether that calls for a turn. */
    boolean heard() {
        stepDue = replication.horizon.isInLockStep();
        return !stepDue;
    }

    /** Returns whether a step was due and has not been taken. The caller then takes a turn. */
    boolean forgoStep() {
        boolean due = stepDue;
        stepDue = false;
        return due;
    }

    /** Follows a round's batches, and comes before its turns. Returns whether the node should send what it has before those. */
    boolean step() {
        Proposer proposer = replication.proposer();
        boolean due = forgoStep();
        if (node.timers().wakesWithin(0)) {
            pressing |= proposer != null && answerEarly(proposer);
        } else if (due) {
            finish(replication.isInStride() && (proposer == null ? takeEntries() : logReproduced(proposer)));
        }
        boolean pressed = pressing;
        pressing = false;
        return pressed;
    }

    /** Begins the block that the turn which is due would, so that the workers run all of a node's blocks during its turns. */
    void startJob() {
        if (!node.timers().wakesWithin(0) || !replication.horizon.isInLockStep() || !replication.isInStride()) {
            return;
        }
        Proposer proposer = replication.proposer();
        if (proposer == null) {
            replication.reproducer.turn();
        } else if (proposer.restMicros() == 0) {
            replication.cutEarly(proposer);
        }
    }

    /** A follower only has to acknowledge its write. A leader's own seldom commits anything, since it comes before its followers'. */
    void written() {
        if (replication.certifier() == null && replication.isInStride() && replication.raft.joined()) {
            acknowledge();
            finish(true);
            if (replication.horizon.isInLockStep() && node.timers().chores().areDue()) {
                pressing = true;
                node.timers().wakeIn(0);
            }
        } else if (replication.proposer() != null && replication.horizon.isCrowded()) {
            node.timers().wakeIn(replication.raft.turn());
            finish(replication.proposer() != null && !replication.hasUncertifiedCommit());
        } else {
            finish(false);
        }
    }

    /** After a service job, the block's proposal or finding only has to leave. */
    void jobEnded() {
        Proposer proposer = replication.proposer();
        if (!replication.isInStride()) {
            finish(false);
        } else if (proposer == null) {
            replication.reproducer.turn();
            finish(true);
        } else {
            finish(proposer.awaitsFinding() && replication.awaitsTick());
        }
    }

    /** Sends what a step has made if that was enough, and otherwise asks for a turn. */
    void finish(boolean enough) {
        if (enough && !node.timers().wakesWithin(0) && !node.outbox().hasOwn()) {
            node.outbox().flush();
        } else {
            node.timers().wakeIn(0);
        }
    }

    /** The chores that are due follow the write, whose acknowledgement the leader waits for. */
    private boolean takeEntries() {
        if (!lull.lasts()
                || !replication.raft.joined()
                || node.timers().chores().areWanted()
                || replication.ledger.tip().height() >= replication.raft.lastIndex()) {
            return false;
        }
        replication.applier.catchUp();
        if (replication.applier.isRebuilding()) {
            return false;
        }
        replication.reproducer.turn();
        acknowledge();
        return true;
    }

    private void acknowledge() {
        node.timers().wakeIn(replication.raft.turn());
        replication.report();
    }

    private boolean logReproduced(Proposer proposer) {
        if (!replication.awaitsTick() || !replication.mayLead() || !proposer.logAllReproduced()) {
            return false;
        }
        node.timers().wakeIn(replication.raft.turn());
        Certifier certifier = replication.certifier();
        if (certifier == null || replication.ledger.tip().height() < replication.raft.lastIndex()) {
            return false;
        }
        proposer.seals().turn();
        certifier.pulse(true);
        replication.horizon.register().turn();
        // No reader can answer a question about this block's frame yet, so those go with its replies.
        if (reads.inquiries().hasUnsentUpTo(replication.ledger.certified().stamp())) {
            reads.flush();
        }
        return true;
    }

    /** The turns that follow a commit deliver messages and attestations, and a dozen of those take as long as a sync. */
    private boolean answerEarly(Proposer proposer) {
        if (!replication.horizon.isInLockStep()
                || !replication.hasUncertifiedCommit()
                || !replication.isInStride()
                || !replication.mayLead()) {
            return false;
        }
        replication.certify();
        proposer.answer();
        reads.flush();
        if (node.outbox().isEmpty()) {
            return false;
        }
        node.outbox().flush();
        return true;
    }
}
