package dev.stillframe.core.updates.block;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A recent jump of a group's stamps, as the state keeps it. Senders may still be waiting for attempts that they named by
 * the clock of before, so for a while none of those expires.
 *
 * @param fromStamp the last stamp before the jump
 * @param untilRunningMicros when every such sender has given up
 */
record Leap(long fromStamp, long untilRunningMicros) {
    private static final byte[] PREFIX = PlatformRow.LEAPS.key().toBytes();

    static @Nullable Leap oldest(Rows state) {
        List<Entry> rows = StateKeys.under(state, PREFIX, 1);
        if (rows.isEmpty()) {
            return null;
        }
        Decoder in = new Decoder(rows.getFirst().value());
        return new Leap(in.i64(), in.varint());
    }

    void store(WritableRows state) {
        state.put(key(), new Encoder().i64(fromStamp).varint(untilRunningMicros).toBytes());
    }

    void forget(WritableRows state) {
        state.delete(key());
    }

    private byte[] key() {
        return PlatformRow.LEAPS.key().i64(fromStamp).toBytes();
    }
}
