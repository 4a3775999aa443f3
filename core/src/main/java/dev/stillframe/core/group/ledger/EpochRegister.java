package dev.stillframe.core.group.ledger;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Json;

/**
 * Where a cluster agrees on its next list of nodes: one row in the lowest group of the present list, which takes one change
 * for each epoch. Every proposal follows from an agreed list, so all those for one epoch meet in the same group's log.
 */
public final class EpochRegister {
    private record Agreed(long epoch, String change) {}

    private EpochRegister() {}

    /** The group that agrees on the epoch after this one. */
    public static int groupOf(Topology now) {
        return now.groupNumbers().getFirst();
    }

    /** Takes a change unless its epoch has one, and answers with the latest that it took. Epoch 0 only asks. */
    public static Answer propose(WritableRows state, Settings settings, long epoch, String change) {
        long cluster = fingerprint(settings);
        if (epoch > read(state, cluster).epoch() && epoch > settings.topology().epoch()) {
            state.put(
                    key(), new Encoder().i64(cluster).i64(epoch).string(change).toBytes());
        }
        Agreed agreed = read(state, cluster);
        return new Answer(Json.object(out -> {
            out.writeNumberField("epoch", agreed.epoch());
            out.writeStringField("change", agreed.change());
        }));
    }

    /** A restored cluster counts its epochs from 0 again, so the row of the one that was backed up means nothing to it. */
    private static Agreed read(Rows state, long cluster) {
        byte[] row = state.get(key());
        Decoder in = row == null ? null : new Decoder(row);
        return in != null && in.i64() == cluster ? new Agreed(in.i64(), in.string()) : new Agreed(0, "");
    }

    private static long fingerprint(Settings settings) {
        return new Decoder(Sha256.of(new Encoder()
                        .string("epochs")
                        .bytes(settings.foundingSecret())
                        .toBytes()))
                .i64();
    }

    /** Beside the other row that concerns the list of nodes. */
    private static byte[] key() {
        return PlatformRow.AGREED_EPOCH.key().toBytes();
    }
}
