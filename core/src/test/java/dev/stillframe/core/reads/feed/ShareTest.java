package dev.stillframe.core.reads.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.reads.store.Cursor;
import dev.stillframe.core.reads.store.GroupRows;
import dev.stillframe.core.reads.store.Store;
import dev.stillframe.core.reads.store.Table;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShareTest {
    private static final long ROOM_BYTES = 1_000_000;

    private final Store store = new Store(1 << 20, 1 << 20);
    private long lastId = Long.MIN_VALUE;

    @Test
    void tablesAreHeldByTheirReadsForEachByteAndUnreadOnesOnlyIfNoOtherLacksRoom() {
        Holding busy = table(500_000, 5_000, false);
        Holding seldom = table(300_000, 500, false);
        Holding scanned = table(300_000, 300, true);
        Holding unread = table(10_000, 0, false);

        assertThat(Share.choose(List.of(unread, seldom, scanned, busy), ROOM_BYTES, true, 0))
                .containsExactly(busy, scanned);
        assertThat(Share.choose(List.of(unread, seldom, busy), ROOM_BYTES, true, 0))
                .containsExactly(busy, seldom, unread);
    }

    private Holding table(long bytes, int reads, boolean scans) {
        GroupRows rows = store.group(0);
        Table table = rows.table(++lastId);
        byte[] key = Table.prefixOf(table.id());
        Cursor cursor = store.cursor();
        for (int read = 0; read < reads; read++) {
            if (scans) {
                cursor.scan(0, new Range(key, table.end(), 1, false), 0, 1);
            } else {
                cursor.find(0, key, key.length, 0);
            }
        }
        Holding holding = new Holding(null, rows, table);
        holding.listedBytes = bytes;
        holding.count(0, 0);
        return holding;
    }
}
