package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.cluster.Topology;

/** What one call of a traced chain notes. */
final class Span {
    final long startedAt;
    long endedAt;
    int rows;

    /** A node from which it fetched a row, if it fetched any. */
    int servedBy = Topology.NO_NODE;

    Span(long startedAt) {
        this.startedAt = startedAt;
    }
}
