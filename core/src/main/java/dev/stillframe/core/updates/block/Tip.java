package dev.stillframe.core.updates.block;

import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Regime;
import dev.stillframe.core.group.ledger.Tally;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.Snapshot;

/**
 * What a block is run on: all that the blocks before it have left, but for their hashes. Any thread may read it.
 *
 * @param tree the newest state that has been hashed, for estimates. It is {@code state} itself, or one block older
 * @param unhashedBytes about the most that {@code state} takes beyond {@code tree}
 */
public record Tip(long height, long stamp, Regime regime, Tally tally, Rows state, Snapshot tree, long unhashedBytes) {
    /** The block must have its state. */
    public static Tip of(AppliedBlock block) {
        Header header = block.header();
        Snapshot state = block.knownState();
        return new Tip(header.height(), header.stamp(), header.regime(), header.tally(), state, state, 0);
    }

    long stateBytes() {
        return tree.bytes() + unhashedBytes;
    }
}
