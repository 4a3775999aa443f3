package dev.stillframe.core.across.backup;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Equipment;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Skew;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.ledger.Tally;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.Snapshot;
import java.util.List;
import java.util.stream.Stream;

/** The first state of a group that joins a running cluster: the applications that the others run, and no shard. */
public final class Founding {
    private Founding() {}

    /** What another group's block has to give it. */
    public static byte[] of(AppliedBlock block) {
        return of(block.header(), Equipment.sharedRows(block.state()), block.state());
    }

    /** The same without the applications, which the group copies once it runs. It is small enough for a row and a message. */
    public static byte[] bare(AppliedBlock block) {
        Deployment none = Deployment.of(null).lost(Equipment.lostTimesOfNewGroup(block.state()));
        return of(block.header(), List.of(new Entry(Deployment.key(), none.toBytes())), block.state());
    }

    private static byte[] of(Header header, List<Entry> equipment, Rows state) {
        Encoder out = new Encoder();
        header.write(out);
        List<Entry> rows = Stream.concat(equipment.stream(), StateKeys.under(state, Skew.key(), 1).stream())
                .toList();
        return out.list(rows, (row, to) -> to.bytes(row.key()).bytes(row.value()))
                .toBytes();
    }

    /** It is stamped as that block was, so the new group's clock and age start from the cluster's. */
    public static Checkpoint checkpointOf(byte[] founding) {
        Decoder in = new Decoder(founding);
        Header source = Header.read(in);
        Draft draft = Snapshot.EMPTY.edit();
        in.list(row -> new Entry(row.bytes(), row.bytes())).forEach(row -> draft.put(row.key(), row.value()));
        Deployment copied = Deployment.of(draft.get(Deployment.key()));
        draft.put(Deployment.key(), copied.unconfirmed(true).toBytes());
        Snapshot state = draft.commit();
        // After a restore, the low ids of this group's number may have been given by the cluster that was backed up.
        var tally = new Tally(
                source.tally().wallMicros(),
                source.tally().runningMicros(),
                0,
                source.tally().ids());
        return Restoration.opening(source, 1, source.stamp(), tally, state);
    }
}
