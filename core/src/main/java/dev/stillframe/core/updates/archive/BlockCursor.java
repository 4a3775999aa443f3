package dev.stillframe.core.updates.archive;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.updates.block.Block;
import java.util.Arrays;

/** Takes one group's blocks up to a frame. Each names the digest of the one before, so they are of one history, with none left out. */
final class BlockCursor {
    /** What a batch has shown. */
    enum Reach {
        /** Every block of the frame has been taken. */
        SEALED,
        MORE,
        /** The replica has yet to seal the frame. */
        EARLY,
        /** The replica no longer has the next block. */
        DROPPED,
        /** The group has had an election that may have lost blocks, or its history is not the one that was followed. */
        FORKED
    }

    private final long frame;
    private Header last;

    BlockCursor(Header last, long frame) {
        if (last.stamp() >= frame) {
            throw new IllegalArgumentException("height " + last.height() + " is past the frame " + frame);
        }
        this.last = last;
        this.frame = frame;
    }

    Header last() {
        return last;
    }

    /** Appends the batch's blocks of the frame, each as a {@link SavedBlock}. */
    Reach take(BlockBatch batch, Encoder kept) {
        if (batch.entries().isEmpty() && batch.certified().stamp() > last.stamp()) {
            return batch.certified().height() > last.height() ? Reach.DROPPED : Reach.FORKED;
        }
        for (BlockBatch.LogEntry entry : batch.entries()) {
            Block block = entry.payload().length == 0
                    ? Block.emptyAfter(AppliedBlock.base(last, Snapshot.EMPTY), entry.term())
                    : Block.parse(entry.payload());
            if (!Arrays.equals(block.header().previous(), last.digest()) || eraOf(block.header()) != eraOf(last)) {
                return Reach.FORKED;
            }
            if (block.header().stamp() > frame) {
                return Reach.SEALED;
            }
            last = block.header();
            new SavedBlock(last, block.changes(), block.internal()).write(kept);
        }
        if (last.stamp() == frame) {
            return Reach.SEALED;
        }
        return last.height() < batch.certified().height() ? Reach.MORE : Reach.EARLY;
    }

    private static long eraOf(Header header) {
        return header.term() / Raft.TERMS_IN_ERA;
    }
}
