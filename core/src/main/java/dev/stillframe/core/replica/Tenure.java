package dev.stillframe.core.replica;

import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.group.certify.Certifier;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.runtime.frame.Crowd;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.propose.Proposer;

/** What the load means for one replica's lead: when it keeps that, and to whom it lends or sheds it. */
final class Tenure {
    /** A crowd may not show for some time, as after a stall, or while its leaders think that it would only be slowed. */
    private static final long BUSY_MICROS = 20_000_000;

    /** The tick says nothing of this node's room, since the busiest node of the cluster sets it. */
    private static final int MOST_PERCENT_OF_LENDER = 80;

    private final Node node;
    private final Replication group;
    private final Raft raft;
    private long lentTerm = -1;
    private long busyUntil = Long.MIN_VALUE;

    Tenure(Node node, Replication group, Raft raft) {
        this.node = node;
        this.group = group;
        this.raft = raft;
    }

    void turn() {
        busyUntil = group.horizon.isCrowded() ? node.now() + BUSY_MICROS : busyUntil;
        Certifier leading = group.certifier();
        raft.keepLead(leading != null && keepsLead(leading));
    }

    /** A separate node that does not lead is cold. So is a shared one, but the line has moved up behind those that are not. */
    private boolean keepsLead(Certifier leading) {
        if (group.horizon.hasSlowRounds()) {
            return true;
        }
        if (!node.topology().isHeld(node.self())) {
            return isBusy();
        }
        return (group.horizon.crowd() == Crowd.JAMMED && !wantsWarmLine()) || leading.wouldOverload(raft.ahead());
    }

    private boolean isBusy() {
        return node.now() < busyUntil;
    }

    /** Whether the line should follow the leads. A node of 0.6.0 would hand each back to the preferred replica. */
    boolean wantsWarmLine() {
        return isBusy() && node.clusterVersion() >= Version.SEVEN;
    }

    /** The replica that leads, or led last. */
    int lastLeader() {
        return raft.leader() >= 0 ? raft.leader() : node.topology().replicaOf(group.leaders.node(node.group()));
    }

    /** What its leader is told of how busy its node is. A node has room for a lead that it has only lent. */
    int reportedPercent() {
        return raft.term() == lentTerm ? 0 : node.load().sharedPercent();
    }

    /** The follower that reproduces this leader's blocks, if it does so alone and has time to lead as well. Otherwise -1. */
    int understudy() {
        Proposer proposer = group.proposer();
        Certifier leading = group.certifier();
        if (proposer == null || leading == null || Integer.bitCount(proposer.reproducers()) != 1) {
            return -1;
        }
        int reproducer = Integer.numberOfTrailingZeros(proposer.reproducers());
        boolean calm = raft.acceptsProposals()
                && group.horizon.isCrowded()
                && node.load().sharedPercent() < MOST_PERCENT_OF_LENDER
                && !keepsLead(leading);
        return calm && leading.hasTimeToLead(reproducer) ? reproducer : -1;
    }

    /** Begins to hand the lead to a follower, and returns whether that is willing. */
    boolean lend(int heir) {
        boolean begun = raft.shedLead(replica -> replica == heir);
        lentTerm = begun ? raft.term() + 1 : lentTerm;
        return begun;
    }

    /** Begins to hand the lead to a follower that has time for it, and returns whether there is one. */
    boolean shed() {
        Certifier leading = group.certifier();
        return leading != null && raft.shedLead(leading::hasTimeToLead);
    }

    /** Begins to hand the lead to the next in line that is nearly idle. Its reproducers must be so too, or all are short of cores. */
    void leaveToIdleFollower() {
        Proposer proposer = group.proposer();
        Certifier leading = group.certifier();
        if (leading != null && proposer != null && leading.areNearlyIdle(proposer.reproducers())) {
            var _ = raft.shedLead(replica -> leading.areNearlyIdle(1 << replica));
        }
    }
}
