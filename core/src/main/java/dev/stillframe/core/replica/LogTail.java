package dev.stillframe.core.replica;

import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.across.change.Step;
import dev.stillframe.core.across.witness.Vouching;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.updates.block.Block;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the entries that a replica has yet to apply. Without a leader, a replay may never reach them. */
record LogTail(Raft raft, Ledger ledger, Applier applier) implements Vouching.Log {
    @Override
    public long lastStamp() {
        // An entry of consensus's own is stamped a microsecond after the one before.
        long emptyEntries = 0;
        long index = raft.lastIndex();
        for (; index > ledger.tip().height() && index >= raft.firstIndex(); index--) {
            byte[] payload = raft.payload(index);
            if (payload.length > 0 && !Block.isOfFormatOne(payload)) {
                return Header.read(new Decoder(payload)).stamp() + emptyEntries;
            }
            emptyEntries++;
        }
        return ledger.tip().stamp() + emptyEntries;
    }

    @Override
    public boolean hasState() {
        return applier.hasState() && appliedHeight() + 1 >= raft.firstIndex();
    }

    @Override
    public boolean isOfNewGroup() {
        return appliedHeight() == raft.lastIndex() && Deployment.isUnconfirmed(ledger.newestState());
    }

    @Override
    public Topology agreedAfter(Topology now) {
        Change change = Change.of(ledger.newestState());
        Step pending = change == null ? null : change.pendingAt(now);
        return pending == null ? now : pending.topology();
    }

    @Override
    public byte @Nullable [] lastValue(byte[] key) {
        for (long index = raft.lastIndex(); index > appliedHeight() && index >= raft.firstIndex(); index--) {
            byte[] payload = raft.payload(index);
            if (payload.length > 0 && !Block.isOfFormatOne(payload)) {
                for (Changes.Cursor row = Block.parse(payload).internal().cursor(); row.next(); ) {
                    if (Arrays.equals(row.key(), key)) {
                        return row.value();
                    }
                }
            }
        }
        return hasState() ? ledger.newestState().get(key) : null;
    }

    private long appliedHeight() {
        return ledger.tip().height() - ledger.unappliedHeights();
    }
}
