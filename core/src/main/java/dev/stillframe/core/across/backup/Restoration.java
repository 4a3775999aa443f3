package dev.stillframe.core.across.backup;

import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Tally;
import dev.stillframe.core.group.state.Snapshot;

/** Turns a group's state at a frame into the first state of a new group. */
public final class Restoration {
    private Restoration() {}

    /**
     * The block that opens the new group's history. It is stamped at the frame, so every group's next stamp is later
     * than all that the backup holds, whatever the wall clock says. Heights go on too, as kept replies name them.
     */
    public static Checkpoint firstCheckpoint(AppliedBlock saved, long frame) {
        Tally tally = saved.header().tally();
        var atFrame = new Tally(
                tally.wallMicros() + frame - saved.stamp(), tally.runningMicros(), tally.keyBytes(), tally.ids());
        return opening(saved.header(), saved.height() + 1, frame, atFrame, saved.state());
    }

    static Checkpoint opening(Header source, long height, long stamp, Tally tally, Snapshot state) {
        var header = new Header(
                Header.FORMAT,
                height,
                0,
                stamp,
                source.regime(),
                tally,
                source.digest(),
                new byte[Sha256.BYTES],
                Changes.NONE.hash(),
                state.rootHash());
        return AppliedBlock.base(header, state).checkpoint();
    }
}
