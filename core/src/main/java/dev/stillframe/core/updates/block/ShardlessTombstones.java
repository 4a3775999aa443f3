package dev.stillframe.core.updates.block;

import dev.stillframe.core.across.move.ShardRows;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The {@link Tombstone}s of services that were not deployed. No move carries them, so every group must have them all. A new group copies
 * them from the first, page by page, before it is equipped and may take a shard.
 */
public final class ShardlessTombstones {
    private static final int PAGE_ROWS = 1_000;
    private static final byte[] PREFIX = new ReceiptTable(Tombstone.NO_SHARD, true).prefix();

    /** Of a row with the last key that was copied, so that a copy which begins again doubles nothing. */
    private static final byte[] PLACE_KEY = PlatformRow.COPIED_TOMBSTONES.key().toBytes();

    private ShardlessTombstones() {}

    /** The page after some rows, or the first if there are none. It may read the disk. */
    public static List<Entry> pageAfter(Rows state, List<Entry> last) {
        byte[] from = last.isEmpty() ? PREFIX : Range.of(last.getLast().key()).to();
        return state.scan(from, StateKeys.after(PREFIX), PAGE_ROWS, Long.MAX_VALUE, false);
    }

    public static boolean isPage(List<Entry> rows) {
        return !rows.isEmpty() && ShardRows.isReceipt(rows.getFirst().key());
    }

    /** The items by which a new group takes what it lacks of a page. */
    public static List<Item> take(Rows state, List<Entry> page) {
        byte[] place = state.get(PLACE_KEY);
        List<Item> items = new ArrayList<>();
        for (Entry row : page) {
            if (place == null || Arrays.compareUnsigned(row.key(), place) > 0) {
                items.add(new Item.Adopt(Tombstone.NO_SHARD, row.value()));
            }
        }
        if (!items.isEmpty()) {
            items.add(new Item.Write(PLACE_KEY, page.getLast().key()));
        }
        return items;
    }
}
