package dev.stillframe.core.reads.fetch;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;

/**
 * How fast a voter may open links for the reads that it runs in the readers' stead. A page needs a link to each group that
 * it touches, and a handshake costs both ends' consensus as much as a hundred batches. Voters all stand in at once, so in a
 * large cluster they would spend seconds on nothing else. A fetch for which there is no budget waits.
 */
final class LinkBudget {
    static final long MICROS_PER_LINK = 125_000;

    private static final int BURST = 8;

    /** With no more nodes than this, there are too few links to matter. */
    private static final int SMALL_CLUSTER = 128;

    /** A link that is idle for longer may have been closed. */
    private static final long KEPT_MICROS = 55_000_000;

    private final Node node;
    /** By node. */
    private final long[] linkedUntil;

    private long spentUntil;

    LinkBudget(Node node) {
        this.node = node;
        this.linkedUntil = new long[node.settings().nodeRoom()];
    }

    /** Whether a fetch may go to a peer now, which is then taken to be linked. */
    boolean take(int peer) {
        long now = node.now();
        if (now >= linkedUntil[peer] && isRationed(peer)) {
            if (spentUntil > now) {
                return false;
            }
            spentUntil = Math.max(spentUntil, now - BURST * MICROS_PER_LINK) + MICROS_PER_LINK;
        }
        linkedUntil[peer] = now + KEPT_MICROS;
        return true;
    }

    private boolean isRationed(int peer) {
        Topology topology = node.topology();
        return topology.nodeNumbers().size() > SMALL_CLUSTER
                && !topology.readers().isEmpty()
                && !node.settings().isReader()
                && !topology.areSiblings(peer, node.self());
    }
}
