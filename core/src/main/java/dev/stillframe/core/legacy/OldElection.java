package dev.stillframe.core.legacy;

import dev.stillframe.core.across.rejoin.HistoryLoss;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.BlockRun;

/**
 * Under cluster version 2, a group went on after a forced election as if nothing had been lost. It must still rejoin the others. But
 * it has lost nothing since its last block, so no token of that time may be refused.
 */
record OldElection(Node node, Ledger ledger) implements Step {
    private static final int FIRST_VERSION_THAT_NOTICES = 3;

    @Override
    public boolean advance(BlockRun run) {
        long term = ledger.tip().header().term();
        if (run.regime().version() < FIRST_VERSION_THAT_NOTICES
                && HistoryLoss.isUnnoticed(run.state(), term)
                && !isRecent(term)) {
            HistoryLoss.noticed(term, node.clock().now(), true, 0)
                    .enter(run.state(), node.clock().now());
        }
        return true;
    }

    /** Whether it was forced under this release. Every block since has then been stamped just after the last. */
    private boolean isRecent(long term) {
        AppliedBlock later = ledger.tip();
        while (later.header().term() / Raft.TERMS_IN_ERA == term / Raft.TERMS_IN_ERA) {
            AppliedBlock earlier = ledger.atHeight(later.height() - 1);
            if (earlier == null) {
                // If in doubt, some tokens are refused, which is safe.
                return true;
            }
            if (later.stamp() > earlier.stamp() + 1) {
                return false;
            }
            later = earlier;
        }
        return true;
    }
}
