package dev.stillframe.core.replica;

import dev.stillframe.core.across.change.Eviction;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.runtime.node.Node;
import java.util.Arrays;

/**
 * Keeps a leader, for one term, from certifying what has too few copies without the disks that are {@linkplain Eviction evicted}.
 * Those still vote and commit, so a sibling that restarts can join with their help. But nothing is acknowledged before it is certified.
 */
final class Copies {
    private final Node node;
    private final Raft raft;
    private final Ledger ledger;

    /** By replica: its machine's generation when this leader last looked, and the last entry that an earlier machine may have synced. */
    private final int[] generations = new int[Topology.MOST_REPLICAS];

    private final long[] formerIndexes = new long[Topology.MOST_REPLICAS];

    Copies(Node node, Raft raft, Ledger ledger) {
        this.node = node;
        this.raft = raft;
        this.ledger = ledger;
        Arrays.setAll(generations, replica -> Eviction.generationOf(node.sibling(replica), node));
    }

    /** No height is certified before it is applied, so the newest state has every record that applies to it. */
    long certifiableIndex() {
        long committed = raft.commitIndex();
        if (committed <= ledger.certified().height()) {
            return committed;
        }
        int evicted = 0;
        for (Eviction eviction : Eviction.all(ledger.tip().state())) {
            evicted |= isOver(eviction) ? 0 : 1 << eviction.replica();
        }
        return evicted == 0 ? committed : raft.commitIndexWithout(evicted);
    }

    /** The old disk may have helped to commit any entry from before this leader knew of its successor. */
    private boolean isOver(Eviction eviction) {
        int replica = eviction.replica();
        if (raft.settledEpoch() > eviction.epoch() || replica >= node.topology().voting()) {
            return true;
        }
        int generation = Eviction.generationOf(node.sibling(replica), node);
        if (generation <= eviction.generation()) {
            return false;
        }
        if (generation > generations[replica]) {
            generations[replica] = generation;
            formerIndexes[replica] = raft.lastIndex();
        }
        return raft.commitIndex() > formerIndexes[replica];
    }
}
