package dev.stillframe.core.replica;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A row of a replica's certified state, and that state's stamp. */
record CodeRow(byte[] key, long stamp, byte @Nullable [] value) implements LinkMessage {
    static CodeRow of(AskCode ask, Ledger ledger) {
        if (!StateKeys.RESIDENT.has(ask.key())) {
            throw new MalformedException("no code lies under that key");
        }
        // Nodes ask for the deployment ten times a second, which must not make a follower apply its blocks so often.
        AppliedBlock source =
                Arrays.equals(ask.key(), Deployment.key()) ? ledger.lastCertifiedInUse() : ledger.certified();
        return new CodeRow(ask.key(), ledger.certified().stamp(), source.state().get(ask.key()));
    }

    static CodeRow read(Decoder in) {
        return new CodeRow(in.bytes(), in.i64(), in.optionalBytes());
    }

    @Override
    public Tag tag() {
        return Tag.CODE_ROW;
    }

    @Override
    public void write(Encoder out) {
        out.bytes(key).i64(stamp).optionalBytes(value);
    }
}
