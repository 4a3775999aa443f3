package dev.stillframe.core.across.backup;

import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Equipment;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.ledger.StateKeys.Space;
import dev.stillframe.core.group.ledger.Tally;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Refusal;
import java.util.List;
import java.util.stream.Stream;

/** The first state of a group that joins a running cluster: the applications that the others run, and no shard. */
public final class Founding {
    private Founding() {}

    /** What another group's block has to give it. */
    public static byte[] of(AppliedBlock block) {
        Encoder out = new Encoder();
        block.header().write(out);
        return out.list(
                        sharedRows(block.state()),
                        (row, to) -> to.bytes(row.key()).bytes(row.value()))
                .toBytes();
    }

    /** It is stamped as that block was, so the new group's clock starts from the cluster's. */
    public static Checkpoint checkpointOf(byte[] founding) {
        Decoder in = new Decoder(founding);
        Header source = Header.read(in);
        Draft draft = Snapshot.EMPTY.edit();
        in.list(row -> new Entry(row.bytes(), row.bytes())).forEach(row -> draft.put(row.key(), row.value()));
        if (source.regime().version() >= Version.THIRD) {
            Deployment copied = Deployment.of(draft.get(Deployment.key()));
            draft.put(Deployment.key(), copied.unconfirmed(true).toBytes());
        }
        Snapshot state = draft.commit();
        // After a restore, the low ids of this group's number may have been given by the cluster that was backed up.
        var tally = new Tally(source.tally().wallMicros(), 0, 0, source.tally().ids());
        return Restoration.opening(source, 1, source.stamp(), tally, state);
    }

    /** Ends a new group's doubt that it has missed a deployment, if it lacks none of an older group's releases. */
    public static Answer confirm(WritableRows state, List<Release> releases) throws Refusal {
        if (releases.stream().anyMatch(release -> Equipment.lacks(state, release))) {
            throw new Refusal(Code.CONFLICT, "the new group runs other releases than the rest");
        }
        Equipment.confirm(state);
        return new Answer(Json.object(out -> out.writeBooleanField("result", true)));
    }

    private static List<Entry> sharedRows(Rows state) {
        return Stream.of(Space.DEPLOYMENT, Space.JARS, Space.PAST_RELEASES, Space.SKEW)
                .flatMap(space -> StateKeys.under(state, space.key().toBytes(), Integer.MAX_VALUE).stream())
                .toList();
    }
}
