package dev.stillframe.core.updates.archive;

import dev.stillframe.core.across.rejoin.HistoryLoss;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.checkpoint.ScratchState;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.host.Disk;
import dev.stillframe.core.runtime.host.DiskFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;

/** Applies saved blocks to one group's state. For one thread at a time. */
final class GroupReplay implements Closeable {
    private final int group;
    private final ScratchState state;
    private long baseHeight;
    private Header tip = Header.origin(Snapshot.EMPTY);
    private long unsettledBytes;

    GroupReplay(int group, Disk scratch, long cacheBytes) {
        this.group = group;
        this.state = new ScratchState(scratch, cacheBytes, StateKeys.RESIDENT);
    }

    void load(Disk archive, Base base) throws IOException {
        try (DiskFile file = archive.open(base.fileOf(group))) {
            tip = AppliedBlock.of(state.load(file)).header();
            baseHeight = tip.height();
        } catch (MalformedException e) {
            throw ArchiveRefusal.damaged(base.fileOf(group), e);
        }
    }

    Rows rows() {
        return state.rows();
    }

    /** It passes over a block that the base holds already. */
    void apply(SavedBlock block, Moment file) throws IOException {
        if (block.header().height() <= baseHeight) {
            return;
        }
        if (!Arrays.equals(block.header().previous(), tip.digest())) {
            throw ofAnotherHistory(file);
        }
        // The tree's shape, and so its hash, depends on this order.
        block.changes().applyTo(state.rows());
        block.internal().applyTo(state.rows());
        tip = block.header();
        unsettledBytes += (long) block.changes().bytes() + block.internal().bytes();
        if (unsettledBytes > state.mostUnsettledBytes()) {
            var _ = settle();
        }
    }

    /** The block that it has come to, which must be the one that was saved with a moment. */
    AppliedBlock reach(Header saved, Moment moment) throws IOException {
        if (!Arrays.equals(saved.digest(), tip.digest())) {
            throw ofAnotherHistory(moment);
        }
        AppliedBlock block = settle();
        if (HistoryLoss.keepsQuarantined(block)) {
            throw new ArchiveRefusal("at " + moment + ", " + Topology.groupName(group)
                    + " had lost updates, and had yet to rejoin the other groups. Choose another time");
        }
        return block;
    }

    @Override
    public void close() throws IOException {
        state.close();
    }

    private AppliedBlock settle() throws IOException {
        unsettledBytes = 0;
        AppliedBlock block = AppliedBlock.base(tip, state.settle(tip.height()));
        if (!block.isSound()) {
            throw new ArchiveRefusal("the state of " + Topology.groupName(group) + " at height " + tip.height()
                    + " is not the one that it certified");
        }
        return block;
    }

    private ArchiveRefusal ofAnotherHistory(Moment file) {
        return new ArchiveRefusal(file.fileName() + " does not follow from height " + tip.height() + " of "
                + Topology.groupName(group) + ", so that file or its base is of another history");
    }
}
