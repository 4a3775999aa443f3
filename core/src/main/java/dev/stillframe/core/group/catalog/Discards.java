package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.Arrays;

/**
 * Counts the times that a group has finished deleting data for good, in an erasure or a drop. A replica that sees the count change
 * rewrites its page files, which still have that data. It is a row, so one that has skipped those blocks sees it too.
 */
public final class Discards {
    private static final byte[] KEY = PlatformRow.DISCARDS.key().toBytes();

    private Discards() {}

    public static long count(Rows state) {
        byte[] row = state.get(KEY);
        return row == null ? 0 : new Decoder(row).varint();
    }

    public static boolean changeIn(Changes changes) {
        int order = -1;
        for (Changes.Cursor row = changes.cursor(); order < 0 && row.next(); ) {
            order = Arrays.compareUnsigned(
                    row.buffer(), row.keyOffset(), row.keyOffset() + row.keyLength(), KEY, 0, KEY.length);
        }
        return order == 0;
    }

    public static void add(WritableRows state) {
        state.put(KEY, new Encoder().varint(count(state) + 1).toBytes());
    }
}
