package dev.stillframe.core.updates.control;

import dev.stillframe.core.base.cluster.Software;
import dev.stillframe.core.base.cluster.Topology;

/**
 * A seat's answer to the controller's roll call.
 *
 * @param askedAt when it was asked, on the controller's monotonic clock
 * @param settledEpoch the epoch under which its group has committed an entry, if it leads, or else -1
 * @param height of its last certified block. While it drops a process's messages, that block is on its own disk too
 * @param missing the process that it was asked about, if it has not heard from that lately either, or else {@link Topology#NO_NODE}
 * @param shunned the process whose messages it drops or whose disk its group has evicted, or the same. A process
 *     whose replicas do not all do their work names itself
 * @param version the cluster's, as it has stored it
 */
public record Standing(
        long askedAt,
        boolean ready,
        boolean leads,
        long settledEpoch,
        long height,
        long clockMicros,
        int missing,
        int shunned,
        Software software,
        int version)
        implements ControlNote {
    boolean isBrokenDown(int sender) {
        return shunned == sender;
    }
}
