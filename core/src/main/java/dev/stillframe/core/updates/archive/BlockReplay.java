package dev.stillframe.core.updates.archive;

import dev.stillframe.core.across.rejoin.HistoryLoss;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Header;
import java.util.Arrays;

/** Applies what {@link BlockCursor} kept to a group's state. It runs no service code. */
public final class BlockReplay {
    private static final long UNAPPLIED_BYTES = 4 << 20;

    private final long baseHeight;
    private AppliedBlock tip;
    private long unappliedBytes;

    public BlockReplay(AppliedBlock base) {
        this.baseHeight = base.height();
        this.tip = base;
    }

    /** It passes over the blocks that the base holds already. */
    public void apply(byte[] blocks) {
        for (var in = new Decoder(blocks); in.remaining() > 0; ) {
            Header header = Header.read(in);
            Changes changes = Changes.read(in);
            Changes internal = Changes.read(in);
            if (header.height() > baseHeight) {
                if (!Arrays.equals(header.previous(), tip.digest())) {
                    throw new MalformedException(
                            "height " + header.height() + " does not follow height " + tip.height());
                }
                tip = AppliedBlock.after(tip, header, changes, internal);
            }
        }
        unappliedBytes += blocks.length;
        if (unappliedBytes > UNAPPLIED_BYTES) {
            requireSound();
        }
    }

    /** The last block, whose state has the root that its group certified. */
    public AppliedBlock finish() {
        requireSound();
        if (HistoryLoss.keepsApart(tip)) {
            throw new MalformedException(
                    "the group had lost updates, and had yet to rejoin the others. Choose another moment");
        }
        return tip;
    }

    private void requireSound() {
        unappliedBytes = 0;
        if (!tip.isSound()) {
            throw new MalformedException("the state at height " + tip.height() + " is not the one that was certified");
        }
    }
}
