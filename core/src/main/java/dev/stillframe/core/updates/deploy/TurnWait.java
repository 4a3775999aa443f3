package dev.stillframe.core.updates.deploy;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Reservation;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.lead.BlockBuilder;

/**
 * A command's wait until it may {@linkplain Reservation reserve} its group. Two that each hold some groups wait for each other, so
 * the one with the later name gives up much sooner.
 */
public final class TurnWait {
    private static final long LONG_MICROS = 12_000_000;
    /** Enough to outlast a holder that has died. */
    private static final long SHORT_MICROS = Reservation.LEASE_MICROS + 1_000_000;

    private final Node node;
    private final Queueing queueing;
    private final String holder;
    private long sinceAt = Long.MAX_VALUE;

    public TurnWait(Node node, Queueing queueing, String holder) {
        this.queueing = queueing;
        this.node = node;
        this.holder = holder;
    }

    /** Whether the group is free for it. */
    boolean isOver(BlockBuilder builder) throws Refusal {
        Rows state = builder.run().state();
        Reservation other = Reservation.inForce(state, builder.stamp());
        boolean unequipped = Deployment.isUnconfirmed(state);
        if (!unequipped && (other == null || other.holder().equals(holder))) {
            sinceAt = Long.MAX_VALUE;
            return true;
        }
        queueing.noteWaiter();
        sinceAt = Math.min(sinceAt, node.now());
        if (node.now() - sinceAt
                < (other != null && other.holder().compareTo(holder) < 0 ? SHORT_MICROS : LONG_MICROS)) {
            return false;
        }
        throw unequipped
                ? new Refusal(
                        Code.UNAVAILABLE,
                        Topology.groupName(node.group())
                                + " has yet to be given the applications; first finish `stillframe group add`")
                : new Refusal(Code.UNAVAILABLE, Reservation.TAKEN);
    }
}
