package dev.stillframe.core.legacy;

import dev.stillframe.core.group.ledger.Tally;
import dev.stillframe.core.updates.block.BlockRun;
import dev.stillframe.core.updates.block.Item;

/**
 * Under cluster version 4, an atomic update's callee made ids from another group's count, so some of a group's next ids may have been
 * given out. The group passes them all without asking the others.
 *
 * <p>Every count lies just past one of a few beginnings: 0, the 2^32 of a group that was added, or the end of a {@link Tally#leapOfIds},
 * which is at least 2^36 past all other counts. So a step of 2^34 ends past the counts that are near, and far short of any others.
 *
 * <p>It must be the last step. It then runs once, in the block that enters the new version.
 */
record OldIds() implements Step {
    private static final int VERSION_THAT_MIXED_COUNTS = 4;
    private static final long SKIPPED_COUNTS = 1L << 34;

    @Override
    public boolean advance(BlockRun run) {
        if (run.regime().version() == VERSION_THAT_MIXED_COUNTS) {
            run.apply(new Item.RaiseIds(run.ids() + SKIPPED_COUNTS));
        }
        return true;
    }
}
