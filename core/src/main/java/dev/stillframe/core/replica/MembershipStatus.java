package dev.stillframe.core.replica;

import dev.stillframe.core.base.cluster.Topology;

/**
 * Where a node stands in its cluster, as the commands that change the cluster need to know.
 *
 * @param settledEpoch the epoch under which its group has committed an entry, if it leads and knows so, or else -1
 * @param empty whether it is a replica that started with no data, and has got none since
 * @param version the cluster's
 */
public record MembershipStatus(Topology topology, boolean reader, long settledEpoch, boolean empty, int version) {}
