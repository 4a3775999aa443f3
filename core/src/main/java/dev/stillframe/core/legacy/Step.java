package dev.stillframe.core.legacy;

import dev.stillframe.core.updates.block.BlockRun;

/**
 * One part of a {@link Conversion}. It keeps nothing in memory, but finds in the state what is left to do, since another leader may
 * go on after any block. It must accept every earlier release's state, and also one that it has converted already.
 */
interface Step {
    /**
     * Writes a bounded amount, about a mebibyte at most, to the block's {@link BlockRun#state}. Returns whether nothing is left. It
     * may change only the platform's own rows, and runs no service code.
     */
    boolean advance(BlockRun run);
}
