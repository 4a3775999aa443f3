package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Via;
import dev.stillframe.core.runtime.node.Node;

/**
 * Carries one leader's small messages to another in the batches of a round of seals, which go up to the {@link Sections hubs}
 * and down again anyway. A batch of its own would cost each end far more than the message does. The sender must repeat what
 * is lost, and say so, for then no hub is relied on.
 */
public final class Rides {
    /** What a leader may give its hub in one round. Every reply in the cluster waits for the hub. */
    private static final int ROUND_BYTES = 8 << 10;

    private static final long DISTRUST_MICROS = 3_000_000;

    private final Node node;
    private final Horizon horizon;
    private long roundEndsAt;
    private int spentBytes;
    private long distrustedUntil;

    public Rides(Node node, Horizon horizon) {
        this.node = node;
        this.horizon = horizon;
    }

    /** Sends a message of about so many bytes to a group's leader. Outside a crowd there may be no round, so it goes straight. */
    public void send(int group, LinkMessage message, long bytes) {
        int target = horizon.leaders.node(group);
        if (node.now() >= roundEndsAt) {
            roundEndsAt = node.now() + horizon.blockIntervalMicros();
            spentBytes = 0;
        }
        if (horizon.hub() == Topology.NO_NODE
                || !horizon.isCrowded()
                || node.now() < distrustedUntil
                || !node.topology().hasNode(target)
                || node.topology().holderOf(target) == node.topology().holderOf(node.self())
                || node.outbox().isOpen(target)
                || spentBytes + bytes > ROUND_BYTES) {
            node.sendToLeader(target, message);
            return;
        }
        spentBytes += (int) bytes;
        int next = horizon.hub() == node.self() ? stepToward(target) : horizon.hub();
        node.outbox().park(next, next == target ? message : Via.of(node.self(), target, message));
    }

    /** Hears that something was lost, perhaps by a hub. */
    public void distrust() {
        distrustedUntil = node.now() + DISTRUST_MICROS;
    }

    /** Passes on another leader's message. Only its first hub may give it to a second, so it cannot circle. */
    public void pass(int from, Via via) {
        if (horizon.hub() == node.self()) {
            node.outbox().park(from == via.origin() ? stepToward(via.target()) : via.target(), via);
        } else {
            node.send(via.target(), via);
        }
    }

    /** From a hub: the target, or the hub of its section if that is another. */
    private int stepToward(int target) {
        int group = node.topology().groupOf(target);
        int hub = horizon.leaders.node(Sections.hubOf(horizon.sections().around(group), horizon.table));
        return hub == node.self() ? target : hub;
    }
}
