package dev.stillframe.core.replica;

import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.reads.feed.Blocks;
import dev.stillframe.core.reads.feed.FeedServer;
import dev.stillframe.core.updates.block.Block;
import org.jspecify.annotations.Nullable;

/** Gives a feed the blocks that have left the window, for as long as the log has them in memory anyway. */
record LoggedBlocks(Raft raft) implements FeedServer.Past {
    @Override
    public Blocks.@Nullable Block at(long height) {
        // An entry of consensus's own has no bytes, and its header follows from the one before.
        long index = height;
        while (has(index) && raft.payload(index).length == 0) {
            index--;
        }
        if (!has(index) || Block.isOfFormatOne(raft.payload(index))) {
            return null;
        }
        Block block = Block.parse(raft.payload(index));
        while (index < height) {
            block = Block.emptyAfter(AppliedBlock.base(block.header(), Snapshot.EMPTY), raft.termAt(++index));
        }
        return new Blocks.Block(block.header(), block.changes());
    }

    /** The block that follows one, which the log need not have. It may be of another history. */
    Blocks.@Nullable Block after(Header last) {
        long height = last.height() + 1;
        if (!has(height) || raft.payload(height).length > 0) {
            return at(height);
        }
        Block empty = Block.emptyAfter(AppliedBlock.base(last, Snapshot.EMPTY), raft.termAt(height));
        return new Blocks.Block(empty.header(), empty.changes());
    }

    private boolean has(long index) {
        return index >= raft.firstIndex() && index <= raft.lastIndex();
    }
}
