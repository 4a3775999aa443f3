package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.List;

/** A group's row of the times whose blocks it has lost itself. It may refuse the tokens of many more, which {@link Deployment} lists. */
public final class OwnLosses {
    private static final byte[] KEY = PlatformRow.OWN_LOSSES.key().toBytes();

    private OwnLosses() {}

    public static void add(WritableRows state, LostTime time) {
        state.put(
                KEY,
                new Encoder()
                        .list(LostTime.union(of(state), List.of(time)), LostTime::write)
                        .toBytes());
    }

    public static List<LostTime> of(Rows state) {
        byte[] row = state.get(KEY);
        return row == null ? List.of() : new Decoder(row).list(LostTime::read);
    }
}
